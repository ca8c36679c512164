#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/node_links.h"

namespace tandemkv {

// H4: tells other replicas of a leader that this client cannot reach, until it can. That continues
// after a handover, since the node would otherwise get its leaderships back while it is cut off.
class ReachabilityReporter {
 public:
  ReachabilityReporter(ClientContext& context, NodeLinks& links)
      : context_(context), links_(links) {}

  // A request waits for leader, which is silent. replicas are those of shard.
  void report_leader(NodeLink& leader, ShardId shard, std::vector<NodeLink*> replicas);

 private:
  struct SilentNode {
    ShardId shard{};
    std::vector<NodeLink*> replicas;
    Instant request_time;  // Of the last report_leader.
    Instant report_time;
    Duration report_interval{};  // The minimum that applied to the last report of a request.
    const NodeLink* receiver = nullptr;  // Of the last report.
    QueuedTimer timer;
  };

  void send_report(NodeLink& link, SilentNode& node);

  ClientContext& context_;
  NodeLinks& links_;
  std::map<NodeId, SilentNode> nodes_;
  std::size_t report_count_ = 0;
};

}  // namespace tandemkv

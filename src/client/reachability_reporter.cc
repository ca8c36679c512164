#include "client/reachability_reporter.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

constexpr Duration min_report_interval = std::chrono::milliseconds(100);
// The node may have left the cluster.
constexpr Duration max_report_duration = std::chrono::hours(1);

}  // namespace

void ReachabilityReporter::report_leader(NodeLink& leader, ShardId shard,
                                         std::vector<NodeLink*> replicas) {
  const auto [item, is_new] = nodes_.try_emplace(leader.node);
  SilentNode& node = item->second;
  if (is_new) {
    node.timer.callback = [this, &leader, &node] {
      if (leader.frame_time < node.request_time &&
          context_.get_time() - node.request_time < max_report_duration) {
        links_.connect_link(leader, node.shard);
        send_report(leader, node);
      }
    };
  }
  node.shard = shard;
  node.replicas = std::move(replicas);
  node.request_time = context_.get_time();
  // A receiver that runs and sends no ping has enough reports of other clients.
  const bool is_redundant = node.receiver != nullptr &&
                            node.receiver->ping_time < node.report_time &&
                            node.receiver->is_ready && !node.receiver->is_silent(node.request_time);
  // Those clients may stop waiting, so the interval grows in steps, which restart with each outage.
  const Duration report_age = node.request_time - node.report_time;
  const Duration interval =
      is_redundant && report_age < 3 * UnreachableNode::repeat_interval
          ? std::min(4 * node.report_interval, UnreachableNode::repeat_interval)
          : min_report_interval;
  if (node.receiver == nullptr || report_age >= interval) {
    node.report_interval = interval;
    send_report(leader, node);
  }
}

void ReachabilityReporter::send_report(NodeLink& link, SilentNode& node) {
  const Instant now = context_.get_time();
  context_.timers.schedule_at(node.timer, now + UnreachableNode::repeat_interval);
  // M10: each report makes two nodes send pings, which would add to a congestion.
  if (!links_.is_silence_remote(link)) {
    return;
  }
  for (std::size_t count = node.replicas.size(); count > 0; --count) {
    NodeLink& receiver = *node.replicas[report_count_++ % node.replicas.size()];
    if (&receiver != &link && receiver.is_ready && !receiver.is_silent(now)) {
      COVER_BRANCH("H4_client_reports_leader");
      links_.send_unanswered_message(receiver, UnreachableNode{link.node});
      node.report_time = now;
      node.receiver = &receiver;
      return;
    }
  }
}

}  // namespace tandemkv

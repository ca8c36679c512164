#pragma once

#include <map>
#include <optional>

#include "raft/raft_leader.h"
#include "shard/snapshot_sender.h"

namespace tandemkv {

// Starts and runs a SnapshotSender for each follower of one leader that needs one (B3, D2).
class SnapshotTransfers {
 public:
  SnapshotTransfers(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
                    const ShardState& state)
      : environment_(environment), raft_(raft), leader_(leader), state_(state) {}

  void handle_reply(NodeId sender, const SnapshotReply& reply);
  // As RaftLeader::resume_link.
  void resume_link(NodeId node);
  // Passes cells that a checkpoint writes to the transfers in progress.
  void handle_written_cells(std::string_view pairs);
  void run_timers();
  [[nodiscard]] bool is_empty() const { return senders_.empty(); }

 private:
  void remove_ended_senders();
  [[nodiscard]] bool needs_transfer(const FollowerLink& link) const;
  // Has no effect while the node sends too many snapshots.
  void start_transfer(FollowerLink& link);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  const ShardState& state_;
  std::map<NodeId, SnapshotSender> senders_;
  // The log's base when a transfer became necessary. Under load, no checkpoint reaches the current
  // base.
  std::optional<LogIndex> awaited_checkpoint_index_;
};

}  // namespace tandemkv

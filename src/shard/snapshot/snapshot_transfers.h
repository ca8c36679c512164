#pragma once

#include <map>
#include <optional>

#include "raft/raft_leader.h"
#include "shard/integrity/cell_integrity.h"
#include "shard/snapshot/snapshot_sender.h"

namespace tandemkv {

// Starts and runs a SnapshotSender for each follower of one leader that needs one (B3, D2).
// W4: a follower without space gets offers instead, which hold no permit, until it accepts one.
class SnapshotTransfers {
 public:
  SnapshotTransfers(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
                    const ShardState& state, const CellIntegrity& integrity)
      : environment_(environment),
        raft_(raft),
        leader_(leader),
        state_(state),
        integrity_(integrity) {}

  void handle_reply(NodeId sender, const SnapshotReply& reply);
  // As RaftLeader::resume_link.
  void resume_link(NodeId node);
  void resume_senders();
  // They start again.
  void end_transfers();
  // Passes cells that a checkpoint writes to the transfers in progress.
  void handle_written_cells(std::string_view pairs);
  // With is_disputed, this leader's cells may be a wrong version.
  void run_timers(bool is_disputed);
  [[nodiscard]] bool is_empty() const { return senders_.empty(); }
  [[nodiscard]] bool has_hung_read() const;
  // The member has refused its last snapshot or offer, or is suspended.
  [[nodiscard]] bool lacks_space(NodeId node) const;

 private:
  struct Receiver {
    bool lacks_space = false;
    // Transfers that have filled the receiver's disk. Each raises the estimate of the next.
    std::uint64_t overflow_count = 0;
    Instant next_offer_time;
  };

  [[nodiscard]] SnapshotChunk make_offer(const FollowerLink& link);
  void send_offer(const FollowerLink& link);
  void remove_ended_senders();
  [[nodiscard]] bool needs_transfer(const FollowerLink& link) const;
  // Has no effect while the node sends too many snapshots.
  void start_transfer(FollowerLink& link);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  const ShardState& state_;
  const CellIntegrity& integrity_;
  std::map<NodeId, SnapshotSender> senders_;
  std::map<NodeId, Receiver> receivers_;  // The followers that have needed a snapshot or an offer.
  std::uint64_t last_transfer_id_ = 0;
  std::size_t resumption_count_ = 0;
  // The commit index when a transfer became necessary. Under load, no checkpoint reaches the
  // current one.
  std::optional<LogIndex> awaited_checkpoint_index_;
};

}  // namespace tandemkv

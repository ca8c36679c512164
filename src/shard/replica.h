#pragma once

#include <memory>
#include <optional>

#include "raft/raft.h"
#include "shard/integrity/cell_integrity.h"
#include "shard/leader_watchers.h"
#include "shard/messages.h"
#include "shard/shard_leader.h"
#include "shard/snapshot/snapshot_receiver.h"

namespace tandemkv {

// One replica of one shard: a Raft member, its state machine and its witness. It passes Raft's
// events to the other parts. Deterministic and not thread-safe.
class Replica {
 public:
  // A child of a split has no initial_voters. node_log_bytes counts the log's memory.
  Replica(const ShardEnvironment& environment, ShardId shard,
          const std::vector<NodeId>& initial_voters, std::size_t& node_log_bytes);

  // For the messages of raft/messages.h.
  void handle_message(NodeId sender, const auto& message) {
    handle_events(raft_.handle_message(sender, message));
  }
  void handle_message(NodeId sender, const Append& message);
  void handle_message(NodeId sender, const AppendReply& message);
  void handle_message(NodeId sender, const SnapshotChunk& message);
  void handle_message(NodeId sender, const SnapshotReply& message);
  void handle_message(NodeId sender, const StaleRecord& message);
  void handle_message(NodeId sender, const RetentionNotice& message);
  // request is valid. It and its operations are decoded from encoded_request.
  void handle_request(ConnectionId connection, const ClientRequest& request,
                      std::string_view encoded_request, Operations operations);
  // Called by the WorkScheduler. Returns the work that was done.
  std::size_t run_slice(std::size_t max_work);
  // Called by the SnapshotPacer.
  void resume_snapshots();
  void run_timers();
  // A follower otherwise applies in batches. May end the leadership, if an entry is bad.
  void apply_entries();
  // Call once per tick. True for a follower with a leader whose commit index has risen since the
  // previous call.
  bool take_follower_progress() {
    const RaftState& raft = get_raft_state();
    has_progress_ = std::exchange(previous_tick_commit_index_, raft.get_commit_index()) !=
                    raft.get_commit_index();
    return has_progress_ && !leader_ && raft.get_leader_node() != NodeId::None;
  }
  // L4: returns, once, the index of an entry that was found to be bad after its application, or 0.
  LogIndex take_bad_applied_index() { return std::exchange(bad_applied_index_, 0); }
  void set_placement(std::vector<NodeId> placement);
  // Call after ClusterClock::update_bounds, while samples are requested.
  void handle_time_change();
  void send_shard_info(ConnectionId connection, bool has_splits = false,
                       std::uint32_t watcher_count = 0) const;
  // H8: sends another ShardInfo if the leader changes soon. Returns the number of watchers.
  std::uint32_t watch_leader(ConnectionId connection);

  // Prefetches the objects that are depth pointers away, after those of lower depths.
  static constexpr int max_prefetch_depth = 2;
  void prefetch_state(int depth) const;
  // Likewise, for the handling of a request with operations.
  static constexpr int max_request_prefetch_depth = 2;
  void prefetch_request(const ClientRequest& request, int depth, PrefetchList& list) const;

  [[nodiscard]] ShardId get_shard() const { return raft_.get_state().get_shard(); }
  [[nodiscard]] Term get_term() const { return raft_.get_state().get_term(); }
  [[nodiscard]] Raft& get_raft() { return raft_; }
  [[nodiscard]] const RaftState& get_raft_state() const { return raft_.get_state(); }
  [[nodiscard]] ShardState& get_state() { return state_; }
  [[nodiscard]] const ShardState& get_state() const { return state_; }
  [[nodiscard]] ShardCells& get_cells() { return cells_; }
  [[nodiscard]] CellIntegrity& get_integrity() { return integrity_; }
  [[nodiscard]] const CellIntegrity& get_integrity() const { return integrity_; }
  // The records of which this replica may have a wrong version (D4).
  [[nodiscard]] const HashMismatch& get_hash_mismatch() const {
    return integrity_.get_hash_mismatch(leader_ ? leader_->get_latest() : state_.get_committed());
  }
  // Likewise, but without a pending entry, which a failover could still lose.
  [[nodiscard]] const HashMismatch& get_committed_mismatch() const {
    return integrity_.get_hash_mismatch(state_.get_committed());
  }
  [[nodiscard]] const Witness& get_witness() const { return witness_; }
  // The requests that it has received as a leader.
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  // These two are null unless this replica leads.
  [[nodiscard]] ShardLeader* get_leader() const { return leader_.get(); }
  [[nodiscard]] RaftLeader* get_raft_leader() const { return raft_.get_leader(); }
  // The present generation, and that of a snapshot that is being received.
  [[nodiscard]] std::vector<std::uint32_t> list_live_generations() const;

 private:
  void handle_events(RaftEvents events);
  void announce_leader_change();
  void start_leading();
  [[nodiscard]] bool has_full_batch() const;
  // L4: a follower has refused the entry at index.
  void verify_own_entry(LogIndex index);
  // Precondition: the entry at index is bad, and the committed ones before it are applied.
  void discard_bad_entry(LogIndex index);
  // Frees the applied entries that every member has, if there are at least min_entry_count.
  void trim_log(LogIndex min_entry_count);
  void erase_state();
  // W4: returns false if the snapshot does not fit yet. May discard the cells, so that it will.
  bool admit_snapshot(const SnapshotChunk& chunk);
  // Returns false if the snapshot with metadata cannot be installed yet.
  bool prepare_installation(const ShardMetadata& metadata);
  void end_snapshot_reception();
  SlowReason record_request(const ClientRequest& request, Operations operations);
  void handle_witness_request(ConnectionId connection, const ClientRequest& request,
                              Operations operations);
  [[nodiscard]] ClientReply make_reply(ReplyKind kind, const ClientRequest& request) const;
  void report_stale_records();
  void check_confirmation();

  const ShardEnvironment& environment_;
  Witness witness_;
  ShardCells cells_;
  Raft raft_;
  ShardState state_;
  CellIntegrity integrity_;
  LogRetention retention_;
  std::unique_ptr<ShardLeader> leader_;
  LeaderWatchers leader_watchers_;
  std::uint64_t request_count_ = 0;
  std::size_t received_bytes_ = 0;  // Of entries, since apply_entries last ran.
  std::unique_ptr<SnapshotReceiver> snapshot_receiver_;
  LogIndex previous_tick_commit_index_ = 0;
  LogIndex bad_applied_index_ = 0;
  bool has_progress_ = false;  // Between the last two ticks.
  Instant next_report_time_;
  AgeTimer lock_timer_;
  LockResolver lock_resolver_;  // For a follower.
};

}  // namespace tandemkv

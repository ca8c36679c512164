#pragma once

#include <memory>
#include <vector>

#include "raft/election.h"
#include "raft/raft_events.h"
#include "raft/raft_leader.h"

namespace tandemkv {

// One member of a Raft group. Entries are opaque bytes, apart from view entries. Beyond the two
// interfaces of Election it calls nothing of its state machine: each input returns the events that
// the state machine must handle. Deterministic and not thread-safe.
class Raft {
 public:
  // The arguments that are references must outlive it. node_log_bytes counts the log's memory.
  Raft(const RaftEnvironment& environment, ShardId shard, const std::vector<NodeId>& initial_voters,
       const VoteRecordSource& vote_records, CandidateState& candidate, std::size_t& node_log_bytes)
      : environment_(environment),
        state_(environment, shard, initial_voters, node_log_bytes),
        election_(environment, state_, vote_records, candidate) {}

  // Without has_capacity, a message with entries only counts as contact, and the leader repeats it.
  RaftEvents handle_message(NodeId sender, const Append& message, bool has_capacity = true);
  RaftEvents handle_message(NodeId sender, const AppendReply& message);
  RaftEvents handle_message(NodeId sender, const VoteRequest& message);
  RaftEvents handle_message(NodeId sender, const VoteReply& message);
  RaftEvents handle_message(NodeId sender, const MissingEntries& message);
  RaftEvents handle_message(NodeId sender, const ShardSignal& message);
  RaftEvents handle_message(NodeId sender, const StoredIndexes& message);
  // For a message of the state machine that only the leader of term sends, such as a snapshot.
  RaftEvents handle_leader_contact(NodeId sender, Term term);
  // The link to node came up or went down.
  void handle_peer_change(NodeId node);
  // Call once per tick.
  RaftEvents run_timers();

  // V2: the operator declares this replica's disk current.
  void vouch_for_disk();
  // Call when the node joins a cluster. Precondition: the replica is in no term.
  void set_initial_trust(Trust trust);
  // Call once the store and the WAL have been read.
  void finish_recovery();
  // SP7: call once a split has given a new replica its first state.
  void start_child(bool is_parent_leader);
  // V3: call after a recovery that has found the disk corrupt.
  void exclude_damaged_disk();
  // V4: call after a recovery that has found the WAL intact, but older than the marker.
  void exclude_old_disk();
  // V12: excludes and erases the replica. Precondition: it has a log conflict, and does not lead.
  void discard_conflicting_log();
  // V12: rejects sender, and returns false, if the log of its snapshot contradicts a committed
  // entry. Precondition: is_following(term).
  bool accept_snapshot_log(NodeId sender, Term term, const std::vector<Position>& term_starts,
                           LogIndex last_index);
  // L4: as RaftState::discard_entries. A leader resigns, which the caller handles like the event
  // has_lost_leadership.
  void discard_entries(LogIndex index, View applied_view);
  // V8: a replica that is not verified may then neither vote nor stand for election.
  void set_map_verdict(MapVerdict verdict) { election_.set_map_verdict(verdict); }
  [[nodiscard]] bool is_suspended() const { return election_.is_suspended(); }

  [[nodiscard]] RaftState& get_state() { return state_; }
  [[nodiscard]] const RaftState& get_state() const { return state_; }
  // Null unless this replica leads. Valid until an event reports has_lost_leadership.
  [[nodiscard]] RaftLeader* get_leader() const { return leader_.get(); }
  // True if the replica may take entries or a snapshot from the leader of term.
  [[nodiscard]] bool is_following(Term term) const {
    return term == state_.get_term() && !state_.is_frozen() && !state_.has_log_conflict(term);
  }
  // Every member holds the log up to this index, which may exceed this replica's commit index.
  [[nodiscard]] LogIndex get_replicated_index() const {
    return leader_ ? leader_->get_replicated_index() : announced_replicated_index_;
  }

 private:
  // Enters term as a follower if it is later than the current one.
  RaftEvents observe_term(Term term);
  // Returns true if the replica was the leader.
  bool step_down();
  void forget_leader();
  // Merges sender's run into the log, and writes its new entries to the WAL. Lowers commit_index to
  // the end of the run.
  MergeResult receive_run(NodeId sender, EntryRun run, LogIndex& commit_index);
  [[nodiscard]] LogIndex find_retry_index(LogIndex mismatch_index) const;
  RaftEvents handle_removal(const ShardSignal& message);
  void start_erasure(HardState hard_state, Position removal_view);
  // V12. Returns true if the replica was the leader.
  bool reject_leader(NodeId leader, Term term);

  const RaftEnvironment& environment_;
  Instant leader_contact_time_;
  LogIndex announced_replicated_index_ = 0;
  RaftState state_;
  std::unique_ptr<RaftLeader> leader_;
  Election election_;
};

}  // namespace tandemkv

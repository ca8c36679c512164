#pragma once

#include <span>
#include <vector>

#include "raft/follower_link.h"

namespace tandemkv {

// A leader's links, one for each member of the last view, and what follows from their progress.
class ProgressTracker {
 public:
  ProgressTracker(const RaftEnvironment& environment, const RaftState& state)
      : environment_(environment), state_(state) {
    follow_view();
  }

  // Call after the last view has changed. It invalidates pointers to links.
  void follow_view();
  // W3. Call once per tick.
  void follow_disks();
  // Call at the end of each tick.
  void record_tick();

  [[nodiscard]] std::span<FollowerLink> get_links() { return links_; }
  [[nodiscard]] std::span<const FollowerLink> get_links() const { return links_; }
  // These return null if node is no member.
  [[nodiscard]] const FollowerLink* find_link(NodeId node) const;
  [[nodiscard]] FollowerLink* find_link(NodeId node) {
    return const_cast<FollowerLink*>(std::as_const(*this).find_link(node));
  }

  // These return the highest value that a quorum of the voters has persisted, or else current.
  [[nodiscard]] LogIndex get_quorum_index(LogIndex current) const;
  [[nodiscard]] Epoch get_quorum_epoch(Epoch current) const;
  // Every member holds the committed log up to this index.
  [[nodiscard]] LogIndex get_replicated_index() const;
  [[nodiscard]] bool has_live_majority() const;
  // A majority of the voters is ready and undamaged, even without node.
  [[nodiscard]] bool has_ready_majority_without(NodeId node) const;
  // The other voters that keep up with the log are no quorum.
  [[nodiscard]] bool is_needed_for_quorum(NodeId node) const;
  // W3: writes that add data are refused.
  [[nodiscard]] bool is_out_of_space() const { return is_out_of_space_; }
  // W3: the voters that can store another idempotency key are no majority.
  [[nodiscard]] bool lacks_outcome_space() const { return lacks_outcome_space_; }
  // What the smallest disk can take of this node's pending entries.
  [[nodiscard]] std::uint64_t get_max_pending_bytes() const { return max_pending_bytes_; }

  [[nodiscard]] CellCondition get_condition(const FollowerLink& link) const {
    return link.node == environment_.node_id ? state_.get_condition() : link.condition;
  }
  // The follower is verified and undamaged, takes entries, and is not stopping.
  [[nodiscard]] bool is_available(const FollowerLink& link) const;
  // The member is available, and at most one tick behind the commit index.
  [[nodiscard]] bool is_ready(const FollowerLink& link) const;
  // The member lacks an entry that was committed one to two failure_timeout ago, or earlier.
  [[nodiscard]] bool is_lagging(const FollowerLink& link) const {
    return link.match_index < earlier_commit_index_ || link.needs_wal_entries();
  }
  // The member is another voter that could win an election and read its cells.
  [[nodiscard]] bool is_undamaged_candidate(const FollowerLink& link) const;
  // D4: a voter with intact cells does not follow the log, so more entries may cost it those cells.
  [[nodiscard]] bool has_absent_intact_voter() const;
  // Another voter is able to take over.
  [[nodiscard]] bool has_successor() const;
  [[nodiscard]] bool has_progressing_rebuild() const;
  // H5: the leader is faulty, and enough voters are fitter for a handover to be an improvement.
  [[nodiscard]] bool has_fitter_voters() const;
  // Returns the ready voter that should take over, or None.
  [[nodiscard]] NodeId choose_successor() const;
  // D4: the same, but None if its cells are unconfirmed. Only a failure lets such a replica lead.
  [[nodiscard]] NodeId choose_intact_successor() const;
  // Like choose_successor, but an intact voter comes first even if it is unfit or not placed.
  [[nodiscard]] NodeId choose_independent_successor() const;
  // The voters that need no snapshot are no quorum, and receiver is the one selected to add to
  // them.
  [[nodiscard]] bool is_snapshot_urgent(NodeId receiver) const;

 private:
  void update_view_boot_ids();
  // How far the acknowledgements of link count.
  [[nodiscard]] Trust get_trust(const FollowerLink& link) const;
  template <typename Value>
  [[nodiscard]] Value get_quorum_value(Value FollowerLink::*field, Value current) const;

  const RaftEnvironment& environment_;
  const RaftState& state_;
  std::vector<FollowerLink> links_;
  std::size_t voter_count_ = 0;
  bool is_out_of_space_ = false;
  bool lacks_outcome_space_ = false;
  std::uint64_t max_pending_bytes_ = 0;
  LogIndex previous_tick_commit_index_ = 0;
  // The last two samples of the commit index.
  LogIndex sampled_commit_index_ = state_.get_commit_index();
  LogIndex earlier_commit_index_ = sampled_commit_index_;
  Instant sample_time_ = environment_.clock.get_time();
};

}  // namespace tandemkv

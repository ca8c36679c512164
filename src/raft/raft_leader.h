#pragma once

#include <optional>
#include <vector>

#include "raft/election.h"
#include "raft/progress_tracker.h"
#include "raft/raft_events.h"

namespace tandemkv {

// One term of leadership: replication, commits, epochs, view changes and the handover.
class RaftLeader {
 public:
  RaftLeader(const RaftEnvironment& environment, RaftState& state, std::vector<Vote> votes);

  // A new leader's state machine calls these three in order. It may append entries between the last
  // two.
  [[nodiscard]] const std::vector<Vote>& get_votes() const { return votes_; }
  // E3: proposes an epoch above those of the votes and above entry_epoch. Discards the votes.
  void start_term(Epoch entry_epoch);
  // F3: the leader serves once this entry has committed.
  void append_first_view();

  // Appends entry followed by suffix as one entry, which the end of the batch window flushes.
  // Returns the stored bytes. Precondition: entry starts with its kind, which is not
  // view_entry_kind.
  std::string_view append_entry(std::string_view entry, std::string_view suffix = {});
  // Writes the new entries to the WAL and sends them to the followers.
  void flush_log();
  // A request waits for the commit of index, so neither its flush nor the members' replies wait for
  // the end of a batch window.
  void expedite_commit(LogIndex index);
  // S8. A fast reply for index waits for this node's WAL. Expedites the commit if that stalls.
  void expedite_commit_on_stall(LogIndex index);
  // Tells the followers within a batch window once index commits.
  void announce_commit(LogIndex index) { announced_index_ = std::max(announced_index_, index); }

  // W1. runs are this shard's among consecutive WAL records, which start at or before the next
  // entry of link. Sends those entries that link needs. Precondition: link.needs_wal_entries().
  void send_wal_runs(FollowerLink& link, std::span<const EntryRun> runs);

  RaftEvents handle_append_reply(NodeId sender, const AppendReply& reply);
  void handle_peer_change(NodeId node);
  // node knows no leader. A member is contacted, and any other is told to retire.
  void contact_node(NodeId node);
  // B5: it is this shard's turn in the window of the link to node.
  void resume_link(NodeId node);
  RaftEvents run_timers();
  // Lets the followers campaign without waiting for a timeout.
  void announce_resignation();
  // Call before destruction.
  void resign_leadership();

  [[nodiscard]] Term get_term() const { return term_; }
  // R1: the term's first view entry has committed.
  [[nodiscard]] bool is_serving() const {
    return first_view_index_ != 0 && state_.get_commit_index() >= first_view_index_;
  }
  // No entry may be appended for a client, because of a handover, a shutdown or pause_writes.
  [[nodiscard]] bool is_paused() const {
    return transfer_target_ != NodeId::None || is_paused_by_operator_ || resignation_deadline_ ||
           environment_.peers.get_own_state().is_stopping;
  }
  [[nodiscard]] ProgressTracker& get_progress() { return progress_; }
  [[nodiscard]] const ProgressTracker& get_progress() const { return progress_; }
  [[nodiscard]] LogIndex get_replicated_index() const { return replicated_index_; }
  // The log is committed, and no member can take over.
  [[nodiscard]] bool is_drained_without_successor() const;

  // E2. Returns true if a request with this epoch may be served. Otherwise starts to confirm it.
  bool admit_epoch(Epoch epoch);
  void propose_epoch(Epoch epoch);
  [[nodiscard]] Epoch get_confirmed_epoch() const { return confirmed_epoch_; }
  // E1: covers the election, every request that was admitted, and every cut that was marked.
  [[nodiscard]] Epoch get_served_epoch() const { return served_epoch_; }
  // Precondition: epoch has been proposed.
  void raise_served_epoch(Epoch epoch) { served_epoch_ = std::max(served_epoch_, epoch); }

  // V9: call once the placement is that of a strong read of the cluster map which began in this
  // term.
  void confirm_placement() { is_placement_current_ = true; }
  [[nodiscard]] bool is_placement_current() const { return is_placement_current_; }
  // While is_frozen, no learner is promoted and no voter is removed.
  void freeze_voters(bool is_frozen) { are_voters_frozen_ = is_frozen; }
  // Has no effect without such a voter, during a transfer, or soon after one has failed.
  void hand_over_to_intact_voter();

  // V13: appends a view with the same members, whose commit proves that no later leader preceded
  // this call. Precondition: is_serving(), !is_paused(), and no view is pending.
  void repeat_view() { append_view(state_.get_last_view().members); }

  // The leader serves, and target is a live, verified voter without damage.
  [[nodiscard]] bool can_transfer_to(NodeId target) const;
  // Drains the log and hands over. Returns can_transfer_to(target).
  bool transfer_leadership(NodeId target);
  // Drains the log and resigns, which starts an election that this replica may win again.
  void begin_resignation();
  // V5: its replica is to be removed, which needs another leader.
  [[nodiscard]] bool is_surplus() const;
  // Makes is_paused() true for duration. A duration of 0 resumes.
  void pause_writes(Duration duration);
  [[nodiscard]] bool is_paused_by_operator() const { return is_paused_by_operator_; }
  // Sends followers at most entries_per_second, which may be 0. A duration of 0 ends the throttle.
  void throttle_replication(std::uint64_t entries_per_second, Duration duration);
  [[nodiscard]] bool is_throttled() const { return throttle_.has_value(); }

 private:
  struct Throttle {
    std::uint64_t entries_per_second = 0;
    LogIndex start_index = 0;
    Instant start_time;
    Instant end_time;
  };

  [[nodiscard]] bool must_resign() const;
  [[nodiscard]] Append make_header() const;
  [[nodiscard]] LogIndex get_send_limit() const;
  void send_to_followers(const auto& message);
  void acknowledge_own_log(bool is_awaited = true);
  void advance_commit(RaftEvents& events);
  void append_view(std::vector<Member> members);
  void announce_stored_indexes();
  // H5: hands over at once if this node cannot serve well. All other transfers follow H7.
  void hand_over_if_unfit();
  // Returns true if it has ended the transfer.
  bool end_failed_transfer();
  void continue_transfer();

  const RaftEnvironment& environment_;
  RaftState& state_;
  const Term term_;
  const LogIndex first_index_;  // Of this term.
  LogIndex first_view_index_ = 0;
  LogIndex flushed_index_;  // Invariant: at least the commit index.
  LogIndex replicated_index_ = 0;
  LogIndex announced_index_ = 0;
  LogIndex expedited_index_ = 0;  // The members were asked to answer at once for the log up to it.
  LogIndex fast_index_ = 0;       // The argument of the last expedite_commit_on_stall.
  bool is_flush_awaited_ = false;
  Epoch confirmed_epoch_ = Epoch::None;
  Epoch served_epoch_ = Epoch::None;
  Epoch sent_epoch_ = Epoch::None;
  NodeId transfer_target_ = NodeId::None;
  bool is_paused_by_operator_ = false;
  bool is_placement_current_ = false;
  bool are_voters_frozen_ = false;
  ProgressTracker progress_;
  std::optional<Throttle> throttle_;
  std::vector<Vote> votes_;
  Instant start_time_;
  Instant transfer_deadline_;
  std::optional<Instant> resignation_deadline_;  // Until then it drains its log.
  Instant next_yield_time_;
  Instant pause_end_time_;
  Instant next_announcement_time_;
};

}  // namespace tandemkv

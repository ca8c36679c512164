#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "replication/executor.h"
#include "replication/follower_link.h"
#include "replication/maintenance.h"
#include "replication/replay.h"
#include "replication/replica.h"
#include "replication/request_service.h"

namespace tandemkv {

// One term of leadership: failover, replication, commits and epochs. Changes of the view and of the
// leader are in membership.cc.
class Leader {
 public:
  Leader(ReplicaHost& host, Replica& replica);

  // F2, F3, E3.
  void start_failover(const std::vector<Vote>& votes);
  // Answers every request that is still waiting. Call before destruction.
  void resign_leadership();

  // Writes the new entries to the WAL and sends them to the followers.
  void flush_log();
  void handle_append_reply(NodeId sender, const AppendReply& reply);
  void handle_snapshot_reply(NodeId sender, const SnapshotReply& reply);
  // Passes cells that a checkpoint writes to the snapshot transfers in progress.
  void handle_written_cells(std::string_view pairs);
  void handle_peer_change(NodeId node);
  // node knows no leader. A member is contacted, and any other is told to retire.
  void contact_node(NodeId node);
  // Returns false if it must resign, as when a majority no longer answers.
  [[nodiscard]] bool run_timers();

  [[nodiscard]] Term get_term() const { return term_; }
  // R1: the term's first view entry has committed.
  [[nodiscard]] bool is_serving() const {
    return first_view_index_ != 0 &&
           (state_.get_commit_index() >= first_view_index_ || IS_MUTATED("F3_serve_before_view"));
  }
  // No entry is appended for a client, because of a transfer, a shutdown or pause_writes.
  [[nodiscard]] bool is_paused() const {
    return transfer_target_ != NodeId::None || is_paused_by_operator_ || host_.is_stopping;
  }
  // E2. Returns true if a request with this epoch may be served. Otherwise starts to confirm it.
  bool admit_epoch(Epoch epoch);
  void propose_epoch(Epoch epoch);
  // E1: covers the election and every request that was admitted.
  [[nodiscard]] Epoch get_served_epoch() const { return served_epoch_; }
  // Flushes with the next group commit instead of at the end of the batch window.
  void expedite_commit(LogIndex index);
  // Tells the followers within a batch window once index commits, which frees witness records.
  void announce_commit(LogIndex index) { announced_index_ = std::max(announced_index_, index); }

  [[nodiscard]] RequestService& get_service() { return service_; }
  [[nodiscard]] Executor& get_executor() { return executor_; }
  [[nodiscard]] const std::vector<FollowerLink>& get_links() const { return links_; }
  [[nodiscard]] bool is_sending_snapshot() const;
  // The voters that need no snapshot are no quorum, and receiver is the one selected to add to
  // them.
  [[nodiscard]] bool is_snapshot_urgent(NodeId receiver) const;
  // Another voter is able to take over.
  [[nodiscard]] bool has_successor() const;
  // The log is committed, and no member can take over.
  [[nodiscard]] bool is_drained_without_successor() const;

  // Operator commands.
  // Drains the log and hands over. Returns false unless target is a live, verified voter
  // without damage.
  bool transfer_leadership(NodeId target);
  // Holds every request that would append an entry. A duration of 0 resumes.
  void pause_writes(Duration duration);
  [[nodiscard]] bool is_paused_by_operator() const { return is_paused_by_operator_; }
  // Sends followers at most entries_per_second, which may be 0. A duration of 0 ends the throttle.
  void throttle_replication(std::uint64_t entries_per_second, Duration duration);
  // See ReplicaHost::handle_marker. Precondition: is_serving(). Returns the entry's index.
  LogIndex append_marker(std::string_view label);

  // D4: the versions among which a scrub could not choose, or empty. This leader's may be wrong.
  std::string hash_conflict;

 private:
  struct Throttle {
    std::uint64_t entries_per_second = 0;
    LogIndex start_index = 0;
    Instant start_time;
    Instant end_time;
  };

  FollowerLink* find_link(NodeId node);
  [[nodiscard]] Append make_header() const;
  [[nodiscard]] LogIndex get_send_limit() const;
  void acknowledge_own_log();
  void announce_stored_indexes();
  // How far the acknowledgements of link count.
  [[nodiscard]] Trust get_trust(const FollowerLink& link) const;
  // Returns the highest value that a quorum of the voters has reached.
  template <typename Value>
  [[nodiscard]] Value get_quorum_value(Value FollowerLink::*field, Value current) const;
  void advance_commit();

  // In membership.cc.
  void update_links();
  void append_view(std::vector<Member> members);
  void reconcile_view();
  void change_one_voter(std::vector<Member>& members);
  [[nodiscard]] bool is_ready(const FollowerLink& link) const;
  [[nodiscard]] NodeId choose_successor() const;
  void balance_leadership();
  void continue_transfer();

  ReplicaHost& host_;
  Replica& replica_;
  ShardState& state_;
  const Term term_;
  const LogIndex first_index_;  // Of this term.
  LogIndex first_view_index_ = 0;
  LogIndex flushed_index_;
  LogIndex replicated_index_ = 0;
  LogIndex announced_index_ = 0;
  Epoch confirmed_epoch_ = Epoch::None;
  Epoch served_epoch_ = Epoch::None;
  Epoch sent_epoch_ = Epoch::None;
  std::size_t voter_count_ = 0;
  std::vector<FollowerLink> links_;  // One for each member of the last view.
  NodeId transfer_target_ = NodeId::None;
  bool is_paused_by_operator_ = false;
  std::optional<Throttle> throttle_;
  Executor executor_;
  RequestService service_;
  Maintenance maintenance_;
  std::optional<Replay> replay_;
  LogIndex previous_tick_commit_index_ = 0;
  Instant start_time_;
  Instant transfer_deadline_;
  Instant next_transfer_time_;
  Instant pause_end_time_;
  Instant next_announcement_time_;
};

}  // namespace tandemkv

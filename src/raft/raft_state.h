#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "common/cell_condition.h"
#include "raft/log.h"
#include "raft/messages.h"
#include "raft/raft_environment.h"
#include "raft/view.h"
#include "raft/wal_records.h"
#include "wire/log_anchor.h"

namespace tandemkv {

struct MergeResult {
  // Of the run. Absent if the previous entry or a committed one does not match.
  std::optional<LogIndex> last_index;
  bool has_new_entries = false;
  LogIndex bad_index = 0;  // L4: the run now ends before this entry. 0 if it is whole.
};

// What one replica knows in every role: its promises, its log and views, and its leader. It sends
// nothing, and recovery drives it through the same functions as replication.
class RaftState {
 public:
  RaftState(const RaftEnvironment& environment, ShardId shard,
            const std::vector<NodeId>& initial_voters, std::size_t& node_log_bytes);

  [[nodiscard]] ShardId get_shard() const { return hard_state_.shard; }
  [[nodiscard]] Term get_term() const { return hard_state_.term; }
  [[nodiscard]] const HardState& get_hard_state() const { return hard_state_; }
  // These append the new hard state to the WAL.
  void set_hard_state(const HardState& hard_state);
  void set_trust(Trust trust);
  void vouch_for_disk();
  // V10: false if the replica was last verified under a marker that never expires.
  [[nodiscard]] bool has_expiring_marker() const;
  // V10: call with the boot id that a view, which is not older than this replica's last, has for
  // it.
  void check_boot_id(BootId boot_id);
  // V10: the leader counts this replica's answer toward that view's boot ids, also without its log.
  void record_announced_view(View view);
  // Returns the boot id of node in the announced view if that follows last_entry, or else None.
  [[nodiscard]] BootId find_announced_boot_id(NodeId node, Position last_entry) const;
  // V10: a leader has confirmed that no view up to this one revokes the present boot.
  void confirm_view(Position view) { confirmed_view_ = std::max(confirmed_view_, view); }
  [[nodiscard]] Position get_confirmed_view() const {
    return std::max(confirmed_view_, get_last_view().position);
  }
  void set_store_generation(std::uint32_t generation);
  void raise_epoch(Epoch epoch);
  // V7. Keeps the highest index of each of members, and none of other nodes. Returns true if that
  // has changed the hard state.
  bool raise_stored_indexes(std::vector<StoredIndex> members);

  // May not be durable yet. A crash can only lower it, and loses no state that it stood for.
  [[nodiscard]] Trust get_trust() const;
  // The trust that a crash now would leave, which is what an operator may rely on.
  [[nodiscard]] Trust get_durable_trust() const;

  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] const View& get_committed_view() const {
    return committed_view_.position.is_set() ? committed_view_ : initial_view_;
  }
  [[nodiscard]] const View& get_last_view() const {
    return pending_views_.empty() ? get_committed_view() : pending_views_.back();
  }
  [[nodiscard]] bool has_pending_view() const { return !pending_views_.empty(); }

  // Appends a leader's new entry, which is entry followed by suffix, with its checksum to the log
  // in memory, and returns the stored bytes. Precondition: entry starts with its kind.
  std::string_view create_entry(Term term, std::string_view entry, std::string_view suffix = {});
  // Raft's consistency rule, for the entries before any bad one. Writes nothing to the WAL.
  MergeResult merge_run(EntryRun& run);
  // L4: returns the first index from first_index to last_index whose entry is bad, or 0.
  // Precondition: the log has those entries in memory.
  [[nodiscard]] LogIndex find_bad_entry(LogIndex first_index, LogIndex last_index) const;
  // Counts and logs a bad entry. source says where the copy is.
  void report_bad_entry(LogIndex index, std::string_view source) const;
  // L4: stores the replica's exclusion, and removes the entries from index on, committed or not.
  // Precondition: the state machine has applied the committed ones before index, and no other.
  // applied_view is its view.
  void discard_entries(LogIndex index, View applied_view);
  // Returns true if the commit index has risen.
  bool commit_entries(LogIndex index);
  // V1: verifies the replica if the leader's last view entry has committed and names this boot.
  void verify_by_view(LogIndex leader_view_index);
  // Writes the entries from first_index on to the WAL.
  void write_entries(LogIndex first_index);
  // Frees committed entries, which the caller has applied.
  void trim_log(LogIndex index);
  // Replaces the log by a committed prefix that ends at index. Keeps the hard state.
  void reset_log(LogIndex index, std::vector<Position> term_starts, View view);

  void recover_record(const HardState& record) { hard_state_ = record; }
  void recover_record(WalEntries record);
  // Call after the last record.
  void exclude_if_wal_lacks_entries();

  // The live leader of the current term, or None.
  [[nodiscard]] NodeId get_leader_node() const { return leader_node_; }
  void set_leader_node(NodeId node);
  // Precondition: get_leader_node() is not None.
  [[nodiscard]] BootId get_leader_boot_id() const { return leader_boot_id_; }
  // L3: those of the whole log that the state machine has applied.
  [[nodiscard]] const TermLeaders& get_logged_leaders() const { return logged_leaders_; }
  void set_logged_leaders(TermLeaders leaders) { logged_leaders_ = std::move(leaders); }
  void add_logged_leader(TermLeader leader) { logged_leaders_.push_back(leader); }
  // The node that appended the last view entry, or None if this process has not followed it.
  [[nodiscard]] NodeId find_view_leader() const;
  // Since the replica last knew a leader, or else since it was created.
  [[nodiscard]] Duration get_leaderless_time() const {
    return leader_node_ == NodeId::None ? environment_.clock.get_time() - leader_loss_time_
                                        : Duration(0);
  }

  // The replicas according to the cluster map, in their order of succession (H7).
  [[nodiscard]] const std::vector<NodeId>& get_placement() const { return placement_; }
  void set_placement(std::vector<NodeId> placement) { placement_ = std::move(placement); }
  [[nodiscard]] bool is_placed(NodeId node) const;
  // True if it holds no state and the cluster map does not list it. It then sends nothing unasked.
  [[nodiscard]] bool is_inactive() const {
    return hard_state_.is_excluded && log_.get_last_index() == 0 &&
           !is_placed(environment_.node_id);
  }
  // True if no view is pending, and the members are exactly the placement, all as voters.
  [[nodiscard]] bool is_view_settled() const;
  // The index of node in the placement. Other voters follow, and a node that is no voter goes last.
  [[nodiscard]] std::uint64_t get_leader_priority(NodeId node) const;
  // The index of this node in the placement, or SIZE_MAX if that lacks it.
  [[nodiscard]] std::size_t count_preceding_leaders() const;
  // H5: the order in which members take over. The lowest goes first.
  [[nodiscard]] std::pair<int, std::uint64_t> get_succession_order(NodeId node) const;
  // H11: among equally fit voters, these go first, until another term has a leader.
  void set_announced_successors(std::vector<NodeId> successors) {
    announced_successors_ = std::move(successors);
    announcement_term_ = get_term();
  }
  // H5: node is alive, and fitter to lead than this one.
  [[nodiscard]] bool is_fitter(NodeId node) const;

  // D2: a replica whose state machine is damaged keeps its log and its vote, but avoids leading.
  [[nodiscard]] CellCondition get_condition() const { return condition_; }
  void set_condition(CellCondition condition) { condition_ = condition; }
  // Entries from before cluster version 4 have no checksum, so a replica that has known of a
  // conflict since then must tell every receiver of its entries (D4).
  [[nodiscard]] bool has_unlogged_mismatch() const { return has_unlogged_mismatch_; }
  void set_unlogged_mismatch(bool has_mismatch) { has_unlogged_mismatch_ = has_mismatch; }
  // True while a snapshot is about to replace the log, which must not change or be voted with.
  [[nodiscard]] bool is_frozen() const { return is_frozen_; }
  // Lasts until reset_log.
  void freeze_log() { is_frozen_ = true; }

  // V12: the leaders whose logs contradict this replica's, each with its term. A commit or a reset
  // of the log clears them.
  [[nodiscard]] const std::map<NodeId, Term>& get_log_conflicts() const { return log_conflicts_; }
  [[nodiscard]] bool has_log_conflict(Term term) const {
    return !log_conflicts_.empty() &&
           std::ranges::any_of(log_conflicts_, [&](auto item) { return item.second == term; });
  }
  void record_log_conflict(NodeId leader, Term term) { log_conflicts_[leader] = term; }

 private:
  std::span<char> append_entry(Term term, std::string_view prefix, std::string_view middle = {},
                               std::string_view suffix = {});
  // Returns the last index of run, or nothing if a committed entry does not match.
  std::optional<LogIndex> merge_entries(const EntryRun& run, bool& has_new_entries);
  void exclude_until_position(Position lost_position);
  void truncate_after(LogIndex index);
  void check_view(const View& view);

  const RaftEnvironment& environment_;
  HardState hard_state_;
  LogIndex commit_index_ = 0;  // Invariant: between the log's base index and its last index.
  NodeId leader_node_ = NodeId::None;
  CellCondition condition_ = CellCondition::Intact;
  bool has_unlogged_mismatch_ = false;
  bool is_frozen_ = false;
  bool is_vouched_ = false;  // In this process.
  std::map<NodeId, Term> log_conflicts_;
  Log log_;
  std::vector<View> pending_views_;  // Those after commit_index_, in log order.
  View committed_view_;
  View initial_view_;
  Position confirmed_view_;
  std::vector<NodeId> placement_;
  // The WAL batch that holds the last rise of the trust, and the trust before it.
  BatchNumber trust_batch_ = 0;
  Trust previous_trust_ = Trust::Excluded;
  Instant leader_loss_time_;
  std::map<Term, NodeId> term_leaders_;  // Of the last view's term, and the latest one.
  BootId leader_boot_id_ = BootId::None;
  TermLeaders logged_leaders_;
  std::vector<NodeId> announced_successors_;
  Term announcement_term_ = Term::None;
  Position recovery_end_;  // The latest in the WAL from its first bad entry on, if it has one.
};

}  // namespace tandemkv

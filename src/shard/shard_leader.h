#pragma once

#include "shard/log_retention.h"
#include "shard/maintenance.h"
#include "shard/planned_cuts.h"
#include "shard/recovery/replay.h"
#include "shard/request/key_scanner.h"
#include "shard/request/request_rules.h"
#include "shard/role_changes.h"
#include "shard/snapshot/snapshot_transfers.h"
#include "shard/time/anchor_requests.h"
#include "shard/time/expiry_scanner.h"
#include "shard/time/key_deadline_assigner.h"

namespace tandemkv {

class ChangePublisher;

// What a replica runs on top of a RaftLeader for one term: the failover, client requests,
// background entries and snapshot transfers.
class ShardLeader {
 public:
  // Starts the failover (F2, F3). Precondition: state has applied every committed entry.
  ShardLeader(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
              ShardState& state, Witness& witness, LogRetention& retention,
              const CellIntegrity& integrity);
  ~ShardLeader();

  // As Replica::handle_request, for the leader's own term.
  void handle_request(ConnectionId connection, const ClientRequest& request,
                      std::string_view encoded_request, Operations operations);
  void cancel_stale_record(const RequestId& id) { rules_.cancel_stale_record(id); }

  // Prefetches the members that most requests use.
  void prefetch_members(PrefetchList& list) const {
    list.add_bytes(this, 1);
    list.add_object(executor_);
    list.add_object(queues_.ready_queue);
    list.add_members(sliced_requests_, rules_);
  }

  // Call after the committed entries have been applied.
  void handle_commit();
  // Call after ClusterClock::update_bounds, while samples are requested.
  void handle_time_change();
  // Call when the leader starts to serve, confirms an epoch or ends a pause.
  void admit_requests();
  // Resumes requests while the WorkScheduler has budget, and schedules the shard if more remain.
  void run_ready_waiters();
  // For the items that the FairQueue has removed.
  void wake_waiter(WaiterId id);
  void refuse_waiter(const FairQueue::Item& item);
  // As Replica::run_slice. Call after ShardState::apply_effect_slice.
  std::size_t run_slice(std::size_t max_work);
  void run_timers();
  // Answers every request that is still waiting. It is the only function that may be called once
  // the RaftLeader is destroyed.
  void interrupt_requests();

  // Only for tests: holds every request that would append an entry. A
  // duration of 0 resumes.
  void pause_writes(Duration duration);
  // A marker that belongs to no cut.
  LogIndex append_marker(std::string_view label) { return cuts_.append_marker(label); }
  [[nodiscard]] PlannedCuts& get_planned_cuts() { return cuts_; }
  [[nodiscard]] RoleChanges& get_role_changes() { return role_changes_; }
  // CB1: a tick. See LoggedCuts::choose_epoch.
  void advance_epoch(Epoch highest_epoch) {
    cuts_.mark_cuts(logged_cuts_.choose_epoch(highest_epoch));
  }
  // Replaces the shard's mismatch. Precondition: the leader serves.
  void append_hash_mismatch(const HashMismatch& mismatch);

  // SP3: gives the hashes from first_hash on to a child. Returns Conflict if a later call may
  // succeed. Precondition: the node's table has all earlier splits of the cluster, and no other is
  // under way.
  Status append_split(KeyHash first_hash);

  [[nodiscard]] const ExpiryScanner& get_expiry_scanner() const { return expiry_scanner_; }
  [[nodiscard]] const ControlState& get_latest() const { return executor_.get_latest(); }
  // R13: a failover could replay a write that this node's settings refuse.
  [[nodiscard]] bool has_unlogged_settings(const ControlState& committed) const {
    return environment_.info_sender.get_enforced_settings_version() >
           committed.get_settings_version();
  }
  // While there are any, the effects of acknowledged writes may be missing from the log (D7).
  [[nodiscard]] std::size_t get_unreplayed_count() const {
    return get_latest().get_unreplayed().get_requests().size();
  }
  [[nodiscard]] SnapshotTransfers& get_snapshot_transfers() { return snapshot_transfers_; }
  [[nodiscard]] const WaitQueues& get_queues() const { return queues_; }
  [[nodiscard]] std::size_t get_waiting_count() const {
    return queues_.get_waiters().size() + replies_.get_size();
  }

 private:
  void log_own_boot_id();
  void log_settings_version();
  void finish_replay();
  [[nodiscard]] bool must_repeat_election() const;
  void log_unlogged_mismatch();
  void repeat_lost_split();
  Status append_split_entry(SplitDetail detail);
  void run_timed_attempt(Attempt& attempt);
  [[nodiscard]] bool may_change_deadlines() const;
  [[nodiscard]] bool is_expiry_due() const {
    return expiry_scanner_.is_due() && may_change_deadlines();
  }
  Waiter* pop_ready_waiter();
  void resume_waiter(Waiter& waiter);
  void erase_waiter(WaiterId id);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  bool has_logged_boot_id_ = false;
  std::unique_ptr<ChangePublisher> publisher_;  // Null while the shard has no subscriber.
  Executor executor_;
  WaitQueues queues_;
  LockManager locks_;
  SlicedRequests sliced_requests_;
  ReplyQueue replies_;
  RequestGate gate_;
  LoggedCuts logged_cuts_{environment_, raft_, leader_, executor_};
  PlannedCuts cuts_{raft_, leader_, executor_, logged_cuts_};
  RequestRules rules_;
  Maintenance maintenance_;
  ExpiryScanner expiry_scanner_;
  KeyDeadlineAssigner deadline_assigner_{environment_, executor_, gate_};
  AnchorRequests anchor_requests_{environment_.cluster_clock, replies_};
  RoleChanges role_changes_{environment_, raft_, leader_, executor_, gate_};
  KeyScanner key_scanner_;
  SnapshotTransfers snapshot_transfers_;
  Replay replay_;
  const Instant start_time_ = environment_.clock.get_time();
};

// SP10: returns the first split of shard in shards that state lacks, without an epoch.
std::optional<SplitDetail> find_lost_split(const ShardTable& shards, ShardId shard,
                                           const SplitState& state);

}  // namespace tandemkv

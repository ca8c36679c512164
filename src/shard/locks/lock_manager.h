#pragma once

// A lock is part of the replicated state. Who waits for it, in which order, and who gives up, is
// known only to the leader and decided only here. Safety does not depend on that, since any part of
// a transaction may vote no.
//
// Two transactions can each hold a lock that the other waits for, on different shards. So each has
// a start time, which it keeps through all of its attempts. Locks go to the oldest waiter, and a
// part never gives up its wait for a younger transaction, so none starves. A cycle has a part that
// waits for an older one. That part votes no when a waiter for one of its transaction's locks
// *wounds* it, or else after a short time (T3, T7).

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <variant>

#include "data/footprint_table.h"
#include "shard/locks/cancellation_deferrals.h"
#include "shard/locks/record_leases.h"
#include "shard/request/executor.h"
#include "shard/request/wait_queues.h"

namespace tandemkv {

// What a request waits for: the decision of a lock, or the end of another waiter.
using Blocker = std::variant<TransactionId, WaiterId>;

// The requests of one leader that wait for locks or leases. It resumes them through the ready
// queue.
class LockManager {
 public:
  LockManager(const ShardEnvironment& environment, ShardId shard, const Executor& executor,
              WaitQueues& queues);

  // In these functions, waiter is that of the request, or null if it has never waited.
  // T3: returns a waiter that precedes prepare and conflicts with it, or 0.
  [[nodiscard]] WaiterId find_preceding_waiter(const ClientRequest& prepare, Operations operations,
                                               const Waiter* waiter) const;
  // T7: true if request is a part that must vote no instead of waiting for blocker.
  [[nodiscard]] bool must_yield(const ClientRequest& request, const Waiter* waiter,
                                const Blocker& blocker) const;
  // No prepare that waiter precedes takes a lock that conflicts with footprint. The footprint of an
  // earlier wait remains, unless replaces_footprint is set. Returns true if the request has become
  // the first of a queue, so that its transaction should send its other parts (T12).
  bool add_lock_wait(const Waiter& waiter, const ClientRequest& request, const Blocker& blocker,
                     Operations footprint, bool replaces_footprint);
  [[nodiscard]] bool has_waited(const Waiter* waiter) const {
    return find_state(waiter) != nullptr;
  }
  // Call before any waiter is erased.
  void remove_waiter(WaiterId id);

  // Call after the entry of a yes vote, and of a decision.
  void add_holder(const ClientRequest& prepare, const Waiter* waiter);
  void remove_holder(const TransactionId& transaction);

  // T12: returns the waiter of the part that inquiry asks about, or 0 if none has met a lock. If
  // inquiry wounds that part, it resumes.
  WaiterId handle_inquiry(const ClientRequest& inquiry);

  // T4 has failed to resolve the locks up to index within a lock_timeout. Those of
  // deferred_transactions are not overdue, since their deciders have answered (T10).
  void set_overdue_locks(LogIndex index, std::set<TransactionId> deferred_transactions) {
    overdue_lock_index_ = index;
    deferred_transactions_ = std::move(deferred_transactions);
  }
  [[nodiscard]] bool is_lock_overdue(const Blocker& blocker) const;
  CancellationDeferrals& get_deferrals() { return deferrals_; }

  RecordLeases& get_leases() { return leases_; }
  // G4: queues waiter for the release of lease. Until it is erased, no later request gets a lease
  // that conflicts with footprint.
  void add_lease_wait(const Waiter& waiter, LeaseId lease, Operations footprint,
                      bool requests_lease);
  // Returns the lease that such an earlier waiter last waited for, or 0.
  [[nodiscard]] LeaseId find_awaited_lease(const Waiter* waiter, Operations operations) const;
  void release_lease(LeaseId id);

  void run_timers();

 private:
  // Orders the parts of transactions: by start time, and then by arrival.
  using Rank = std::pair<std::int64_t, WaiterId>;

  struct WaiterState {
    Rank rank;
    RequestId part_id;  // Unset unless the request is a part of a transaction.
    bool is_prepare = false;
    bool has_start_time = false;  // Otherwise its rank has the time of its first wait.
    bool is_notified = false;     // T12: its client has been told to send the other parts.
    bool is_wounded = false;
    bool is_outranked = false;        // It was wounded while its queue had an older prepare.
    std::optional<Blocker> blocker;   // Set until it is resumed.
    std::optional<Instant> deadline;  // Of its waits for older transactions.
    std::optional<std::uint64_t> queue_hash;  // Its key in prepare_queues_.
  };

  struct Holder {
    std::int64_t start_time_us = 0;
    bool has_start_time = false;  // As in WaiterState.
    bool is_wounded = false;      // Until all of its deciding parts have answered.
  };

  struct Footprint {
    std::string operations;
    Reservation reservation;
    LeaseId lease = 0;  // In lease_footprints_: the one that its request last waited for.

    [[nodiscard]] std::string_view get_operations() const { return operations; }
  };
  using Footprints = FootprintTable<WaiterId, Footprint, ConflictRule::Locks>;

  // The blocker of a prepare that is not the first of its queue.
  static constexpr WaiterId queue_predecessor = 0;

  [[nodiscard]] const WaiterState* find_state(const Waiter* waiter) const;
  [[nodiscard]] Rank get_rank(const ClientRequest& request, const Waiter* waiter) const;
  // False only if blocker is the lock of a transaction whose start time is after start_time_us.
  [[nodiscard]] bool may_be_older(const Blocker& blocker, std::int64_t start_time_us) const;
  // True if the part of state must vote no instead of waiting for blocker, because of a wound.
  [[nodiscard]] bool yields_to_wound(const WaiterState& state, const Blocker& blocker) const;
  [[nodiscard]] bool has_early_wound(const RequestId& id) const {
    return early_wounds_.front().contains(id) || early_wounds_.back().contains(id);
  }
  [[nodiscard]] const Holder* find_holder(const Blocker& blocker) const;
  [[nodiscard]] Footprint make_footprint(Operations operations) const;
  // T12: returns the notified prepare that state would pass if it joined its queue, or 0.
  [[nodiscard]] WaiterId find_notified_prepare(const WaiterState& state,
                                               Operations operations) const;
  // Returns 0 if that queue is empty.
  [[nodiscard]] WaiterId find_first_prepare(std::uint64_t queue_hash) const;
  // Returns true if a prepare with a lower rank is in the same queue.
  bool enqueue_prepare(WaiterState& state, Operations operations);
  void dequeue_prepare(WaiterState& state);
  void revoke_precedence(WaiterId id);
  void resume_waiter(WaiterState& state);
  void resume_waiters(const Blocker& blocker);
  void wound_holder(const WaiterState& state);
  void ask_deciding_parts(const TransactionId& transaction, CancelMode mode);

  const ShardEnvironment& environment_;
  const ShardId shard_;
  const Executor& executor_;
  const LockTable& locks_;
  WaitQueues& queues_;
  std::map<WaiterId, WaiterState> states_;  // Of the waiters that have met a lock or a waiter.
  absl::btree_map<RequestId, WaiterId> waiters_by_part_;
  // The parts that were wounded before their first wait, in this tick and in the previous one.
  std::array<absl::btree_set<RequestId>, 2> early_wounds_;
  absl::btree_set<std::pair<Blocker, WaiterId>> blocked_waiters_;
  // The prepares that wait for one cell, by its hash. A decision resumes only the first.
  absl::btree_set<std::pair<std::uint64_t, Rank>> prepare_queues_;
  Footprints footprints_;  // Of the waiters with precedence.
  // Lacks the locks of earlier leaders, which count as oldest.
  absl::btree_map<TransactionId, Holder> holders_;
  LogIndex overdue_lock_index_ = 0;
  std::set<TransactionId> deferred_transactions_;
  CancellationDeferrals deferrals_;
  RecordLeases leases_;
  // By the lease, and then with the writes before the requests for the next lease.
  absl::btree_multimap<std::pair<LeaseId, bool>, WaiterId> lease_queue_;
  Footprints lease_footprints_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv

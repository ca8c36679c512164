#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "common/config.h"
#include "data/footprint_table.h"
#include "runtime/memory_budget.h"
#include "shard/admission/fair_queue.h"
#include "shard/locks/record_leases.h"
#include "shard/time/cluster_clock.h"
#include "store/cell_cache.h"
#include "wire/messages.h"

namespace tandemkv {

class KeyPage;

// A request that has not executed yet.
struct Waiter {
  WaiterId id = 0;
  ConnectionId connection = ConnectionId::None;
  std::uint64_t tag = 0;
  RequestId request_id;
  std::string encoded_request;
  Instant arrival_time;
  Instant deadline;
  // T7: set by its first wait for a lock. It applies only while is_waiting_for_lock.
  std::optional<Instant> lock_deadline;
  bool is_waiting_for_lock = false;
  bool is_queued_part = false;            // ClientRequest::waits_for_lock.
  std::int64_t sample_sequence = 0;       // X7: allocated on its arrival.
  bool has_awaited_fast_entries = false;  // C3: a causal read waits for them only once.
  bool has_failed_load = false;           // D1: the store could not read one of its records.
  std::size_t entry_bytes = 0;            // B1: Demand::entry_bytes of its last evaluation.
  std::optional<std::size_t> initial_record_bytes;  // U3: the size of its records before its loads.
  RecordPins pins;
  std::shared_ptr<KeyPage> key_page;  // K1: set once a key scan has its candidates.
  std::optional<Reservation> reservation;
  RequestCost charged_cost{};
  std::optional<FairQueue::Ticket> ticket;
  // See WaitQueues::enqueue_lock_waiter.
  std::optional<std::uint64_t> contended_cell_hash;
  WaiterId next_lock_waiter = 0;
  LeaseId awaited_lease = 0;
  std::optional<TransactionId> transaction;  // Set for a prepare.
  bool is_aborted = false;                   // T7: the abort of transaction has arrived.
  LogIndex min_fence_index = 0;  // R11: of the fence that may answer it. 0 until that is known.
};

// B2: the waiting requests of one leader, each with a deadline. A waiter is in one queue at a time,
// here or in the worker's FairQueue. Queues hold ids, and skip those of waiters that have timed
// out.
class WaitQueues {
 public:
  WaitQueues(const Clock& clock, MemoryBudget& budget) : clock_(clock), budget_(budget) {}

  Waiter& add_waiter(ConnectionId connection, const ClientRequest& request,
                     std::string_view encoded_request, std::size_t operation_count);
  void erase_waiter(WaiterId id);
  // Returns null if the waiter has timed out.
  Waiter* find_waiter(WaiterId id) {
    const auto item = waiters_.find(id);
    return item != waiters_.end() ? &item->second : nullptr;
  }
  // Has no effect if the waiter has timed out.
  void record_failed_load(WaiterId id) {
    if (Waiter* waiter = find_waiter(id)) {
      waiter->has_failed_load = true;
    }
  }
  [[nodiscard]] const std::map<WaiterId, Waiter>& get_waiters() const { return waiters_; }
  [[nodiscard]] bool has_request(const RequestId& id) const { return request_ids_.contains(id); }

  // T7: the prepares that wait to lock one cell form a chain, so that a decision resumes only the
  // first. Returns true if waiter, which joins at most one chain, now waits for its predecessor's
  // end.
  bool enqueue_lock_waiter(Waiter& waiter, std::uint64_t cell_hash);
  // Takes waiter out of its chain, and resumes its successor.
  void release_lock_waiter(Waiter& waiter);
  // Call before waiter joins a queue in which it waits for a lock or another waiter.
  void begin_lock_wait(Waiter& waiter, const ClientRequest& request);
  // T3: until waiter is erased, no prepare that arrived after it takes a lock that conflicts with
  // operations.
  void grant_precedence(Waiter& waiter, Operations operations);
  void revoke_precedence(const Waiter& waiter);
  // Returns an earlier waiter whose precedence a prepare would violate, or 0. waiter is that of the
  // prepare, or null.
  [[nodiscard]] WaiterId find_preceding_waiter(const Waiter* waiter, Operations operations) const;
  // G4: queues waiter for the release of lease. Until it is erased, no later request gets a lease
  // that conflicts with operations.
  void add_lease_waiter(Waiter& waiter, LeaseId lease, Operations operations, bool requests_lease);
  // Returns the lease that such an earlier waiter last waited for, or 0. waiter may be null.
  [[nodiscard]] LeaseId find_awaited_lease(const Waiter* waiter, Operations operations) const;
  // T7: whether a part of another transaction waits for the lock of transaction, directly or behind
  // a waiter with precedence.
  [[nodiscard]] bool has_blocked_part(const TransactionId& transaction) const;
  // Sets is_aborted in each waiting prepare of transaction.
  void abort_prepares(const TransactionId& transaction);

  // These move ids to the ready queue.
  void wake_admission_queue();
  void wake_commit_queue(LogIndex commit_index);
  void wake_lock_queue(const TransactionId& transaction);
  void release_lease(LeaseId id);
  void wake_time_queue(const TimeBounds& time);
  void wake_confirmation_queue(const ClusterClock& cluster_clock);

  // Removes ids from queue until one names a waiter. Returns null if none does.
  Waiter* pop_waiter(std::deque<WaiterId>& queue);
  // Calls handle_timeout for each waiter that is past its deadline, and erases it. Moves those that
  // wait for a lease to the ready queue.
  void expire_waiters(const std::function<void(const Waiter&)>& handle_timeout);

  std::deque<WaiterId> ready_queue;
  // For the first view, an epoch, the end of a pause, or the time of the next fence.
  std::vector<WaiterId> admission_queue;
  absl::btree_multimap<LogIndex, WaiterId> commit_queue;
  std::deque<WaiterId> scan_queue;                            // For the KeyScanner.
  std::multimap<TransactionId, WaiterId> lock_queue;          // T3: by the holder of the lock.
  absl::btree_multimap<WaiterId, WaiterId> precedence_queue;  // T3: by the preceding waiter.
  // X3: by the deadline that is within the time bounds, or 0 to wait for precise bounds.
  absl::btree_multimap<std::int64_t, WaiterId> time_queue;
  absl::btree_map<std::int64_t, WaiterId> confirmation_queue;  // X7: by sample_sequence.
  // G4: by the lease, and then with the writes before the requests for the next lease.
  absl::btree_multimap<std::pair<LeaseId, bool>, WaiterId> lease_queue;
  RecordLeases leases;

 private:
  using Deadline = std::pair<Instant, WaiterId>;
  struct Footprint {
    std::string operations;
    Reservation reservation;

    [[nodiscard]] std::string_view get_operations() const { return operations; }
  };

  Footprint make_footprint(Operations operations);
  static WaiterId find_earlier_waiter(
      const FootprintTable<WaiterId, Footprint, ConflictRule::Locks>& footprints,
      const Waiter* waiter, Operations operations);

  const Clock& clock_;
  MemoryBudget& budget_;
  WaiterId last_id_ = 0;
  std::map<WaiterId, Waiter> waiters_;
  absl::btree_multiset<RequestId> request_ids_;                 // Of the waiters that have one.
  absl::btree_map<std::uint64_t, WaiterId> last_lock_waiters_;  // By contended_cell_hash.
  absl::btree_set<std::pair<TransactionId, WaiterId>> prepares_;
  FootprintTable<WaiterId, Footprint, ConflictRule::Locks>
      footprints_;  // Of the waiters with precedence.
  FootprintTable<WaiterId, Footprint, ConflictRule::Locks>
      lease_footprints_;  // Of those with an awaited_lease.
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
};

}  // namespace tandemkv

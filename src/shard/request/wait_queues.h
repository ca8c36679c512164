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
#include "runtime/memory_budget.h"
#include "shard/admission/fair_queue.h"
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
  ArrivalStamp arrival_stamp;             // X7, X9.
  bool has_awaited_fast_entries = false;  // C3: a causal read waits for them only once.
  bool has_failed_load = false;           // D1: the store could not read one of its records.
  std::size_t entry_bytes = 0;            // B1: Demand::entry_bytes of its last evaluation.
  std::optional<std::size_t> initial_record_bytes;  // U3: the size of its records before its loads.
  RecordPins pins;
  std::shared_ptr<KeyPage> key_page;  // K1: set once a key scan has its candidates.
  std::optional<Reservation> reservation;
  RequestCost charged_cost{};
  std::optional<FairQueue::Ticket> ticket;
  std::optional<TransactionId> transaction;  // Set for a prepare.
  bool is_aborted = false;                   // T7: the abort of transaction has arrived.
  LogIndex min_fence_index = 0;  // R11: of the fence that may answer it. 0 until that is known.
};

// B2: the waiting requests of one leader, each with a deadline. A waiter is in one queue at a time,
// here, in the LockManager or in the worker's FairQueue. Queues hold ids, and skip those of waiters
// that have timed out.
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

  // Sets is_aborted in each waiting prepare of transaction.
  void abort_prepares(const TransactionId& transaction);

  // These move ids to the ready queue.
  void wake_admission_queue();
  void wake_commit_queue(LogIndex commit_index);
  void wake_time_queue(const TimeBounds& time);
  void wake_confirmation_queue(const ClusterClock& cluster_clock);

  // Removes ids from queue until one names a waiter. Returns null if none does.
  Waiter* pop_waiter(std::deque<WaiterId>& queue);
  // Calls handle_timeout for each waiter that is past its deadline, and erases it.
  void expire_waiters(const std::function<void(const Waiter&)>& handle_timeout);

  std::deque<WaiterId> ready_queue;
  // For the first view, an epoch, the end of a pause, or the time of the next fence.
  std::vector<WaiterId> admission_queue;
  absl::btree_multimap<LogIndex, WaiterId> commit_queue;
  std::deque<WaiterId> scan_queue;  // For the KeyScanner.
  // X3: by the deadline that is within the time bounds, or 0 to wait for precise bounds.
  absl::btree_multimap<std::int64_t, WaiterId> time_queue;
  absl::btree_map<std::int64_t, WaiterId> confirmation_queue;  // X7: by their sequence.

 private:
  using Deadline = std::pair<Instant, WaiterId>;

  const Clock& clock_;
  MemoryBudget& budget_;
  WaiterId last_id_ = 0;
  std::map<WaiterId, Waiter> waiters_;
  absl::btree_multiset<RequestId> request_ids_;  // Of the waiters that have one.
  absl::btree_set<std::pair<TransactionId, WaiterId>> prepares_;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deadlines_;
};

}  // namespace tandemkv

#include "shard/locks/lock_manager.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "data/footprint.h"
#include "shard/locks/lock_resolver.h"

namespace tandemkv {
namespace {

// T12: the wait of a leading prepare whose other parts have been sent. It usually takes 1.5 round
// trips.
constexpr std::uint32_t max_dequeued_wait_ms = 100;

// Returns the hash of a cell for which operations meet a lock, if one of the first few does. The
// mutations of one record have one hash (T9).
std::optional<std::uint64_t> hash_locked_cell(const Executor& executor, Operations operations) {
  for (const Operation& operation : operations.first(std::min<std::size_t>(operations.size(), 8))) {
    if (executor.find_blocking_lock({&operation, 1}) != nullptr) {
      return operation.is_mutation() ? hash_bytes(operation.key)
                                     : hash_bytes(encode_to_string(operation.key, operation.field));
    }
  }
  return std::nullopt;
}

// An imprecise latest_ms can be that of a wrong clock, or INT64_MAX.
std::int64_t estimate_time_us(const ClusterClock& cluster_clock) {
  const TimeBounds time = cluster_clock.get_bounds();
  return 1000 * (time.is_precise ? time.latest_ms : cluster_clock.get_history_time_ms());
}

}  // namespace

LockManager::LockManager(const ShardEnvironment& environment, ShardId shard,
                         const Executor& executor, WaitQueues& queues)
    : environment_(environment),
      shard_(shard),
      executor_(executor),
      locks_(executor.get_latest().get_locks()),
      queues_(queues),
      deferrals_(environment.clock, environment.transport, environment.settings) {}

const LockManager::WaiterState* LockManager::find_state(const Waiter* waiter) const {
  const auto item = waiter != nullptr ? states_.find(waiter->id) : states_.end();
  return item != states_.end() ? &item->second : nullptr;
}

LockManager::Rank LockManager::get_rank(const ClientRequest& request, const Waiter* waiter) const {
  if (const WaiterState* state = find_state(waiter)) {
    return state->rank;
  }
  return {request.start_time_us != 0 ? request.start_time_us
                                     : estimate_time_us(environment_.cluster_clock),
          waiter != nullptr ? waiter->id : UINT64_MAX};
}

const LockManager::Holder* LockManager::find_holder(const Blocker& blocker) const {
  const auto* const transaction = std::get_if<TransactionId>(&blocker);
  const auto item = transaction != nullptr ? holders_.find(*transaction) : holders_.end();
  return item != holders_.end() ? &item->second : nullptr;
}

bool LockManager::may_be_older(const Blocker& blocker, std::int64_t start_time_us) const {
  const Holder* const holder = find_holder(blocker);
  return start_time_us == 0 || holder == nullptr || !holder->has_start_time ||
         holder->start_time_us <= start_time_us;
}

// A part without a start time wounds every holder that has one, so only the holder can tell which
// of the two is older.
bool LockManager::yields_to_wound(const WaiterState& state, const Blocker& blocker) const {
  const Holder* const holder = find_holder(blocker);
  return state.is_wounded &&
         (!state.has_start_time || holder == nullptr || holder->start_time_us <= state.rank.first);
}

// A request that is no part precedes by its arrival, so no client's clock can starve it.
WaiterId LockManager::find_preceding_waiter(const ClientRequest& prepare, Operations operations,
                                            const Waiter* waiter) const {
  if (footprints_.is_empty()) [[likely]] {
    return 0;
  }
  const Rank rank = get_rank(prepare, waiter);
  WaiterId preceding_id = 0;
  footprints_.visit_conflicts(make_lock_footprint(operations), [&](WaiterId id, const Footprint&) {
    const WaiterState& other = states_.at(id);
    const bool is_preceding = other.part_id.sequence != 0 ? other.rank < rank : id < rank.second;
    preceding_id = is_preceding ? id : 0;
    return !is_preceding;
  });
  return preceding_id;
}

bool LockManager::must_yield(const ClientRequest& request, const Waiter* waiter,
                             const Blocker& blocker) const {
  const WaiterState* const state = find_state(waiter);
  if (state != nullptr && state->is_outranked) {
    return true;
  }
  if (!request.is_transaction_part() || !may_be_older(blocker, request.start_time_us)) {
    return false;
  }
  if (state == nullptr && has_early_wound(request.id)) {
    COVER_BRANCH("T7_wound_precedes_part");
    return true;
  }
  // One wait decides a contested claim. A second shows a hot record, which parallel prepares would
  // keep locked: the conflict makes the client choose it as the decider.
  if (!request.waits_for_lock) {
    return request.start_time_us == 0 || state != nullptr;
  }
  // Only a part whose transaction may hold other locks has a deadline. They must not spread an
  // outage.
  const bool has_deadline = state != nullptr && state->deadline;
  return (state != nullptr && yields_to_wound(*state, blocker)) ||
         (has_deadline &&
          (environment_.clock.get_time() >= *state->deadline || is_lock_overdue(blocker)));
}

bool LockManager::is_lock_overdue(const Blocker& blocker) const {
  const auto* const transaction = std::get_if<TransactionId>(&blocker);
  return transaction != nullptr && locks_.find_item(*transaction)->index <= overdue_lock_index_ &&
         !deferred_transactions_.contains(*transaction);
}

bool LockManager::add_lock_wait(const Waiter& waiter, const ClientRequest& request,
                                const Blocker& blocker, Operations footprint,
                                bool replaces_footprint) {
  const Rank rank = get_rank(request, &waiter);
  const auto [item, is_first_wait] = states_.try_emplace(waiter.id);
  WaiterState& state = item->second;
  if (is_first_wait) {
    state = {rank, request.is_transaction_part() ? request.id : RequestId(),
             request.kind == RequestKind::Prepare, request.start_time_us != 0,
             has_early_wound(request.id)};
    if (state.part_id.sequence != 0) {
      waiters_by_part_[request.id] = waiter.id;
    }
  }
  // The outage of another shard must not stop the transactions on the waiter's other records.
  const bool is_overdue = is_lock_overdue(blocker);
  if (is_overdue) {
    dequeue_prepare(state);
  }
  // T12: passing that prepare would abort its transaction, whose retry would pass the next one.
  if (const WaiterId notified_id = !is_overdue && request.is_leading_prepare()
                                       ? find_notified_prepare(state, footprint)
                                       : 0) {
    COVER_BRANCH("T12_older_prepare_follows_notified");
    state.blocker = notified_id;
    blocked_waiters_.emplace(notified_id, waiter.id);
    revoke_precedence(waiter.id);
    return false;
  }
  const bool has_predecessor = !is_overdue && state.is_prepare && request.waits_for_lock &&
                               enqueue_prepare(state, footprint);
  state.blocker = has_predecessor ? Blocker(queue_predecessor) : blocker;
  blocked_waiters_.emplace(*state.blocker, waiter.id);
  if (is_overdue || has_predecessor) {
    revoke_precedence(waiter.id);
  } else if (!footprint.empty() &&
             (replaces_footprint || footprints_.find_item(waiter.id) == nullptr)) {
    footprints_.insert_item(waiter.id, make_footprint(footprint));
  }
  // In a first wait, the holder's other parts may still be on their way, and would be overtaken.
  const bool is_next = request.is_leading_prepare() && !is_first_wait && !is_overdue &&
                       !has_predecessor && std::holds_alternative<TransactionId>(blocker);
  state.is_notified |= is_next;
  if (const std::uint32_t limit_ms = is_next                  ? max_dequeued_wait_ms
                                     : request.waits_for_lock ? request.max_lock_wait_ms
                                                              : initial_lock_wait_ms;
      request.is_transaction_part() && limit_ms != 0 && !state.deadline &&
      (is_next || may_be_older(*state.blocker, request.start_time_us))) {
    state.deadline = environment_.clock.get_time() + std::chrono::milliseconds(limit_ms);
  }
  wound_holder(state);
  // The holder is younger, but the predecessor gets the lock next, and no further wound follows.
  if (has_predecessor && state.is_wounded) {
    COVER_BRANCH("T7_wounded_part_outranked");
    state.is_outranked = true;
    dequeue_prepare(state);
    resume_waiter(state);
  }
  return is_next;
}

LockManager::Footprint LockManager::make_footprint(Operations operations) const {
  // T11: the additions of a large request conflict with others only through the reads of a lock.
  std::string footprint = encode_lock_footprint(operations);
  constexpr std::size_t index_entry_bytes = 40;
  Reservation reservation = environment_.memory_budget.reserve_bytes(
      get_waiting_pool(operations.size(), footprint.size()),
      sizeof(Footprint) + footprint.size() + operations.size() * index_entry_bytes);
  return {std::move(footprint), std::move(reservation)};
}

WaiterId LockManager::find_notified_prepare(const WaiterState& state, Operations operations) const {
  const std::optional<std::uint64_t> hash = state.queue_hash || state.is_notified
                                                ? std::nullopt
                                                : hash_locked_cell(executor_, operations);
  const WaiterId first_id = hash ? find_first_prepare(*hash) : 0;
  const WaiterState* const first = first_id != 0 ? &states_.at(first_id) : nullptr;
  return first != nullptr && first->is_notified && state.rank < first->rank ? first_id : 0;
}

WaiterId LockManager::find_first_prepare(std::uint64_t queue_hash) const {
  const auto first = prepare_queues_.lower_bound({queue_hash, {INT64_MIN, 0}});
  return first != prepare_queues_.end() && first->first == queue_hash ? first->second.second : 0;
}

bool LockManager::enqueue_prepare(WaiterState& state, Operations operations) {
  if (!state.queue_hash) {
    state.queue_hash = hash_locked_cell(executor_, operations);
  }
  if (!state.queue_hash) {
    return false;
  }
  const auto item = prepare_queues_.emplace(*state.queue_hash, state.rank).first;
  return item != prepare_queues_.begin() && std::prev(item)->first == item->first;
}

void LockManager::dequeue_prepare(WaiterState& state) {
  const std::optional<std::uint64_t> hash = std::exchange(state.queue_hash, {});
  if (!hash) {
    return;
  }
  prepare_queues_.erase({*hash, state.rank});
  if (const WaiterId first_id = find_first_prepare(*hash)) {
    if (WaiterState& next = states_.at(first_id); next.blocker == Blocker(queue_predecessor)) {
      COVER_BRANCH("T7_prepare_follows_lock_waiter");
      resume_waiter(next);
    }
  }
}

void LockManager::revoke_precedence(WaiterId id) {
  footprints_.erase_item(id);
  resume_waiters(id);
}

void LockManager::resume_waiter(WaiterState& state) {
  if (const std::optional<Blocker> blocker = std::exchange(state.blocker, {})) {
    blocked_waiters_.erase({*blocker, state.rank.second});
    queues_.ready_queue.push_back(state.rank.second);
  }
}

// The requests that take no lock run first, since all of them can.
void LockManager::resume_waiters(const Blocker& blocker) {
  std::vector<WaiterState*> states;
  for (auto item = blocked_waiters_.lower_bound({blocker, 0});
       item != blocked_waiters_.end() && item->first == blocker; ++item) {
    states.push_back(&states_.at(item->second));
  }
  std::ranges::sort(states, {}, [](const WaiterState* state) {
    return std::pair(state->is_prepare,
                     state->is_prepare ? state->rank : Rank(0, state->rank.second));
  });
  for (WaiterState* state : states) {
    resume_waiter(*state);
  }
}

void LockManager::remove_waiter(WaiterId id) {
  lease_footprints_.erase_item(id);
  const auto item = states_.find(id);
  if (item == states_.end()) [[likely]] {
    return;
  }
  WaiterState& state = item->second;
  if (state.blocker) {
    blocked_waiters_.erase({*state.blocker, id});
  }
  // Another attempt with the same id may have replaced the item.
  if (const auto part = waiters_by_part_.find(state.part_id);
      part != waiters_by_part_.end() && part->second == id) {
    waiters_by_part_.erase(part);
  }
  revoke_precedence(id);
  dequeue_prepare(state);
  states_.erase(item);
}

void LockManager::add_holder(const ClientRequest& prepare, const Waiter* waiter) {
  const TransactionId& transaction = prepare.transactions.front();
  holders_[transaction] = {get_rank(prepare, waiter).first, prepare.start_time_us != 0};
  // The other shards' answers arrive half a round trip before the client's decision.
  if (prepare.waits_for_lock && prepare.is_parallel_prepare() && has_waited(waiter)) {
    COVER_BRANCH("T12_leader_collects_votes");
    ask_deciding_parts(transaction, CancelMode::Inquire);
  }
}

void LockManager::remove_holder(const TransactionId& transaction) {
  holders_.erase(transaction);
  resume_waiters(transaction);
}

// Clients without start times avoid deadlocks among themselves, by the order of the shards.
void LockManager::wound_holder(const WaiterState& state) {
  // A request on one shard wounds nobody, so the part behind it wounds the holder of its lock.
  Blocker blocker = *state.blocker;
  if (const auto* const id = std::get_if<WaiterId>(&blocker);
      id != nullptr && states_.contains(*id)) {
    blocker = states_.at(*id).blocker.value_or(blocker);
  }
  const Holder* const holder = find_holder(blocker);
  if (holder == nullptr || holder->is_wounded || state.part_id.sequence == 0) {
    return;
  }
  if (state.has_start_time ? state.rank.first < holder->start_time_us : holder->has_start_time) {
    const TransactionId transaction = std::get<TransactionId>(blocker);
    holders_.at(transaction).is_wounded = true;
    ask_deciding_parts(transaction, CancelMode::Wound);
  }
}

// The decision runs as a waiter, so that it passes E2 like a request, without a trip to this node's
// address.
void LockManager::ask_deciding_parts(const TransactionId& transaction, CancelMode mode) {
  resolve_lock(
      environment_, shard_, transaction, *locks_.find_item(transaction), mode,
      [this, lifetime = std::weak_ptr(lifetime_)](ClientRequest decision) {
        if (lifetime.expired()) {
          return;
        }
        decision.epoch = environment_.client.make_token().epoch;
        decision.timeout_ms = max_leader_wait_ms;
        const Waiter& waiter =
            queues_.add_waiter(ConnectionId::None, decision, encode_to_string(decision), 0);
        queues_.ready_queue.push_back(waiter.id);
        environment_.work_scheduler.schedule_waiters(shard_);
      },
      [this, transaction, lifetime = std::weak_ptr(lifetime_)](const ClientReply& /*reply*/,
                                                               bool is_last) {
        if (is_last && !lifetime.expired() && holders_.contains(transaction)) {
          holders_.at(transaction).is_wounded = false;
        }
      });
}

WaiterId LockManager::handle_inquiry(const ClientRequest& inquiry) {
  const auto part = waiters_by_part_.find(inquiry.id);
  if (part == waiters_by_part_.end()) {
    if (inquiry.cancel_mode == CancelMode::Wound) {
      early_wounds_.front().insert(inquiry.id);
    }
    return 0;
  }
  if (WaiterState& state = states_.at(part->second);
      inquiry.cancel_mode == CancelMode::Wound && !state.is_wounded) {
    COVER_BRANCH("T7_waiter_wounded");
    state.is_wounded = true;
    if (state.blocker && yields_to_wound(state, *state.blocker)) {
      dequeue_prepare(state);
      resume_waiter(state);
    }
  }
  return part->second;
}

void LockManager::add_lease_wait(const Waiter& waiter, LeaseId lease, Operations footprint,
                                 bool requests_lease) {
  // Its precedence, or its position in a queue, would stop the prepare of the lease's holder.
  revoke_precedence(waiter.id);
  if (const auto item = states_.find(waiter.id); item != states_.end()) {
    dequeue_prepare(item->second);
  }
  if (const Footprint* known = lease_footprints_.find_item(waiter.id);
      known == nullptr || known->lease != lease) {
    Footprint item = make_footprint(footprint);
    item.lease = lease;
    lease_footprints_.insert_item(waiter.id, std::move(item));
  }
  lease_queue_.emplace(std::pair(lease, requests_lease), waiter.id);
}

LeaseId LockManager::find_awaited_lease(const Waiter* waiter, Operations operations) const {
  LeaseId lease = 0;
  lease_footprints_.visit_conflicts(operations, [&](WaiterId id, const Footprint& footprint) {
    lease = waiter == nullptr || id < waiter->id ? footprint.lease : 0;
    return lease == 0;
  });
  return lease;
}

void LockManager::release_lease(LeaseId id) {
  leases_.remove_lease(id);
  const auto begin = lease_queue_.lower_bound({id, false});
  const auto end = lease_queue_.upper_bound({id, true});
  std::for_each(begin, end, [&](const auto& item) { queues_.ready_queue.push_back(item.second); });
  lease_queue_.erase(begin, end);
}

void LockManager::run_timers() {
  const Instant now = environment_.clock.get_time();
  deferrals_.run_timers();
  early_wounds_.back() = std::exchange(early_wounds_.front(), {});
  if (!leases_.is_empty()) {
    leases_.remove_expired_leases(now);
  }
  for (const auto& [lease, id] : std::exchange(lease_queue_, {})) {
    queues_.ready_queue.push_back(id);
  }
  for (auto& [id, state] : states_) {
    if (!state.blocker) {
      continue;
    }
    if (state.deadline && now >= *state.deadline &&
        may_be_older(*state.blocker, state.has_start_time ? state.rank.first : 0)) {
      COVER_BRANCH("T7_wait_reached_limit");
      dequeue_prepare(state);
      resume_waiter(state);
    } else if (is_lock_overdue(*state.blocker)) {
      // A lock can become overdue while requests wait for it.
      revoke_precedence(id);
      dequeue_prepare(state);
    } else {
      wound_holder(state);  // The part that it should end can arrive after several ticks.
    }
  }
}

}  // namespace tandemkv

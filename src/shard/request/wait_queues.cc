#include "shard/request/wait_queues.h"

#include <algorithm>

namespace tandemkv {

Waiter& WaitQueues::add_waiter(ConnectionId connection, const ClientRequest& request,
                               std::string_view encoded_request, std::size_t operation_count) {
  Waiter& waiter = waiters_.try_emplace(waiters_.end(), ++last_id_)->second;
  waiter.id = last_id_;
  waiter.connection = connection;
  waiter.tag = request.tag;
  waiter.request_id = request.id;
  waiter.is_queued_part = request.waits_for_lock;
  if (request.id.sequence != 0) {
    request_ids_.insert(request.id);
  }
  if (request.kind == RequestKind::Prepare) {
    waiter.transaction = request.transactions.front();
    prepares_.emplace(request.transactions.front(), waiter.id);
  }
  waiter.encoded_request = encoded_request;
  waiter.arrival_time = clock_.get_time();
  waiter.reservation =
      budget_.reserve_bytes(get_waiting_pool(operation_count, encoded_request.size()),
                            2 * sizeof(Waiter) + encoded_request.size());
  const std::chrono::milliseconds timeout(std::min(request.timeout_ms, max_leader_wait_ms));
  waiter.deadline = waiter.arrival_time + timeout;
  deadlines_.emplace(waiter.deadline, waiter.id);
  return waiter;
}

void WaitQueues::erase_waiter(WaiterId id) {
  const auto waiter = waiters_.find(id);
  if (const RequestId& request_id = waiter->second.request_id; request_id.sequence != 0) {
    request_ids_.erase(request_ids_.find(request_id));
  }
  if (const std::optional<TransactionId>& transaction = waiter->second.transaction) {
    prepares_.erase({*transaction, id});
  }
  release_lock_waiter(waiter->second);
  if (waiter->second.awaited_lease != 0) {
    lease_footprints_.erase_item(id);
  }
  revoke_precedence(waiter->second);
  waiters_.erase(waiter);
}

void WaitQueues::begin_lock_wait(Waiter& waiter, const ClientRequest& request) {
  waiter.is_waiting_for_lock = true;
  if (request.max_lock_wait_ms != 0) {
    waiter.lock_deadline = waiter.lock_deadline.value_or(
        clock_.get_time() + std::chrono::milliseconds(request.max_lock_wait_ms));
    deadlines_.emplace(*waiter.lock_deadline, waiter.id);
  }
}

WaitQueues::Footprint WaitQueues::make_footprint(Operations operations) {
  std::string footprint = encode_footprint(operations);
  constexpr std::size_t index_entry_bytes = 40;
  Reservation reservation = budget_.reserve_bytes(
      get_waiting_pool(operations.size(), footprint.size()),
      sizeof(Footprint) + footprint.size() + operations.size() * index_entry_bytes);
  return {std::move(footprint), std::move(reservation)};
}

void WaitQueues::grant_precedence(Waiter& waiter, Operations operations) {
  if (footprints_.find_item(waiter.id) == nullptr) {
    footprints_.insert_item(waiter.id, make_footprint(operations));
  }
}

void WaitQueues::add_lease_waiter(Waiter& waiter, LeaseId lease, Operations operations,
                                  bool requests_lease) {
  if (std::exchange(waiter.awaited_lease, lease) == 0) {
    lease_footprints_.insert_item(waiter.id, make_footprint(operations));
  }
  lease_queue.emplace(std::pair(lease, requests_lease), waiter.id);
}

LeaseId WaitQueues::find_awaited_lease(const Waiter* waiter, Operations operations) const {
  const WaiterId earlier_id = find_earlier_waiter(lease_footprints_, waiter, operations);
  return earlier_id != 0 ? waiters_.at(earlier_id).awaited_lease : 0;
}

void WaitQueues::revoke_precedence(const Waiter& waiter) {
  footprints_.erase_item(waiter.id);
  const auto [begin, end] = precedence_queue.equal_range(waiter.id);
  std::for_each(begin, end, [&](const auto& item) { ready_queue.push_back(item.second); });
  precedence_queue.erase(begin, end);
}

WaiterId WaitQueues::find_preceding_waiter(const Waiter* waiter, Operations operations) const {
  return find_earlier_waiter(footprints_, waiter, operations);
}

WaiterId WaitQueues::find_earlier_waiter(
    const FootprintTable<WaiterId, Footprint, ConflictRule::Locks>& footprints,
    const Waiter* waiter, Operations operations) {
  WaiterId preceding_id = 0;
  footprints.visit_conflicts(operations, [&](WaiterId id, const Footprint&) {
    preceding_id = waiter == nullptr || id < waiter->id ? id : 0;
    return preceding_id == 0;
  });
  return preceding_id;
}

bool WaitQueues::enqueue_lock_waiter(Waiter& waiter, std::uint64_t cell_hash) {
  if (waiter.contended_cell_hash) {
    return false;
  }
  waiter.contended_cell_hash = cell_hash;
  Waiter* const predecessor = find_waiter(std::exchange(last_lock_waiters_[cell_hash], waiter.id));
  if (predecessor != nullptr) {
    predecessor->next_lock_waiter = waiter.id;
  }
  return predecessor != nullptr;
}

void WaitQueues::release_lock_waiter(Waiter& waiter) {
  const std::optional<std::uint64_t> cell_hash = std::exchange(waiter.contended_cell_hash, {});
  if (waiter.next_lock_waiter != 0) {
    ready_queue.push_back(std::exchange(waiter.next_lock_waiter, 0));
  } else if (cell_hash) {
    last_lock_waiters_.erase(*cell_hash);
  }
}

bool WaitQueues::has_blocked_part(const TransactionId& transaction) const {
  const auto [begin, end] = lock_queue.equal_range(transaction);
  return std::any_of(begin, end, [&](const auto& item) {
    const auto waiter = waiters_.find(item.second);
    return waiter != waiters_.end() &&
           (waiter->second.is_queued_part || precedence_queue.contains(item.second));
  });
}

void WaitQueues::abort_prepares(const TransactionId& transaction) {
  for (auto item = prepares_.lower_bound({transaction, 0});
       item != prepares_.end() && item->first == transaction; ++item) {
    waiters_.at(item->second).is_aborted = true;
  }
}

void WaitQueues::wake_admission_queue() {
  ready_queue.insert(ready_queue.end(), admission_queue.begin(), admission_queue.end());
  admission_queue.clear();
}

void WaitQueues::wake_commit_queue(LogIndex commit_index) {
  while (!commit_queue.empty() && commit_queue.begin()->first <= commit_index) {
    ready_queue.push_back(commit_queue.begin()->second);
    commit_queue.erase(commit_queue.begin());
  }
}

void WaitQueues::wake_lock_queue(const TransactionId& transaction) {
  const auto [begin, end] = lock_queue.equal_range(transaction);
  for (auto item = begin; item != end; ++item) {
    ready_queue.push_back(item->second);
  }
  lock_queue.erase(begin, end);
}

void WaitQueues::release_lease(LeaseId id) {
  leases.remove_lease(id);
  const auto begin = lease_queue.lower_bound({id, false});
  const auto end = lease_queue.upper_bound({id, true});
  std::for_each(begin, end, [&](const auto& item) { ready_queue.push_back(item.second); });
  lease_queue.erase(begin, end);
}

void WaitQueues::wake_time_queue(const TimeBounds& time) {
  const auto wake_range = [&](auto begin, auto end) {
    std::for_each(begin, end, [&](const auto& item) { ready_queue.push_back(item.second); });
    time_queue.erase(begin, end);
  };
  wake_range(time.is_precise ? time_queue.begin() : time_queue.upper_bound(0),
             time_queue.upper_bound(std::max<std::int64_t>(time.earliest_ms, 0)));
  wake_range(time_queue.upper_bound(std::max<std::int64_t>(time.latest_ms, 0)), time_queue.end());
}

void WaitQueues::wake_confirmation_queue(const ClusterClock& cluster_clock) {
  const std::int64_t latest_ms = cluster_clock.get_bounds().latest_ms;
  while (!confirmation_queue.empty() &&
         cluster_clock.is_time_confirmed(latest_ms, confirmation_queue.begin()->first)) {
    ready_queue.push_back(confirmation_queue.begin()->second);
    confirmation_queue.erase(confirmation_queue.begin());
  }
}

Waiter* WaitQueues::pop_waiter(std::deque<WaiterId>& queue) {
  while (!queue.empty()) {
    const auto waiter = waiters_.find(queue.front());
    queue.pop_front();
    if (waiter != waiters_.end()) {
      return &waiter->second;
    }
  }
  return nullptr;
}

void WaitQueues::expire_waiters(const std::function<void(const Waiter&)>& handle_timeout) {
  if (!leases.is_empty()) {
    leases.remove_expired_leases(clock_.get_time());
  }
  for (const auto& [lease, id] : std::exchange(lease_queue, {})) {
    ready_queue.push_back(id);
  }
  if (waiters_.empty()) {
    deadlines_ = {};
  }
  for (; !deadlines_.empty() && deadlines_.top().first <= clock_.get_time(); deadlines_.pop()) {
    if (const auto waiter = waiters_.find(deadlines_.top().second);
        waiter != waiters_.end() &&
        (waiter->second.is_waiting_for_lock || waiter->second.deadline <= clock_.get_time())) {
      handle_timeout(waiter->second);
      erase_waiter(waiter->first);
    }
  }
  const std::size_t id_count = admission_queue.size() + commit_queue.size() + lock_queue.size() +
                               time_queue.size() + confirmation_queue.size() +
                               precedence_queue.size();
  if (id_count > 2 * waiters_.size()) {
    const auto is_gone = [&](WaiterId id) { return !waiters_.contains(id); };
    const auto is_item_gone = [&](const auto& item) { return is_gone(item.second); };
    std::erase_if(admission_queue, is_gone);
    absl::erase_if(commit_queue, is_item_gone);
    absl::erase_if(time_queue, is_item_gone);
    absl::erase_if(confirmation_queue, is_item_gone);
    absl::erase_if(precedence_queue, is_item_gone);
    std::erase_if(lock_queue, is_item_gone);
  }
}

}  // namespace tandemkv

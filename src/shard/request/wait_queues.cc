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
  waiters_.erase(waiter);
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
  if (waiters_.empty()) {
    deadlines_ = {};
  }
  for (; !deadlines_.empty() && deadlines_.top().first <= clock_.get_time(); deadlines_.pop()) {
    if (const auto waiter = waiters_.find(deadlines_.top().second); waiter != waiters_.end()) {
      handle_timeout(waiter->second);
      erase_waiter(waiter->first);
    }
  }
  const std::size_t id_count =
      admission_queue.size() + commit_queue.size() + time_queue.size() + confirmation_queue.size();
  if (id_count > 2 * waiters_.size()) {
    const auto is_gone = [&](WaiterId id) { return !waiters_.contains(id); };
    const auto is_item_gone = [&](const auto& item) { return is_gone(item.second); };
    std::erase_if(admission_queue, is_gone);
    absl::erase_if(commit_queue, is_item_gone);
    absl::erase_if(time_queue, is_item_gone);
    absl::erase_if(confirmation_queue, is_item_gone);
  }
}

}  // namespace tandemkv

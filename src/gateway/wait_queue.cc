#include "gateway/wait_queue.h"

#include <algorithm>

namespace tandemkv::gateway {

const WaitQueue::Waiter* WaitQueue::find_first_waiter(const Resource& resource) const {
  const auto entry = queues_.find(resource);
  return entry == queues_.end() ? nullptr : entry->second.waiters.begin()->second;
}

WaitQueue::Waiter::Waiter(ProcedureContext& context, ResourceKind kind, const Words& names,
                          Concurrency concurrency)
    : context(context),
      ticket(context.environment.wait_queue.draw_ticket()),
      concurrency_(concurrency) {
  for (const std::string& name : names) {
    const auto entry = context.environment.wait_queue.queues_.try_emplace({kind, name}).first;
    if (entry->second.waiters.emplace(ticket, this).second) {
      queues_.push_back(entry);
    }
    if (!concurrency.is_shared) {
      entry->second.exclusive_tickets.insert(ticket);
    }
  }
}

WaitQueue::Waiter::~Waiter() {
  for (const Queues::iterator& entry : queues_) {
    Queue& queue = entry->second;
    queue.waiters.erase(ticket);
    queue.exclusive_tickets.erase(ticket);
    std::size_t index = 0;
    for (const auto& [next_ticket, waiter] : queue.waiters) {
      const bool may_share = !concurrency_.is_shared && waiter->concurrency_.is_shared;
      if (index++ >= concurrency_.capacity && !may_share) {
        break;
      }
      waiter->context.wake_up();
    }
    if (queue.waiters.empty()) {
      context.environment.wait_queue.queues_.erase(entry);
    }
  }
}

bool WaitQueue::Waiter::has_turn() const {
  const auto has_turn_in = [&](const Queues::iterator& entry) {
    const Queue& queue = entry->second;
    if (concurrency_.is_shared) {
      return queue.exclusive_tickets.empty() || *queue.exclusive_tickets.begin() > ticket;
    }
    const auto count = std::min(concurrency_.capacity, queue.waiters.size());
    return std::next(queue.waiters.begin(), static_cast<std::ptrdiff_t>(count) - 1)->first >=
           ticket;
  };
  return is_released_ || std::ranges::all_of(queues_, has_turn_in);
}

Task<bool> WaitQueue::Waiter::wait_for_turn(Instant deadline) {
  if (has_turn()) {
    co_return true;
  }
  while (!context.is_abandoned && context.get_time() < deadline) {
    if (has_turn()) {
      co_return true;
    }
    co_await context.wait_until(deadline);
  }
  co_return false;
}

Task<> WaitQueue::Waiter::require_turn(Instant deadline) {
  const bool is_granted = co_await wait_for_turn(deadline);
  if (!is_granted && context.is_abandoned) {
    throw RequestFailure{{ErrorCode::Unavailable, "the connection is closing"}};
  }
  if (!is_granted) {
    throw RequestFailure{{ErrorCode::Overloaded,
                          "earlier commands of the gateway used the command's keys, or all script "
                          "processes, for --script-timeout-ms plus --timeout-ms"}};
  }
}

void WaitQueue::Waiter::release_waiters() {
  // More would fail each other with conflicts. Each that times out too releases further ones.
  constexpr std::size_t max_released_count = 16;
  is_released_ = true;
  for (const Queues::iterator& entry : queues_) {
    std::size_t released_count = 0;
    for (const auto& [next_ticket, waiter] : entry->second.waiters) {
      if (released_count < max_released_count && !std::exchange(waiter->is_released_, true)) {
        ++released_count;
        waiter->context.wake_up();
      }
    }
  }
}

}  // namespace tandemkv::gateway

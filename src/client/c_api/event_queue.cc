#include "client/c_api/event_queue.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <utility>

namespace tandemkv {

OwnedEvent::OwnedEvent(TandemkvEventKind event_kind, SessionId session, std::uint64_t data,
                       Reply reply)
    : reply_(std::move(reply)) {
  result_views_.reserve(reply_.results.size());
  for (const OperationResult& result : reply_.results) {
    std::vector<TandemkvField> fields;
    for (const Field& field : result.fields) {
      fields.push_back({view_bytes(field.name),
                        field.is_list ? TandemkvBytes{} : view_bytes(field.value),
                        view_elements(field.elements), field.elements.size()});
    }
    result_views_.push_back(
        {result.value ? view_bytes(*result.value) : TandemkvBytes{}, view_elements(result.elements),
         result.elements.size(),
         fields.empty() ? nullptr : field_views_.emplace_back(std::move(fields)).data(),
         result.fields.size(), result.is_skipped, static_cast<std::uint32_t>(result.items.size())});
    for (const CollectionItem& item : result.items) {
      item_views_.resize(result_views_.size());
      item_views_.back().push_back({view_bytes(item.value), item.score, item.sequence_number});
    }
  }
  static_cast<TandemkvEvent&>(*this) = {.kind = static_cast<std::uint8_t>(event_kind),
                                        .code = static_cast<std::uint8_t>(reply_.status.code),
                                        .used_fast_path = reply_.used_fast_path,
                                        .is_repeat = reply_.is_repeat,
                                        .session_id = session,
                                        .request_number = reply_.request_number,
                                        .user_data = data,
                                        .message = view_bytes(reply_.status.message),
                                        .results = result_views_.data(),
                                        .result_count = result_views_.size(),
                                        .failed_operation_index = reply_.failed_operation_index,
                                        .lost_writes = reply_.lost_writes.data(),
                                        .lost_write_count = reply_.lost_writes.size(),
                                        .interrupted_by = reply_.interrupted_by};
}

const TandemkvBytes* OwnedEvent::view_elements(const std::vector<std::string>& elements) {
  if (elements.empty()) {
    return nullptr;
  }
  std::vector<TandemkvBytes>& views = element_views_.emplace_back(elements.size());
  std::transform(elements.begin(), elements.end(), views.begin(), view_bytes);
  return views.data();
}

EventQueue::EventQueue() : descriptor_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

int EventQueue::activate_descriptor() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_descriptor_active_, true) && !events_.empty()) {
    ::eventfd_write(descriptor_.get_number(), 1);
  }
  return descriptor_.get_number();
}

void EventQueue::add_event(std::unique_ptr<OwnedEvent> event) {
  std::unique_lock lock(mutex_);
  events_.push_back(std::move(event));
  if (is_descriptor_active_ && events_.size() == 1) {
    ::eventfd_write(descriptor_.get_number(), 1);
  }
  for (Waiter* waiter : waiters_) {
    if (waiter->matches_event(*events_.back())) {
      waiter->change.notify_one();
    }
  }
  lock.unlock();
  added_count_.fetch_add(1, std::memory_order_relaxed);
}

// Replies arrive in groups. A thread that slept between two of them would need a wake-up for each.
void EventQueue::poll_for_event(std::unique_lock<std::mutex>& lock) const {
  constexpr std::chrono::microseconds max_poll_duration(10);
  const std::uint64_t count = added_count_.load(std::memory_order_relaxed);
  lock.unlock();
  const auto deadline = std::chrono::steady_clock::now() + max_poll_duration;
  while (added_count_.load(std::memory_order_relaxed) == count &&
         std::chrono::steady_clock::now() < deadline) {
  }
  lock.lock();
}

std::unique_ptr<OwnedEvent> EventQueue::take_event(std::optional<std::uint64_t> user_data,
                                                   std::int64_t timeout_ms) {
  Waiter waiter{user_data};
  std::unique_lock lock(mutex_);
  auto match = events_.end();
  const auto is_ready = [&] {
    match = std::find_if(events_.begin(), events_.end(),
                         [&](const auto& event) { return waiter.matches_event(*event); });
    return match != events_.end() || is_closed_ || timeout_ms == 0;
  };
  if (!user_data && !is_ready()) {
    poll_for_event(lock);
  }
  waiters_.push_back(&waiter);
  wait_until(waiter.change, lock, timeout_ms, is_ready);
  std::erase(waiters_, &waiter);
  if (match == events_.end()) {
    return nullptr;
  }
  std::unique_ptr<OwnedEvent> event = std::move(*match);
  events_.erase(match);
  if (eventfd_t count = 0; is_descriptor_active_ && events_.empty()) {
    ::eventfd_read(descriptor_.get_number(), &count);
  }
  return event;
}

void EventQueue::close_queue() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  for (Waiter* waiter : waiters_) {
    waiter->change.notify_one();
  }
}

}  // namespace tandemkv

#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "runtime/file_descriptor.h"
#include "tandemkv/client.h"
#include "tandemkv/tandemkv.h"

namespace tandemkv {

inline TandemkvBytes view_bytes(const std::string& bytes) { return {bytes.data(), bytes.size()}; }

// A negative timeout_ms is unlimited.
void wait_until(std::condition_variable& change, std::unique_lock<std::mutex>& lock,
                std::int64_t timeout_ms, const auto& is_ready) {
  if (timeout_ms < 0 || timeout_ms > UINT32_MAX) {
    change.wait(lock, is_ready);
  } else {
    change.wait_for(lock, std::chrono::milliseconds(timeout_ms), is_ready);
  }
}

// A TandemkvEvent together with the storage that it points to.
class OwnedEvent : public TandemkvEvent {
 public:
  OwnedEvent(TandemkvEventKind event_kind, SessionId session, std::uint64_t data, Reply reply);
  OwnedEvent(const OwnedEvent&) = delete;
  OwnedEvent& operator=(const OwnedEvent&) = delete;

  [[nodiscard]] const TandemkvItem* get_items(std::size_t result_index) const {
    return result_index < item_views_.size() ? item_views_[result_index].data() : nullptr;
  }

  // Set if taking the event delivers an interruption to this session (L2).
  std::weak_ptr<Session> interrupted_session;

 private:
  const TandemkvBytes* view_elements(const std::vector<std::string>& elements);

  Reply reply_;
  std::vector<TandemkvResult> result_views_;
  // The inner arrays keep their addresses when these grow.
  std::vector<std::vector<TandemkvField>> field_views_;
  std::vector<std::vector<TandemkvBytes>> element_views_;
  std::vector<std::vector<TandemkvItem>> item_views_;  // By result, up to the last with items.
};

// Passes events from a client's I/O thread to its user. Thread-safe.
class EventQueue {
 public:
  EventQueue();

  [[nodiscard]] bool has_descriptor() const { return descriptor_.is_open(); }
  // Returns the descriptor. Only from then on do events cost the system calls that update it.
  int activate_descriptor();
  void add_event(std::unique_ptr<OwnedEvent> event);
  // See tandemkv_take_event. Without user_data, every event matches.
  std::unique_ptr<OwnedEvent> take_event(std::optional<std::uint64_t> user_data,
                                         std::int64_t timeout_ms);
  // Ends all present and future waits.
  void close_queue();

 private:
  // A thread in take_event. Each has its own condition, so that a reply wakes only its caller.
  struct Waiter {
    std::optional<std::uint64_t> user_data;
    std::condition_variable change;

    [[nodiscard]] bool matches_event(const OwnedEvent& event) const {
      return !user_data || *user_data == event.user_data;
    }
  };

  void poll_for_event(std::unique_lock<std::mutex>& lock) const;

  std::atomic<std::uint64_t> added_count_ = 0;
  // An eventfd. If is_descriptor_active_, its counter is 0 exactly while events_ is empty.
  FileDescriptor descriptor_;
  bool is_descriptor_active_ = false;
  std::mutex mutex_;
  std::vector<Waiter*> waiters_;
  std::deque<std::unique_ptr<OwnedEvent>> events_;
  bool is_closed_ = false;
};

}  // namespace tandemkv

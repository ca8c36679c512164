#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "net/file_descriptor.h"
#include "tandemkv/client.h"
#include "tandemkv/tandemkv.h"

namespace tandemkv {

// A TandemkvEvent together with the storage that it points to.
class OwnedEvent : public TandemkvEvent {
 public:
  OwnedEvent(TandemkvEventKind event_kind, SessionId session, std::uint64_t data, Reply reply);
  OwnedEvent(const OwnedEvent&) = delete;
  OwnedEvent& operator=(const OwnedEvent&) = delete;

 private:
  const TandemkvBytes* view_elements(const std::vector<std::string>& elements);

  Reply reply_;
  std::vector<TandemkvResult> result_views_;
  // The inner arrays keep their addresses when these grow.
  std::vector<std::vector<TandemkvField>> field_views_;
  std::vector<std::vector<TandemkvBytes>> element_views_;
};

// Passes events from a client's I/O thread to its user. Thread-safe.
class EventQueue {
 public:
  EventQueue();

  // Negative if the descriptor could not be created.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }
  void add_event(TandemkvEventKind kind, SessionId session, std::uint64_t user_data, Reply reply);
  // See tandemkv_take_event.
  std::unique_ptr<OwnedEvent> take_event(std::int64_t timeout_ms);
  // Ends all present and future waits.
  void close_queue();

 private:
  FileDescriptor descriptor_;  // An eventfd whose counter is 0 exactly while events_ is empty.
  std::mutex mutex_;
  std::condition_variable change_;
  std::deque<std::unique_ptr<OwnedEvent>> events_;
  bool is_closed_ = false;
};

}  // namespace tandemkv

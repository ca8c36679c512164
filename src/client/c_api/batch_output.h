#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <string_view>

#include "client/c_api/batch_format.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

// The encoded events of a batch client, until its binding takes them. Thread-safe.
class BatchOutput {
 public:
  BatchOutput();

  // Negative if it could not be created.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }
  void add_event(const BatchEvent& event);
  // For a session's request: add_reply must follow each expect_reply.
  void expect_reply() { ++expected_reply_count_; }
  void add_reply(const BatchEvent& event);
  // Once the binding is detached, nobody learns that the close has failed a request. So this then
  // gives the submitted requests time to finish.
  void wait_for_discarded_replies();
  // See tandemkv_take_batch.
  std::string_view take_batch(int timeout_ms);
  // Discards all later events, since the binding's runtime may no longer run.
  void detach_binding();

  // Reports become events one at a time, so that the binding needs no queue, and the library knows
  // which ones have not reached their callback.
  void add_report(BatchEvent report);
  // failure is empty, or describes the callback's exception.
  void finish_report(std::string_view failure);
  // Waits while the reports make progress, and prints the remaining ones, and the number of
  // failures that the binding has missed.
  void drain_reports();

 private:
  void append_to_batch(const BatchEvent& event);

  // An eventfd, whose counter is not 0 exactly if is_signaled_.
  FileDescriptor descriptor_;
  std::atomic<bool> has_batch_ = false;  // !batches_.empty(), for a reader without the mutex.
  std::atomic<std::size_t> expected_reply_count_ = 0;  // It falls only under mutex_.
  std::string taken_batch_;                            // Only the binding's thread uses it.
  std::mutex mutex_;                                   // Guards the remaining members.
  std::deque<std::string> batches_;
  std::string spare_batch_;  // Empty. It keeps the capacity of an earlier batch.
  bool is_signaled_ = false;
  bool is_detached_ = false;
  std::deque<BatchEvent> reports_;  // The binding has the first.
  std::size_t discarded_failure_count_ = 0;
  std::condition_variable state_change_;
};

}  // namespace tandemkv

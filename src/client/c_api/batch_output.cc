#include "client/c_api/batch_output.h"

#include <fmt/ranges.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <chrono>
#include <utility>

#include "common/check.h"
#include "common/rate_limited_log.h"

namespace tandemkv {
namespace {

// A batch of this size gets no further event, so that it fits the arrays of every language.
constexpr std::size_t full_batch_bytes = std::size_t{1} << 20;
constexpr std::size_t max_spare_batch_bytes = 4 * full_batch_bytes;
// A callback may wait for the close, or for a lock that the closing thread holds.
constexpr std::chrono::seconds report_timeout(2);
constexpr std::chrono::seconds discarded_reply_timeout(2);
// Replies arrive in groups. A thread that slept between two of them would need a wake-up for each.
constexpr std::chrono::microseconds max_spin_duration(10);

std::string describe_report(const BatchEvent& report) {
  const Reply& reply = report.reply;
  if (report.kind == TANDEMKV_EVENT_LOST_WRITES) {
    return fmt::format("a failover lost causal writes {} of session {}", reply.lost_writes,
                       report.session_id);
  }
  if (report.kind == TANDEMKV_EVENT_RESOLVED) {
    return fmt::format("request {} of session {} {}", reply.request_number, report.session_id,
                       reply.is_ok() ? "was applied" : "failed: " + reply.status.message);
  }
  return reply.status.message;
}

}  // namespace

BatchOutput::BatchOutput() : descriptor_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

void BatchOutput::append_to_batch(const BatchEvent& event) {
  if (is_detached_) {
    return;
  }
  if (batches_.empty() || batches_.back().size() >= full_batch_bytes) {
    batches_.emplace_back().swap(spare_batch_);
    has_batch_.store(true, std::memory_order_relaxed);
  }
  append_event(batches_.back(), event);
  is_detached_ = event.kind == TANDEMKV_EVENT_CLOSED;  // Bindings read nothing after it.
  if (!std::exchange(is_signaled_, true)) {
    ::eventfd_write(get_descriptor(), 1);
  }
}

void BatchOutput::add_event(const BatchEvent& event) {
  const std::lock_guard lock(mutex_);
  append_to_batch(event);
}

void BatchOutput::add_reply(const BatchEvent& event) {
  const std::lock_guard lock(mutex_);
  append_to_batch(event);
  --expected_reply_count_;
  if (is_detached_) {
    discarded_failure_count_ += event.reply.is_ok() ? 0 : 1;
    state_change_.notify_all();
  }
}

void BatchOutput::wait_for_discarded_replies() {
  std::unique_lock lock(mutex_);
  state_change_.wait_for(lock, discarded_reply_timeout,
                         [this] { return !is_detached_ || expected_reply_count_ == 0; });
}

std::string_view BatchOutput::take_batch(int timeout_ms) {
  if (timeout_ms != 0 && !has_batch_.load(std::memory_order_relaxed)) {
    const auto deadline = std::chrono::steady_clock::now() + max_spin_duration;
    while (!has_batch_.load(std::memory_order_relaxed) &&
           std::chrono::steady_clock::now() < deadline) {
    }
  }
  std::unique_lock lock(mutex_);
  while (batches_.empty()) {
    if (eventfd_t count = 0; std::exchange(is_signaled_, false)) {
      ::eventfd_read(get_descriptor(), &count);
    }
    lock.unlock();
    if (pollfd descriptor{get_descriptor(), POLLIN};
        timeout_ms == 0 || ::poll(&descriptor, 1, timeout_ms) <= 0) {
      return {};
    }
    lock.lock();
  }
  taken_batch_.swap(batches_.front());
  if (batches_.front().capacity() <= max_spare_batch_bytes) {
    spare_batch_.swap(batches_.front());
    spare_batch_.clear();
  }
  batches_.pop_front();
  has_batch_.store(!batches_.empty(), std::memory_order_relaxed);
  return taken_batch_;
}

void BatchOutput::detach_binding() {
  const std::lock_guard lock(mutex_);
  is_detached_ = true;
  state_change_.notify_all();
}

void BatchOutput::add_report(BatchEvent report) {
  const std::lock_guard lock(mutex_);
  reports_.push_back(std::move(report));
  if (reports_.size() == 1) {
    append_to_batch(reports_.front());
  }
}

void BatchOutput::finish_report(std::string_view failure) {
  std::unique_lock lock(mutex_);
  if (reports_.empty()) {
    return;  // drain_reports has printed it.
  }
  if (!failure.empty()) {
    print_warning(fmt::format("{}; the callback of this report failed: {}",
                              describe_report(reports_.front()), failure));
  }
  reports_.pop_front();
  if (!reports_.empty()) {
    append_to_batch(reports_.front());
  }
  state_change_.notify_all();
}

void BatchOutput::drain_reports() {
  std::unique_lock lock(mutex_);
  while (!reports_.empty() && !is_detached_ &&
         state_change_.wait_for(lock, report_timeout) == std::cv_status::no_timeout) {
  }
  for (const BatchEvent& report : std::exchange(reports_, {})) {
    print_warning(describe_report(report));
  }
  if (discarded_failure_count_ > 0) {
    print_warning(fmt::format("{} submitted requests failed or got no answer during the exit",
                              discarded_failure_count_));
  }
}

}  // namespace tandemkv

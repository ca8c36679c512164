#include "runtime/background_gate.h"

#include <linux/futex.h>
#include <poll.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <utility>

#include "runtime/thread_scheduling.h"

namespace tandemkv {
namespace {

using std::chrono::steady_clock;

// The kernel does not always let the woken loop preempt a thread, so the thread looks for events.
constexpr auto event_check_interval = std::chrono::microseconds(25);
// A thread that requests wait for does not always preempt the loop when it wakes.
constexpr auto scheduling_interval = std::chrono::microseconds(200);

// Returns false after the timeout. std::atomic::wait has none, and spins before it blocks.
bool wait_on_futex(std::atomic<std::uint32_t>& word, std::uint32_t expected,
                   std::chrono::nanoseconds timeout) {
  const timespec limit{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
  return ::syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, expected, &limit) == 0 ||
         errno != ETIMEDOUT;
}

void wake_futex(std::atomic<std::uint32_t>& word, int woken_count) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, woken_count);
}

}  // namespace

void BackgroundGate::attach_thread() {
  set_thread_priority(ThreadPriority::Background);
  thread_yield_state = {this, 0};
  has_threads_ = true;
}

void BackgroundGate::yield_between_awaited_jobs() {
  has_threads_ = true;
  wait_for_opening(awaited_queue_);
}

void BackgroundGate::wait_for_opening(Queue& queue) {
  while (::sched_getcpu() == loop_core_) {
    const std::uint32_t opening_count = queue.opening_count;
    const std::uint64_t iteration = iteration_count_;
    if (iteration == stalled_iteration_ || is_open()) {
      return;
    }
    ++queue.parked_count;
    end_slice();
    if (!wait_on_futex(queue.opening_count, opening_count, stall_timeout_)) {
      stalled_iteration_ = iteration;
    }
    --queue.parked_count;
    if (::sched_getcpu() != loop_core_) {
      end_slice();  // The kernel has found an idle core.
    }
  }
}

bool BackgroundGate::is_open() const {
  static constinit thread_local TimePoint event_check_time;
  const TimePoint now = steady_clock::now();
  if (now >= closing_time_.load()) {
    return false;
  }
  if (is_granting_ != 0 || abs(now - event_check_time) < event_check_interval) {
    return true;
  }
  event_check_time = now;
  pollfd events{.fd = epoll_descriptor_, .events = POLLIN};
  return ::poll(&events, 1, 0) == 0;
}

void BackgroundGate::end_slice() {
  if (is_granting_.exchange(0) != 0) {
    wake_futex(is_granting_, 1);
  }
}

void BackgroundGate::Queue::wake_threads(int woken_count) {
  ++opening_count;
  if (parked_count > 0) {
    wake_futex(opening_count, woken_count);
  }
}

SliceBudget::Time BackgroundGate::close_gate() {
  closing_time_.store(TimePoint(), std::memory_order_relaxed);
  loop_core_.store(::sched_getcpu(), std::memory_order_relaxed);
  scheduling_time_ = steady_clock::now();
  return scheduling_time_ - std::exchange(accounted_time_, scheduling_time_);
}

void BackgroundGate::begin_wait(Duration timeout) {
  if (has_threads_) {
    closing_time_ = steady_clock::now() + timeout;
    awaited_queue_.wake_threads(INT_MAX);
    background_queue_.wake_threads(INT_MAX);
  }
}

void BackgroundGate::end_wait() {
  if (has_threads_) {
    const SliceBudget::Time open_time = close_gate();
    awaited_queue_.budget.record_open_time(open_time);
    background_queue_.budget.record_open_time(open_time);
  }
}

void BackgroundGate::grant_slice(Queue& queue, SliceBudget::Time busy_time) {
  const auto slice =
      duration_cast<std::chrono::nanoseconds>(queue.budget.record_busy_time(busy_time));
  if (slice.count() > 0 && queue.parked_count > 0) {
    is_granting_ = 1;
    closing_time_ = accounted_time_ + slice;
    queue.wake_threads(1);
    wait_on_futex(is_granting_, 1, slice);
    is_granting_ = 0;
    queue.budget.record_open_time(close_gate());
  }
}

void BackgroundGate::grant_due_slice() {
  if (!has_threads_) {
    return;
  }
  iteration_count_.store(iteration_count_ + 1, std::memory_order_relaxed);
  loop_core_.store(::sched_getcpu(), std::memory_order_relaxed);
  const TimePoint now = steady_clock::now();
  const SliceBudget::Time busy_time = now - std::exchange(accounted_time_, now);
  grant_slice(awaited_queue_, busy_time);
  grant_slice(background_queue_, busy_time);
  if (abs(accounted_time_ - scheduling_time_) >= scheduling_interval) {
    scheduling_time_ = accounted_time_;
    end_expired_time_slice();
  }
}

}  // namespace tandemkv

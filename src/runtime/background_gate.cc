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

constinit thread_local std::chrono::nanoseconds thread_parked_time{};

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

std::chrono::nanoseconds BackgroundGate::get_parked_time() { return thread_parked_time; }

void BackgroundGate::yield_core() {
  while (::sched_getcpu() == loop_core_) {
    const std::uint32_t opening_count = opening_count_;
    const std::uint64_t iteration = iteration_count_;
    const LockWaiters* const waiters = thread_yield_state.lock_waiters;
    if (iteration == stalled_iteration_ || (waiters != nullptr && waiters->has_any()) ||
        is_open()) {
      return;
    }
    ++parked_count_;
    const TimePoint park_time = steady_clock::now();
    end_slice();
    if (!wait_on_futex(opening_count_, opening_count, stall_timeout_)) {
      stalled_iteration_ = iteration;
    }
    thread_parked_time += steady_clock::now() - park_time;
    --parked_count_;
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

void BackgroundGate::open_gate(TimePoint end_time, int woken_count) {
  closing_time_ = end_time;
  ++opening_count_;
  if (has_parked_threads()) {
    wake_futex(opening_count_, woken_count);
  }
}

void BackgroundGate::close_gate() {
  closing_time_.store(TimePoint(), std::memory_order_relaxed);
  loop_core_.store(::sched_getcpu(), std::memory_order_relaxed);
  scheduling_time_ = steady_clock::now();
  budget_.record_open_time(scheduling_time_ - std::exchange(accounted_time_, scheduling_time_));
}

void BackgroundGate::begin_wait(Duration timeout) {
  if (has_threads_) {
    open_gate(steady_clock::now() + timeout, INT_MAX);
  }
}

void BackgroundGate::end_wait() {
  if (has_threads_) {
    close_gate();
  }
}

void BackgroundGate::grant_due_slice() {
  if (!has_threads_) {
    return;
  }
  iteration_count_.store(iteration_count_ + 1, std::memory_order_relaxed);
  loop_core_.store(::sched_getcpu(), std::memory_order_relaxed);
  const TimePoint now = steady_clock::now();
  const auto slice = duration_cast<std::chrono::nanoseconds>(
      budget_.record_busy_time(now - std::exchange(accounted_time_, now)));
  if (slice.count() > 0 && has_parked_threads()) {
    is_granting_ = 1;
    open_gate(now + slice, 1);
    wait_on_futex(is_granting_, 1, slice);
    is_granting_ = 0;
    close_gate();
  } else if (abs(now - scheduling_time_) >= scheduling_interval) {
    scheduling_time_ = now;
    end_expired_time_slice();
  }
}

}  // namespace tandemkv

#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "common/types.h"
#include "common/yield_point.h"
#include "runtime/slice_budget.h"

namespace tandemkv {

// Shares the core of an event loop with background threads (journal/storage/shared-core.md). A
// thread that runs on that core parks at its next yield point unless the gate is open: while the
// loop waits and has no event, and during a slice that the loop has granted. On any other core it
// never parks. The loop waits for no thread beyond a slice, so a hung disk cannot block it.
class BackgroundGate final : public YieldHandler {
 public:
  // epoll_descriptor is readable while the loop has an event. A loop that completes no iteration
  // within stall_timeout may be waiting for a parked thread, which then ignores the gate until it
  // does.
  explicit BackgroundGate(int epoll_descriptor,
                          Duration stall_timeout = std::chrono::milliseconds(20))
      : epoll_descriptor_(epoll_descriptor), stall_timeout_(stall_timeout) {}

  // Lowers the priority of the calling thread, and activates its yield points. The thread must end
  // before the gate is destroyed.
  void attach_thread();
  void yield_core() override;
  // Of the calling thread, since its start.
  static std::chrono::nanoseconds get_parked_time();

  // The functions below are for the loop's thread. These two enclose each blocking wait.
  void begin_wait(Duration timeout);
  void end_wait();
  // Call after each iteration. Blocks for a slice if one is due and a thread is parked.
  void grant_due_slice();
  // See SliceBudget.
  void set_backlog_ratio(double backlog_ratio) { budget_.set_backlog_ratio(backlog_ratio); }
  [[nodiscard]] bool has_parked_threads() const { return parked_count_ > 0; }

 private:
  using TimePoint = std::chrono::steady_clock::time_point;

  void open_gate(TimePoint end_time, int woken_count);
  void close_gate();
  [[nodiscard]] bool is_open() const;
  void end_slice();

  const int epoll_descriptor_;
  const Duration stall_timeout_;
  // Of the loop's thread.
  SliceBudget budget_;
  TimePoint accounted_time_;   // budget_ has recorded the time before it.
  TimePoint scheduling_time_;  // When the kernel last chose a thread for the core.

  std::atomic<bool> has_threads_ = false;
  std::atomic<int> loop_core_ = -1;
  std::atomic<std::uint64_t> iteration_count_ = 0;
  std::atomic<std::uint64_t> stalled_iteration_ = UINT64_MAX;
  std::atomic<TimePoint> closing_time_;
  std::atomic<int> parked_count_ = 0;
  std::atomic<std::uint32_t> opening_count_ = 0;  // The futex of parked threads.
  std::atomic<std::uint32_t> is_granting_ = 0;    // The futex of the loop.
};

}  // namespace tandemkv

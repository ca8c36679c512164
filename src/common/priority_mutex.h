#pragma once

#include <atomic>
#include <mutex>
#include <utility>

#include "common/yield_point.h"

namespace tandemkv {

// A mutex that a background thread may hold at its yield points. While another kind of thread waits
// for it, the holder does not yield. A thread must unlock nested ones in reverse order.
class PriorityMutex {
 public:
  void lock() {
    const int waiter_count = thread_yield_state.handler == nullptr ? 1 : 0;
    foreground_waiters_.count += waiter_count;
    mutex_.lock();
    foreground_waiters_.count -= waiter_count;
    foreground_waiters_.outer =
        std::exchange(thread_yield_state.lock_waiters, &foreground_waiters_);
  }
  void unlock() {
    thread_yield_state.lock_waiters = foreground_waiters_.outer;
    mutex_.unlock();
  }

 private:
  std::mutex mutex_;
  LockWaiters foreground_waiters_;
};

}  // namespace tandemkv

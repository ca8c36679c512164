#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

namespace tandemkv {

// Decides whether a background thread leaves its core to the event loop (BackgroundGate).
class YieldHandler {
 public:
  virtual ~YieldHandler() = default;
  // May block.
  virtual void yield_core() = 0;
};

// The threads other than background threads that wait for a PriorityMutex.
struct LockWaiters {
  std::atomic<int> count = 0;
  const LockWaiters* outer = nullptr;  // Of the mutex that the holder has locked before this one.

  [[nodiscard]] bool has_any() const { return count > 0 || (outer != nullptr && outer->has_any()); }
};

struct YieldState {
  YieldHandler* handler = nullptr;  // Null except in background threads.
  std::int64_t remaining_units = INT64_MAX;
  const LockWaiters* lock_waiters = nullptr;  // Of the mutex that the thread has locked last.
};
inline constinit thread_local YieldState thread_yield_state;

// A unit is one visited entry or this many processed bytes, about 50 ns.
inline constexpr std::size_t bytes_per_yield_unit = 256;
inline constexpr std::int64_t units_per_yield_check = 128;

// Every loop of background work calls this, since the kernel would let the thread keep the event
// loop's core until its next tick, up to 10 ms later. It has no effect in other threads.
// Precondition: the caller holds no lock that the event loop, the WAL or a load takes, other than a
// PriorityMutex.
inline void yield_if_due(std::size_t unit_count = 1) {
  YieldState& state = thread_yield_state;
  state.remaining_units -= static_cast<std::int64_t>(unit_count);
  if (state.remaining_units < 0) [[unlikely]] {
    state.remaining_units = units_per_yield_check;
    state.handler->yield_core();
  }
}

inline void yield_for_bytes(std::size_t byte_count) {
  yield_if_due(byte_count / bytes_per_yield_unit + 1);
}

// Before a step of unknown duration, such as a system call.
inline void yield_before_long_step() { yield_if_due(units_per_yield_check + 1); }

}  // namespace tandemkv

#pragma once

#include <cstdint>

namespace tandemkv {

enum class ThreadPriority : std::uint8_t {
  Foreground,  // Requests wait for the thread, which runs briefly between blocking calls.
  EventLoop,
  Background,  // No request waits for it.
};

// A background thread gets a tenth of a core that another busy program also uses; at 19 it would
// get 1.5%, and checkpoints would fall behind without bound.
inline constexpr int background_nice_value = 10;

// From Linux 6.12 on, a thread that wakes preempts one with a longer time slice. Otherwise it waits
// for up to 3 ms, whatever the nice values. Background threads have the default slice.
inline constexpr std::uint64_t foreground_slice_ns = 100'000;
inline constexpr std::uint64_t event_loop_slice_ns = 500'000;

// sched_attr of the kernel, which glibc declares only from version 2.41 on.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice_value = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;  // 0 before Linux 6.12.
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};
SchedulingAttributes read_thread_scheduling();

// Lets a waiting thread have the core if the caller has used up its time slice, which the kernel
// otherwise notices only at its next tick (Linux 6.6 or later). Unlike sched_yield, it gives up no
// share of the core.
void end_expired_time_slice();

// For the calling thread. A failure costs only latency.
void set_thread_priority(ThreadPriority priority);

}  // namespace tandemkv

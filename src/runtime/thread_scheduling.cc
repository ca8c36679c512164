#include "runtime/thread_scheduling.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/system_clocks.h"

namespace tandemkv {

SchedulingAttributes read_thread_scheduling() {
  SchedulingAttributes attributes;
  syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0);
  return attributes;
}

// Reading this clock updates the scheduler's account of the thread.
void end_expired_time_slice() { read_system_clock(CLOCK_THREAD_CPUTIME_ID); }

void set_thread_priority(ThreadPriority priority) {
  SchedulingAttributes attributes = read_thread_scheduling();
  switch (priority) {
    case ThreadPriority::Foreground:
      attributes.slice_ns = foreground_slice_ns;
      break;
    case ThreadPriority::EventLoop:
      attributes.slice_ns = event_loop_slice_ns;
      break;
    case ThreadPriority::Background:
      attributes.slice_ns = 0;  // The default, instead of the slice of the thread's creator.
      attributes.nice_value = std::max(attributes.nice_value, background_nice_value);
      break;
  }
  if (attributes.policy == SCHED_OTHER || attributes.policy == SCHED_BATCH) {
    syscall(SYS_sched_setattr, 0, &attributes, 0);
  }
}

}  // namespace tandemkv

#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "tandemkv/status.h"

namespace tandemkv {

struct ThreadTimes {
  std::chrono::nanoseconds run_time{};
  std::chrono::nanoseconds wait_time{};  // For a core.
};

// Since the start of a thread of this process. Both are zero if the kernel does not report them.
ThreadTimes read_thread_times(pid_t thread_id);
// The core on which a thread of this process has last run.
std::optional<unsigned> read_thread_core(pid_t thread_id);
// In ascending order. A thread_id of 0 is the calling thread.
std::vector<unsigned> list_allowed_cores(pid_t thread_id = 0);
// Returns false if none of cores is available, or the thread has ended.
bool set_thread_cores(pid_t thread_id, std::span<const unsigned> cores);
// Sets the cores that move_to_background_cores uses.
void set_background_cores(std::span<const unsigned> cores);
// For a new thread, which inherits the core of a pinned creator. Changes nothing if no background
// core is available. A default attribute of threads would make their creation fail in that case.
// Precondition: thread has not ended.
void move_to_background_cores(std::thread& thread);
// Restricts the calling thread to core.
Status pin_thread(unsigned core);

}  // namespace tandemkv

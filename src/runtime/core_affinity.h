#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

#include "tandemkv/status.h"

namespace tandemkv {

// Those of the calling thread, in ascending order.
std::vector<unsigned> list_allowed_cores();
// Returns false if none of cores is available, or the thread has ended.
bool set_thread_cores(pid_t thread_id, std::span<const unsigned> cores);
// For the threads that start later, which would otherwise inherit the cores of their creator.
void set_default_thread_cores(std::span<const unsigned> cores);
// Restricts the calling thread to core. Threads that start later get the cores that the calling
// thread had before, instead of inheriting this one.
Status pin_thread(unsigned core);

}  // namespace tandemkv

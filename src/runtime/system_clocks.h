#pragma once

#include <chrono>
#include <ctime>

#include "common/types.h"

namespace tandemkv {

inline Duration read_system_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

// The time since the boot, suspensions included.
inline Duration read_uptime() { return read_system_clock(CLOCK_BOOTTIME); }

}  // namespace tandemkv

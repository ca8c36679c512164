#pragma once

#include <sys/timex.h>

namespace tandemkv {

// X1. NTP clients tell the kernel the maximum error of the wall clock, which is 16 s after a boot
// or a step. The flag STA_UNSYNC is no measure, since chrony clears it only with rtcsync.
inline bool is_clock_synchronized() {
  // The kernel adds 500 us per second, which is 1 s in the longest usual interval between polls.
  constexpr long max_error_us = 2'000'000;
  timex parameters{.maxerror = max_error_us + 1};
  ::adjtimex(&parameters);
  return parameters.maxerror <= max_error_us;
}

}  // namespace tandemkv

#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdint>

#include "common/check.h"

namespace tandemkv {

// Returns a seed for a deterministic component from the kernel's entropy. Ids of boots, disks,
// clusters and clients derive from it, so it must not come from std::random_device: that uses the
// CPU's RDSEED, which on some AMD processors often returns 0 (journal/testing/safety-review.md).
inline std::uint64_t make_random_seed() {
  std::uint64_t seed = 0;
  const int result = ::getentropy(&seed, sizeof seed);
  CHECK_INVARIANT(result == 0, "getentropy failed with errno={}", errno);
  return seed;
}

}  // namespace tandemkv

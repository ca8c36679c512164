#pragma once

#include <cstdint>
#include <random>

namespace tandemkv {

// Returns a seed for a deterministic component from the system's entropy.
inline std::uint64_t make_random_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace tandemkv

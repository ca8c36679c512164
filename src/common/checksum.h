#pragma once

#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace tandemkv {

// XXH3-64 with the widest vector instructions of the CPU. For a key, hash_bytes is faster.
std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0);

// The multiplier is odd, so a change of seed or of any one value changes the result.
inline std::uint64_t extend_seed(std::uint64_t seed, std::initializer_list<std::uint64_t> values) {
  constexpr std::uint64_t multiplier = 0x9E37'79B9'7F4A'7C15;
  for (const std::uint64_t value : values) {
    seed = seed * multiplier + value;
  }
  return seed;
}

}  // namespace tandemkv

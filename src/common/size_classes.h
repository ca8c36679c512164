#pragma once

// Allocators round a size up to a class: a multiple of 16 bytes, with four classes per doubling.

#include <algorithm>
#include <bit>
#include <cstddef>

namespace tandemkv {

struct SizeClass {
  std::size_t index = 0;
  std::size_t byte_count = 0;
};

constexpr SizeClass get_size_class(std::size_t size) {
  const std::size_t last_offset = std::max<std::size_t>(size, 1) - 1;
  const auto step_bits = static_cast<std::size_t>(std::bit_width(last_offset | 64)) - 3;
  const std::size_t step_count = last_offset >> step_bits;
  return {4 * (step_bits - 4) + step_count, (step_count + 1) << step_bits};
}

}  // namespace tandemkv

#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace tandemkv {

// Guesses the index of a cell from the fingerprint of its name, which is never 0. Byte 0 is the
// fingerprint of the first cell. In a small list those of the other cells follow, and then zeros.
// In a large list those of five recently found cells follow, and then their indexes, which may be
// stale.
class CellHints {
 public:
  static constexpr std::size_t small_cell_count = 16;
  static constexpr std::size_t no_index = SIZE_MAX;

  [[nodiscard]] std::uint8_t get_first_fingerprint() const { return bytes_[0]; }

  // These two are for a small list.
  [[nodiscard]] std::size_t find_fingerprint(std::uint8_t fingerprint) const {
    using Vector [[gnu::vector_size(small_cell_count)]] = std::uint8_t;
    const auto [low, high] =
        std::bit_cast<std::array<std::uint64_t, 2>>(std::bit_cast<Vector>(bytes_) == fingerprint);
    const int bit_index = low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(high);
    return (low | high) != 0 ? static_cast<std::size_t>(bit_index) / 8 : no_index;
  }
  void set_fingerprint(std::size_t index, std::uint8_t fingerprint) { bytes_[index] = fingerprint; }

  // These two are for a large list.
  [[nodiscard]] std::size_t find_recent_index(std::uint8_t fingerprint) const {
    const std::size_t slot = find_recent_slot(fingerprint);
    if (slot == recent_count) {
      return no_index;
    }
    std::uint16_t index = 0;
    std::memcpy(&index, &bytes_[index_offset + slot * sizeof index], sizeof index);
    return index;
  }
  void add_recent_index(std::uint8_t fingerprint, std::uint16_t index) {
    const std::size_t moved_count = std::min(find_recent_slot(fingerprint), recent_count - 1);
    std::memmove(&bytes_[2], &bytes_[1], moved_count);
    std::memmove(&bytes_[index_offset + sizeof index], &bytes_[index_offset],
                 moved_count * sizeof index);
    bytes_[1] = fingerprint;
    std::memcpy(&bytes_[index_offset], &index, sizeof index);
  }

 private:
  static constexpr std::size_t recent_count = 5;
  static constexpr std::size_t index_offset = 1 + recent_count;

  [[nodiscard]] std::size_t find_recent_slot(std::uint8_t fingerprint) const {
    return static_cast<std::size_t>(std::find(&bytes_[1], &bytes_[index_offset], fingerprint) -
                                    &bytes_[1]);
  }

  std::array<std::uint8_t, small_cell_count> bytes_{};
};

}  // namespace tandemkv

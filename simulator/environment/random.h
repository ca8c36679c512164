#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <random>
#include <utility>
#include <vector>

#include "common/types.h"

namespace tandemkv::simulator {

// The only source of randomness of a simulation. It avoids the standard distributions, whose
// output differs between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  std::size_t draw_index(std::size_t count) { return engine_() % count; }
  // The bounds of a range are inclusive.
  std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_index(maximum - minimum + 1));
  }
  bool draw_boolean(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }

  // Approximately log-uniform, so that every order of magnitude occurs. Precondition: minimum > 0.
  Duration draw_duration(Duration minimum, Duration maximum) {
    const auto doubling_count = std::bit_width(static_cast<std::uint64_t>(maximum / minimum));
    const Duration lower_bound = minimum * (std::int64_t{1} << draw_index(doubling_count));
    return Duration(draw_integer(lower_bound.count(), std::min(lower_bound * 2, maximum).count()));
  }

  template <typename Item>
  Item draw_item(std::initializer_list<Item> items) {
    return items.begin()[draw_index(items.size())];
  }
  template <typename Item>
  Item draw_item(const std::vector<Item>& items) {
    return items[draw_index(items.size())];
  }
  template <typename Item>
  void shuffle_items(std::vector<Item>& items) {
    for (std::size_t count = items.size(); count > 1; --count) {
      std::swap(items[count - 1], items[draw_index(count)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tandemkv::simulator

#pragma once

#include <cstdint>
#include <random>

#include "common/types.h"

namespace tandemkv {

class RandomSource {
 public:
  explicit RandomSource(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  // Returns a duration from base to twice base.
  Duration add_jitter(Duration base) {
    return base + Duration(engine_() % static_cast<std::uint64_t>(base.count() + 1));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tandemkv

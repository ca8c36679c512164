#pragma once

#include <cstdint>

namespace tandemkv {

// X11: a leader's cuts repeat a correction for this long, since an archive may skip cuts.
inline constexpr std::int64_t correction_repetition_ms = 60'000;

// Y4: a node's clock was behind. A time that it noted from first_ms on may really be up to end_ms.
struct TimeCorrection {
  std::int64_t first_ms = 0;
  std::int64_t end_ms = 0;

  [[nodiscard]] bool has_time(std::int64_t time_ms) const {
    return first_ms <= time_ms && time_ms < end_ms;
  }
  static void visit_fields(auto& self, auto& visit) { visit(self.first_ms, self.end_ms); }
};

}  // namespace tandemkv

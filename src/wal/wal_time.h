#pragma once

#include <cstdint>
#include <vector>

#include "common/time_correction.h"

namespace tandemkv {

// The last record of each WAL batch: the node's Unix time when it began to write the batch.
struct WalTime {
  static constexpr std::uint8_t type = 16;  // Beside those of WalRecordType.
  std::int64_t time_ms = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.time_ms); }
};

// Y4: all corrections of the node's times. The first batch after a change has them.
struct WalTimeCorrections {
  static constexpr std::uint8_t type = 17;
  std::vector<TimeCorrection> items;

  static void visit_fields(auto& self, auto& visit) { visit(self.items); }
};

}  // namespace tandemkv

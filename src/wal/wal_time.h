#pragma once

#include <cstdint>

namespace tandemkv {

// The last record of each WAL batch: the node's Unix time when it began to write the batch.
struct WalTime {
  static constexpr std::uint8_t type = 16;  // Beside those of WalRecordType.
  std::int64_t time_ms = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.time_ms); }
};

}  // namespace tandemkv

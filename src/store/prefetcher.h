#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "store/record_table.h"

namespace tandemkv {

// Prefetches the start of a cell's name and value.
inline void prefetch_cell(const Cell& cell) {
  constexpr std::size_t max_bytes = 256;
  prefetch_bytes(cell.get_name().data(),
                 std::min(cell.get_name().size() + cell.get_value().size(), max_bytes));
}

// Brings a batch of cells into the CPU cache. A lookup is a chain of four dependent misses; walking
// all chains one step at a time overlaps them (journal/memory-latency.md). It changes no state.
class Prefetcher {
 public:
  static constexpr std::size_t capacity = 48;

  // Ignored if the batch is full. The table must not change before prefetch_targets.
  void add_target(const RecordTable& table, std::string_view key, std::string_view cell_name);
  [[nodiscard]] bool is_full() const { return target_count_ == capacity; }
  // Empties the batch.
  void prefetch_targets();

 private:
  struct Target {
    const RecordTable* table;
    std::uint64_t hash;
    NamePrefix name_prefix;
    const Record* record;
    // The cells that remain to be searched.
    const Cell* first_cell;
    std::size_t cell_count;
  };

  // Returns true if the target needs another step.
  static bool narrow_cells(Target& target);

  std::array<Target, capacity> targets_{};
  std::size_t target_count_ = 0;
};

}  // namespace tandemkv

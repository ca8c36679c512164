#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "common/prefetch_list.h"
#include "store/record_table.h"

namespace tandemkv {

// The CPU's own prefetcher follows a longer copy.
inline constexpr std::size_t max_prefetched_value_bytes = 2048;

inline void prefetch_value(const Cell& cell, PrefetchList& list) {
  const std::string_view block = cell.get_block();
  list.add_bytes(block.data(), std::min(block.size(), max_prefetched_value_bytes));
}

// Brings a batch of cells into the CPU cache. A lookup is a chain of four dependent misses; walking
// all chains one step at a time overlaps them (journal/storage/memory-latency.md). It changes no
// state.
class Prefetcher {
 public:
  static constexpr std::size_t capacity = 128;

  // Ignored if the batch is full. The table must not change before prefetch_targets.
  void add_target(const RecordTable& table, std::string_view key, const NamePrefix& name_prefix);
  void add_target(const RecordTable& table, std::string_view key, std::string_view cell_name) {
    add_target(table, key, NamePrefix(cell_name));
  }
  [[nodiscard]] std::size_t get_target_count() const { return target_count_; }
  [[nodiscard]] bool is_full() const { return target_count_ == capacity; }
  // What it holds is prefetched with the first step.
  PrefetchList& get_list() { return list_; }
  // Empties the batch.
  void prefetch_targets();
  // The probable record of a target of the last batch, or null.
  [[nodiscard]] const Record* get_record(std::size_t target_index) const {
    return targets_[target_index].record;
  }

 private:
  struct Target {
    const RecordTable* table;
    std::uint64_t hash;
    NamePrefix name_prefix;
    const Record* record;
    const Cell* guessed_cell;     // Until it has been tested.
    std::span<const Cell> cells;  // Those that remain to be searched.
  };

  void add_cells(std::span<const Cell> cells);
  // Returns true if the target needs another step.
  bool narrow_cells(Target& target);

  std::size_t target_count_ = 0;
  PrefetchList list_;
  std::array<Target, capacity> targets_{};
};

}  // namespace tandemkv

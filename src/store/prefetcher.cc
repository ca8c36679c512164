#include "store/prefetcher.h"

#include <utility>

#include "common/keys.h"

namespace tandemkv {
namespace {

// Such a range of cells is bisected instead of fetched whole.
bool is_long(std::span<const Cell> cells) { return cells.size() > CellList::small_cell_count; }

}  // namespace

void Prefetcher::add_target(const RecordTable& table, std::string_view key,
                            const NamePrefix& name_prefix) {
  if (!is_full()) {
    const std::uint64_t hash = hash_bytes(key);
    list_.add_bytes(table.get_first_slot(hash), RecordTable::usual_probe_bytes);
    targets_[target_count_++] = {&table, hash, name_prefix};
  }
}

inline void Prefetcher::add_cells(std::span<const Cell> cells) {
  if (is_long(cells)) {
    list_.add_object(cells[cells.size() / 2]);
  } else {
    list_.add_bytes(cells.data(), cells.size_bytes());
  }
}

inline bool Prefetcher::narrow_cells(Target& target) {
  const std::span<const Cell> cells = target.cells;
  const NamePrefix& prefix = target.name_prefix;
  if (const Cell* const cell = std::exchange(target.guessed_cell, nullptr)) {
    if (cell->get_prefix() == prefix) [[likely]] {
      prefetch_value(*cell, list_);
      return false;
    }
  } else if (is_long(cells)) {
    const std::size_t half = cells.size() / 2;
    target.cells =
        cells[half].get_prefix() < prefix ? cells.subspan(half + 1) : cells.first(half + 1);
  } else {
    if (const std::size_t index = find_prefix(cells, prefix);
        index < cells.size() && cells[index].get_prefix() == prefix) {
      prefetch_value(cells[index], list_);
    }
    return false;
  }
  add_cells(target.cells);
  return true;
}

void Prefetcher::prefetch_targets() {
  const std::span targets(targets_.data(), std::exchange(target_count_, 0));
  list_.prefetch_ranges();
  for (Target& target : targets) {
    target.record = target.table->guess_record(target.hash);
    if (target.record != nullptr) {
      list_.add_object(*target.record);
    }
  }
  list_.prefetch_ranges();
  std::array<Target*, capacity> unfinished;
  std::size_t unfinished_count = 0;
  for (Target& target : targets) {
    if (target.record == nullptr) {
      continue;
    }
    unfinished[unfinished_count++] = &target;
    target.cells = target.record->cells.get_first_chunk();
    target.guessed_cell = target.record->cells.guess_cell(target.name_prefix);
    if (target.guessed_cell != nullptr) {
      list_.add_object(*target.guessed_cell);
    } else {
      add_cells(target.cells);
    }
  }
  for (list_.prefetch_ranges(); unfinished_count > 0; list_.prefetch_ranges()) {
    for (Target* const target : std::span(unfinished).first(std::exchange(unfinished_count, 0))) {
      if (narrow_cells(*target)) {
        unfinished[unfinished_count++] = target;
      }
    }
  }
}

}  // namespace tandemkv

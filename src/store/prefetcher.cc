#include "store/prefetcher.h"

#include <span>
#include <utility>

#include "common/keys.h"

namespace tandemkv {
namespace {

// A longer range of cells is bisected instead of fetched whole.
constexpr std::size_t max_fetched_cells = CellList::small_cell_count;

void prefetch_cells(const Cell* first_cell, std::size_t cell_count) {
  if (cell_count > max_fetched_cells) {
    prefetch_line(first_cell + cell_count / 2);
  } else if (cell_count > 0) {
    prefetch_bytes(first_cell, cell_count * sizeof(Cell));
  }
}

}  // namespace

void Prefetcher::add_target(const RecordTable& table, std::string_view key,
                            std::string_view cell_name) {
  if (!is_full()) {
    const std::uint64_t hash = hash_bytes(key);
    table.prefetch_slot(hash);
    targets_[target_count_++] = {&table, hash, NamePrefix(cell_name)};
  }
}

bool Prefetcher::narrow_cells(Target& target) {
  if (target.cell_count > max_fetched_cells) {
    const std::size_t half = target.cell_count / 2;
    const bool is_after = target.first_cell[half].get_prefix() < target.name_prefix;
    target.first_cell += is_after ? half + 1 : 0;
    target.cell_count = is_after ? target.cell_count - half - 1 : half + 1;
    prefetch_cells(target.first_cell, target.cell_count);
    return true;
  }
  for (const Cell& cell : std::span(target.first_cell, std::exchange(target.cell_count, 0))) {
    if (cell.get_prefix() == target.name_prefix) {
      prefetch_cell(cell);
    }
  }
  return false;
}

void Prefetcher::prefetch_targets() {
  const auto guess_cell = [](const Target& target) -> const Cell& {
    return target.first_cell[std::min(target.name_prefix.guess_index(), target.cell_count - 1)];
  };
  const std::span targets(targets_.data(), std::exchange(target_count_, 0));
  for (Target& target : targets) {
    target.record = target.table->guess_record(target.hash);
    if (target.record != nullptr) {
      prefetch_bytes(target.record, sizeof(Record));
    }
  }
  for (Target& target : targets) {
    if (target.record != nullptr) {
      target.first_cell = target.record->cells.get_first_chunk().data();
      target.cell_count = target.record->cells.get_first_chunk().size();
      prefetch_line(target.first_cell);  // The deadline.
      prefetch_cells(target.first_cell, target.cell_count);
      if (target.cell_count > max_fetched_cells) {
        prefetch_bytes(&guess_cell(target), sizeof(Cell));
      }
    }
  }
  for (Target& target : targets) {
    if (target.cell_count > max_fetched_cells &&
        guess_cell(target).get_prefix() == target.name_prefix) {
      target.first_cell = &guess_cell(target);
      target.cell_count = 1;
    }
  }
  for (bool has_work = true; has_work;) {
    has_work = false;
    for (Target& target : targets) {
      has_work |= narrow_cells(target);
    }
  }
}

}  // namespace tandemkv

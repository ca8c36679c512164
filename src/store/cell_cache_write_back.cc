// The functions of CellCache that turn dirty cells into store pairs.

#include <algorithm>
#include <span>
#include <utility>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "common/prefetch.h"
#include "store/cell_cache.h"
#include "store/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_slice_bytes = 256 * 1024;
// Costs in visits of a clean cell, each about 2 ns. A slice grows with the previous iteration, so
// one that cost more than its budget would sustain long iterations
// (journal/network/bounded-work.md).
constexpr std::ptrdiff_t visits_per_pair = 12;
constexpr std::ptrdiff_t visits_per_erased_cell = 12;
constexpr std::ptrdiff_t visits_per_slot = 192;  // Each lookup misses the CPU's caches.

}  // namespace

void CellCache::begin_write_back() {
  CHECK_INVARIANT(!is_freezing_, "a freeze with selected_count={} is in progress", selected_count_);
  selected_count_ = dirty_records_.size();
  if (!slot_deletions_.is_empty()) {
    selected_slot_deletions_.push_back(std::exchange(slot_deletions_, {}));
  }
}

// The previous freeze has cleaned every cell of the other parity.
void CellCache::begin_freeze() {
  begin_write_back();
  is_freezing_ = true;
  freeze_parity_ = !freeze_parity_;
}

// Keeps the value that a freeze needs, and cancels a deletion that would follow the new value.
void CellCache::prepare_overwrite(const Record& record, const Cell& cell) {
  const std::string_view key = record.get_key();
  const auto freeze_value = [&](std::string_view value) {
    if (is_freezing_) {
      COVER_BRANCH("U5_overwritten_value_frozen");
      append_pair(frozen_pairs_, key, cell.get_name(), value);
    }
  };
  if (cell.is_dirty && cell.freeze_parity != freeze_parity_) {
    freeze_value(cell.get_value());
  }
  if (const std::optional<ElementName> element = parse_element_cell_name(cell.get_name())) {
    slot_deletions_.erase_slot(key, element->field, element->slot);
    for (SlotDeletions& deletions : selected_slot_deletions_) {
      if (deletions.erase_slot(key, element->field, element->slot)) {
        freeze_value({});
      }
    }
  }
}

void CellCache::append_pair(ByteBuffer& pairs, std::string_view key, std::string_view name,
                            std::string_view value) {
  ++account_.written_cell_count;
  append_cell_pairs(pairs, generation_prefix_, key, name, value);
}

bool CellCache::write_back_records(ByteBuffer& pairs, std::size_t max_record_count) {
  const std::size_t old_size = pairs.get_size();
  const std::size_t max_visit_count =
      account_.slice_cell_count * std::clamp<std::size_t>(max_record_count / 8, 4, 64);
  WriteBackSlice slice{pairs, old_size + max_slice_bytes,
                       static_cast<std::ptrdiff_t>(max_visit_count)};
  pairs.append_bytes(std::exchange(frozen_pairs_, {}).get_view());
  // Slots go first, so that their records then drop the cells.
  write_back_slots(slice);
  for (; max_record_count > 0 && slice.has_budget(); --max_record_count) {
    if (write_back_cursor_.record == nullptr) {
      if (selected_count_ == 0) {
        break;
      }
      // A record cannot shrink until its batch is durable. Between consecutive checkpoints that
      // leaves too little time, so the write-back lets it finish first.
      if (!large_records_.empty() &&
          std::ranges::count(large_records_, dirty_records_.front(), &RecordCursor::record) > 0 &&
          shrink_large_records()) [[unlikely]] {
        break;
      }
      prefetch_dirty_records();
      Record& record = *(write_back_cursor_.record = dirty_records_.front());
      dirty_records_.pop_front();
      --selected_count_;
      // A write during a later slice queues the record again.
      record.is_dirty = false;
      ++record.pin_count;
      dirty_bytes_ -= record.memory_bytes;
      account_.dirty_bytes -= record.memory_bytes;
    }
    write_back_cells(slice);
  }
  const bool is_complete = selected_count_ == 0 && write_back_cursor_.record == nullptr &&
                           selected_slot_deletions_.empty();
  is_freezing_ &= !is_complete;
  return is_complete;
}

// Each record passes three steps on its way to the front, so their cache misses overlap.
void CellCache::prefetch_dirty_records() const {
  constexpr std::size_t step_distance = 5;
  constexpr std::size_t max_cell_count = 64;
  constexpr std::size_t max_value_bytes = 256;
  if (dirty_records_.size() <= 3 * step_distance) {
    return;
  }
  const auto get_cells = [&](std::size_t index) {
    const std::span<const Cell> cells = dirty_records_[index]->cells.get_first_chunk();
    return cells.first(std::min(cells.size(), max_cell_count));
  };
  prefetch_bytes(dirty_records_[3 * step_distance], sizeof(Record));
  const std::span<const Cell> cells = get_cells(2 * step_distance);
  if (!cells.empty()) {
    prefetch_bytes(cells.data(), cells.size_bytes());
  }
  for (const Cell& cell : get_cells(step_distance)) {
    if (const std::string_view block = cell.get_block(); cell.is_dirty && !block.empty()) {
      prefetch_bytes(block.data(), std::min(block.size(), max_value_bytes));
    }
  }
}

void CellCache::write_back_slots(WriteBackSlice& slice) {
  while (!selected_slot_deletions_.empty() && slice.has_budget()) {
    if (selected_slot_deletions_.back().is_empty()) {
      selected_slot_deletions_.pop_back();
      continue;
    }
    COVER_BRANCH("U4_slots_written_back");
    std::string name;
    Record* record = nullptr;
    selected_slot_deletions_.back().take_slots(
        [&](std::string_view key, std::string_view field, std::uint32_t slot) {
          if (name.empty()) {
            record = table_.find_record(key, hash_bytes(key));
          }
          append_pair(slice.pairs, key, make_element_cell_name(name, field, slot), {});
          if (record != nullptr && record->cells.find_cell(name) != nullptr) {
            Cell& cell = get_cell(*record, name);
            change_memory_bytes(*record, cell.get_value().size(), 0);
            cell.set_value({});
            cell.is_dirty = false;
          }
          slice.remaining_visit_count -= visits_per_slot;
          return slice.has_budget();
        });
  }
}

void CellCache::write_back_cells(WriteBackSlice& slice) {
  Record& record = *write_back_cursor_.record;
  record.store_batch = account_.open_store_batch;
  bool has_written_large_value = false;
  const auto write_back_cell = [&](Cell& cell) {
    --slice.remaining_visit_count;
    if (cell.is_dirty) {
      if (is_freezing_ && cell.freeze_parity == freeze_parity_) {
        mark_dirty(record);
        return true;
      }
      has_written_large_value |= cell.is_large;
      cell.is_dirty = false;
      slice.remaining_visit_count -= visits_per_pair;
      append_pair(slice.pairs, record.get_key(), cell.get_name(), cell.get_value());
    }
    // An absent cell outside the loaded ranges may have to override a load in progress.
    const bool is_unused = cell.get_value().empty() && cell.newest_version < first_live_version &&
                           is_loaded(record, cell.get_name());
    if (is_unused) {
      slice.remaining_visit_count -= visits_per_erased_cell;
      change_memory_bytes(record, cell.get_memory_bytes(), 0);
    }
    return !is_unused;
  };
  write_back_cursor_.next_name = record.cells.update_cells(
      write_back_cursor_.next_name, [&] { return slice.has_budget(); }, write_back_cell);
  if (has_written_large_value) {
    queue_truncation(record, written_records_);
  }
  if (write_back_cursor_.next_name.empty()) {
    write_back_cursor_.record = nullptr;
    if (record.memory_bytes > account_.max_record_bytes &&
        std::ranges::find(large_records_, &record, &RecordCursor::record) == large_records_.end())
        [[unlikely]] {
      large_records_.push_back({&record});  // It takes over the pin.
    } else {
      --record.pin_count;
    }
  }
}

bool CellCache::shrink_large_records() {
  const auto cursor = std::ranges::find_if(large_records_, [&](const RecordCursor& item) {
    return item.record->pin_count == 1 && is_stored(*item.record);
  });
  if (cursor == large_records_.end()) {
    return false;
  }
  erase_clean_cells(*cursor);
  if (cursor->next_name.empty()) {
    --cursor->record->pin_count;
    large_records_.erase(cursor);
  }
  return true;
}

std::string CellCache::release_cells(Record& record, std::string_view first_name,
                                     std::string_view end_name) {
  return record.memory_bytes <= account_.max_record_bytes || record.is_complete
             ? std::string(first_name)
             : unload_cells(record, first_name, end_name);
}

std::string CellCache::unload_cells(Record& record, std::string_view first_name,
                                    std::string_view end_name) {
  CHECK_INVARIANT(first_name >= overflow_cell_prefix && first_name < end_name,
                  "first_name={} and end_name={} are no range behind the deadline",
                  quote_bytes(first_name), quote_bytes(end_name));
  // A load in progress may return an older value than that of a clean cell.
  if (!is_stored(record) || load_counts_.contains(&record)) {
    return std::string(first_name);
  }
  if (std::exchange(record.is_complete, false)) {
    loaded_names_[&record].add_range("", std::string(cell_name_end));
    is_fully_cached_ = false;
  }
  COVER_BRANCH("U3_passed_cells_released");
  std::size_t visit_count = 0;
  bool is_at_end = false;
  std::string next_name = record.cells.update_cells(
      first_name, [&] { return !is_at_end && visit_count++ < 2 * account_.slice_cell_count; },
      [&](const Cell& cell) {
        is_at_end = cell.get_name() >= end_name;
        const bool is_needed =
            is_at_end || cell.is_dirty || cell.newest_version >= first_live_version;
        change_memory_bytes(record, is_needed ? 0 : cell.get_memory_bytes(), 0);
        return is_needed;
      });
  if (next_name.empty() || next_name > end_name) {
    next_name = end_name;
  }
  loaded_names_[&record].erase_range(std::string(first_name), next_name);
  return next_name;
}

// The record then is like a follower's: it has no loaded range, and a load completes its cells.
void CellCache::erase_clean_cells(RecordCursor& cursor) {
  COVER_BRANCH("cache_large_record_shrunk");
  Record& record = *cursor.record;
  record.is_complete = false;
  loaded_names_.erase(&record);
  is_fully_cached_ = false;
  std::size_t visit_count = 0;
  cursor.next_name = record.cells.update_cells(
      cursor.next_name, [&] { return ++visit_count <= 8 * account_.slice_cell_count; },
      [&](const Cell& cell) {
        const bool is_needed = cell.is_dirty || cell.newest_version >= first_live_version;
        change_memory_bytes(record, is_needed ? 0 : cell.get_memory_bytes(), 0);
        return is_needed;
      });
}

}  // namespace tandemkv

#include "store/cell_cache.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "common/prefetch.h"
#include "store/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// The table slot, the list slots and allocator rounding.
constexpr std::size_t record_overhead_bytes = 64;
constexpr std::size_t eviction_prefetch_distance = 8;

std::size_t get_empty_record_bytes(const Record& record) {
  return sizeof(Record) + record_overhead_bytes + record.get_key().size();
}

// True if a request or a load counts on finding the record's cells in memory.
bool is_in_use(const Record& record) { return record.pin_count > 0; }

}  // namespace

CellCache::CellCache(RecordStore& store, CacheAccount& account, std::string generation_prefix,
                     bool is_store_empty)
    : account_(account),
      store_(store),
      generation_prefix_(std::move(generation_prefix)),
      is_fully_cached_(is_store_empty) {}

CellCache::~CellCache() {
  account_.total_bytes -= total_bytes_;
  account_.dirty_bytes -= dirty_bytes_;
  account_.discarded_tables.push_back(std::move(table_));
}

Record& CellCache::get_record(std::string_view key) {
  const std::uint64_t hash = hash_bytes(key);
  if (Record* record = table_.find_record(key, hash)) {
    record->is_referenced = true;
    return *record;
  }
  Record& record = table_.add_record(key, hash);
  record.is_complete = is_fully_cached_;
  change_memory_bytes(record, 0, get_empty_record_bytes(record));
  clock_queue_.push_back(&record);
  return record;
}

Cell& CellCache::get_cell(Record& record, std::string_view name) {
  // Dirty even if the cell stays absent, so that write-back removes it again.
  mark_dirty(record);
  const auto [cell, is_new] = record.cells.insert_cell(name, "");
  if (is_new) {
    change_memory_bytes(record, 0, cell.get_memory_bytes());
  }
  return cell;
}

void CellCache::write_cell(Record& record, Cell& cell, std::string_view value) {
  mark_dirty(record);
  if (is_freezing_ || !slot_deletions_.is_empty() || !selected_slot_deletions_.empty())
      [[unlikely]] {
    prepare_overwrite(record, cell);
  }
  watched_write_count_ += record.is_watched ? 1 : 0;
  change_memory_bytes(record, cell.get_value().size(), value.size());
  // During a write-back, a dirty value may belong to the checkpoint, which releases its bytes.
  const std::size_t old_bytes =
      cell.is_dirty && count_selected_records() == 0 ? cell.get_memory_bytes() : 0;
  cell.set_value(value);
  change_replay_bytes(old_bytes, cell.get_memory_bytes());
  cell.is_written = true;
  cell.is_dirty = true;
  cell.freeze_parity = freeze_parity_;
  classify_value(record, cell);
}

void CellCache::delete_slots(Record& record, std::string_view field, SlotRange range) {
  mark_dirty(record);
  slot_deletions_.add_slots(record.get_key(), field, range);
}

bool CellCache::is_large_value(std::string_view name, std::string_view value) const {
  return value.size() > account_.large_value_bytes && name.starts_with(field_cell_tag) &&
         value.starts_with(bytes_value_tag);
}

void CellCache::classify_value(Record& record, Cell& cell) const {
  cell.is_truncated = false;
  cell.is_large = is_large_value(cell.get_name(), cell.get_value());
  record.has_large_value |= cell.is_large;
}

void CellCache::mark_dirty(Record& record) {
  if (!record.is_dirty) {
    record.is_dirty = true;
    dirty_records_.push_back(&record);
    change_replay_bytes(0, get_empty_record_bytes(record));
    dirty_bytes_ += record.memory_bytes;
    account_.dirty_bytes += record.memory_bytes;
    if (observer_ != nullptr) [[unlikely]] {
      observer_->add_record(record);
    }
  }
}

void CellCache::change_memory_bytes(Record& record, std::size_t old_bytes, std::size_t new_bytes) {
  const std::size_t difference = new_bytes - old_bytes;  // Modular.
  record.memory_bytes += difference;
  total_bytes_ += difference;
  account_.total_bytes += difference;
  if (record.is_dirty) {
    dirty_bytes_ += difference;
    account_.dirty_bytes += difference;
  }
}

std::string_view CellCache::get_loaded_end(const Record& record, std::string_view name) const {
  if (record.is_complete) {
    return cell_name_end;
  }
  const auto names = loaded_names_.find(&record);
  const std::string* const end =
      names != loaded_names_.end() ? names->second.find_end(name) : nullptr;
  return end != nullptr ? std::string_view(*end) : name;
}

KeyRange CellCache::find_unloaded_names(const Record& record, std::string_view end_name) const {
  KeyRange gap{"", std::string(record.is_complete ? "" : end_name)};
  if (const auto names = loaded_names_.find(&record); names != loaded_names_.end()) {
    const auto& ranges = names->second.get_ranges();
    auto next = ranges.lower_bound(gap.end);
    if (next != ranges.begin() && std::prev(next)->second >= gap.end) {
      gap.end = (--next)->first;
    }
    gap.begin = next != ranges.begin() ? std::prev(next)->second : "";
  }
  return gap;
}

void CellCache::set_store_prefix(std::string_view key) {
  store_key_.clear();
  append_record_prefix(store_key_, generation_prefix_, key);
  store_prefix_size_ = store_key_.size();
}

bool CellCache::complete_if_absent(Record& record) {
  // The store may not have the cells of a batch in progress yet.
  if (!record.cells.is_empty() || record.is_dirty || !is_stored(record) ||
      loaded_names_.contains(&record)) {
    return false;
  }
  set_store_prefix(record.get_key());
  record.is_complete = record.is_complete || !store_.may_have_record(store_key_);
  return record.is_complete;
}

void CellCache::begin_load(Record& record) {
  ++record.pin_count;
  ++load_counts_[&record];
}

void CellCache::end_load(Record& record) {
  --record.pin_count;
  if (const auto count = load_counts_.find(&record); --count->second == 0) {
    load_counts_.erase(count);
  }
}

void CellCache::load_cells(const CellLoad& load, Instant now, LoadCallback callback) {
  Record& record = *load.record;
  std::vector<LoadCallback>& callbacks = (*load_callbacks_)[{&record, load.first_name}];
  callbacks.push_back(std::move(callback));
  if (callbacks.size() > 1) {
    return;
  }
  begin_load(record);
  ++account_.load_count;
  account_.load_start_times.push_back(now);
  set_store_prefix(record.get_key());
  KeyRange range = get_prefix_range(store_key_);
  range.begin += load.first_name;
  auto handle_result = [this, &record, load, &account = account_,
                        alive = std::weak_ptr(load_callbacks_)](const Result<ScanResult>& result) {
    account.load_start_times.pop_front();
    if (alive.expired()) {
      return;
    }
    const bool is_loaded = result.is_ok();
    end_load(record);
    if (is_loaded) {
      merge_stored_cells(load, result->pairs.get_view(), result->next_key);
    }
    if (record.has_large_value) {
      queue_truncation(record, loaded_records_);
    }
    const auto waiting = load_callbacks_->extract({&record, load.first_name});
    for (const LoadCallback& waiting_callback : waiting.mapped()) {
      waiting_callback(is_loaded);
    }
  };
  store_.load_cells(std::move(range), std::min(load.max_cell_count, account_.slice_cell_count),
                    std::move(handle_result));
}

void CellCache::load_neighbors(std::vector<Record*> records, std::size_t max_bytes,
                               std::function<void()> callback) {
  for (Record* record : records) {
    begin_load(*record);
  }
  set_store_prefix(records.back()->get_key());
  KeyRange range = get_prefix_range(store_key_);
  set_store_prefix(records.front()->get_key());
  range.begin = store_key_;
  store_.scan_range(std::move(range), max_bytes, nullptr,
                    [this, records = std::move(records), callback = std::move(callback),
                     alive = std::weak_ptr(load_callbacks_)](const Result<ScanResult>& result) {
                      if (alive.expired()) {
                        return;
                      }
                      for (Record* record : records) {
                        end_load(*record);
                      }
                      if (result.is_ok()) {
                        merge_neighbors(records, *result);
                      }
                      callback();
                    });
}

void CellCache::merge_neighbors(std::span<Record* const> records, const ScanResult& result) {
  std::string_view pairs = result.pairs.get_view();
  // Removes the pairs before end_key, and returns them.
  const auto take_pairs = [&](std::string_view end_key) {
    const std::string_view first_pairs = pairs;
    for (Decoder decoder(pairs); !decoder.is_at_end(); pairs = decoder.get_remainder()) {
      StorePair pair;
      if (decoder(pair); pair.key >= end_key) {
        break;
      }
    }
    return first_pairs.substr(0, first_pairs.size() - pairs.size());
  };
  for (Record* record : records) {
    set_store_prefix(record->get_key());
    const KeyRange range = get_prefix_range(store_key_);
    if (!result.next_key.empty() && result.next_key < range.end) {
      return;
    }
    take_pairs(range.begin);
    merge_stored_cells({record}, take_pairs(range.end), {});
    if (record->has_large_value) {
      queue_truncation(*record, loaded_records_);
    }
  }
}

// The record has been pinned since the read began, so it holds every cell written since then.
void CellCache::merge_stored_cells(const CellLoad& load, std::string_view pairs,
                                   std::string_view next_key) {
  Record& record = *load.record;
  const std::string_view first_name = load.first_name;
  set_store_prefix(record.get_key());
  const bool has_loaded_names = record.is_complete || loaded_names_.contains(&record);
  std::size_t added_bytes = 0;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    const std::string_view name = pair.key.substr(store_prefix_size_);
    // A loaded range has forgotten its deleted cells, which the store may still have.
    if (has_loaded_names && is_loaded(record, name)) {
      const Cell* const cell = record.cells.find_cell(name);
      if (cell == nullptr || !cell->is_truncated) {
        continue;
      }
      COVER_BRANCH("cache_value_reloaded");
    }
    const bool is_truncated = !load.needs_large_values && is_large_value(name, pair.value);
    const std::string_view value = is_truncated ? pair.value.substr(0, 1) : pair.value;
    const auto [cell, is_new] = record.cells.insert_cell(name, value);
    if (is_new) {
      added_bytes += cell.get_memory_bytes();
    } else if (!cell.is_written) {
      COVER_BRANCH("cache_load_into_existing_cell");
      added_bytes += value.size() - cell.get_value().size();
      cell.set_value(value);
    } else {
      continue;
    }
    classify_value(record, cell);
    if (is_truncated) {
      cell.is_large = cell.is_truncated = record.has_large_value = true;
    }
  }
  loaded_bytes_ += std::max<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(added_bytes), 0);
  change_memory_bytes(record, 0, added_bytes);
  if (!record.is_complete && (!first_name.empty() || !next_key.empty())) {
    COVER_BRANCH("cache_partial_load");
    loaded_names_[&record].add_range(
        std::string(first_name),
        std::string(next_key.empty() ? cell_name_end : next_key.substr(store_prefix_size_)));
    if (get_loaded_end(record, "") != cell_name_end) {
      return;
    }
  }
  record.is_complete = true;
  loaded_names_.erase(&record);
}

void CellCache::queue_truncation(Record& record, std::deque<Record*>& queue) {
  record.has_truncatable_value = true;
  ++record.pin_count;
  queue.push_back(&record);
}

// True if the store has every clean cell.
bool CellCache::is_stored(const Record& record) const {
  return record.store_batch <= account_.durable_store_batch;
}

void CellCache::truncate_new_values() {
  const auto truncate_front = [&](std::deque<Record*>& queue) {
    Record& record = *queue.front();
    queue.pop_front();
    --record.pin_count;
    if (record.large_read_count <= 1) {
      truncate_values(record);
    }
  };
  while (!loaded_records_.empty()) {
    truncate_front(loaded_records_);
  }
  while (!written_records_.empty() &&
         written_records_.front()->store_batch <= account_.durable_store_batch) {
    truncate_front(written_records_);
  }
  if (!unfinished_truncations_.empty()) {
    const RecordCursor cursor = std::move(unfinished_truncations_.front());
    unfinished_truncations_.pop_front();
    --cursor.record->pin_count;
    if (is_in_use(*cursor.record)) {
      cursor.record->has_truncatable_value = true;
    } else {
      truncate_slice(*cursor.record, cursor.next_name);
    }
  }
}

void CellCache::truncate_values(Record& record) {
  // The clock hand would otherwise visit every cell of a record each time that it passes.
  if (!is_in_use(record) && std::exchange(record.has_truncatable_value, false)) {
    truncate_slice(record, "");
  }
}

void CellCache::truncate_slice(Record& record, std::string_view first_name) {
  const auto truncate_cell = [&](Cell& cell) {
    if (!cell.is_large || cell.is_dirty || cell.is_truncated) {
      return true;
    }
    // A value that came from the store need not wait for the batch with the record's other cells.
    if (cell.is_written && !is_stored(record)) {
      record.has_truncatable_value = true;
      return true;
    }
    COVER_BRANCH("cache_value_truncated");
    change_memory_bytes(record, cell.get_value().size(), 1);
    cell.set_value({&bytes_value_tag, 1});
    cell.is_written = false;
    cell.is_truncated = true;
    return true;
  };
  std::size_t visit_count = 0;
  const auto has_budget = [&] { return ++visit_count <= 8 * account_.slice_cell_count; };
  if (std::string name = record.cells.update_cells(first_name, has_budget, truncate_cell);
      !name.empty()) {
    ++record.pin_count;
    unfinished_truncations_.push_back({&record, std::move(name)});
  }
}

bool CellCache::is_evictable(const Record& record) const {
  return !record.is_dirty && record.newest_version < first_live_version && !is_in_use(record) &&
         is_stored(record);
}

bool CellCache::report_next_record() {
  if (unreported_count_ == 0) {
    return false;
  }
  if (const Record& record = *clock_queue_[--unreported_count_]; !is_evictable(record)) {
    observer_->add_record(record);
  }
  return true;
}

bool CellCache::evict_records(std::size_t max_record_count) {
  bool has_progress = false;
  for (std::size_t count = std::min(max_record_count, clock_queue_.size()); count > 0; --count) {
    prefetch_line(clock_queue_[std::min(eviction_prefetch_distance, clock_queue_.size() - 1)]);
    Record& record = *clock_queue_.front();
    clock_queue_.pop_front();
    if (unreported_count_ > 0) [[unlikely]] {
      --unreported_count_;
      observer_->add_record(record);
    }
    has_progress |= is_evictable(record);
    if (is_evictable(record) && !std::exchange(record.is_referenced, false)) {
      if (record.cells.has_several_chunks()) {
        erase_tail(record);
        clock_queue_.push_front(&record);
        unreported_count_ += unreported_count_ > 0 ? 1 : 0;
        break;
      }
      erase_record(record);
      continue;
    }
    if (record.has_large_value && std::exchange(record.large_read_count, 0) == 0) {
      truncate_values(record);
    }
    clock_queue_.push_back(&record);
  }
  return has_progress;
}

void CellCache::erase_tail(Record& record) {
  const std::string name_end(cell_name_end);
  RangeSet<std::string>& names = loaded_names_[&record];
  if (std::exchange(record.is_complete, false)) {
    names.add_range("", name_end);
  }
  is_fully_cached_ = false;
  const CellList::ErasedTail tail = record.cells.erase_tail();
  names.erase_range(tail.first_name, name_end);
  change_memory_bytes(record, tail.memory_bytes, 0);
}

void CellCache::erase_record(Record& record) {
  loaded_names_.erase(&record);
  if (observer_ != nullptr) [[unlikely]] {
    observer_->erase_record(record);
  }
  COVER_BRANCH("cache_eviction");
  ++account_.eviction_count;
  is_fully_cached_ = is_fully_cached_ && record.cells.is_empty();
  change_memory_bytes(record, record.memory_bytes, 0);
  table_.erase_record(record, hash_bytes(record.get_key()));
}

}  // namespace tandemkv

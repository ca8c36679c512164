#include "store/cell_cache.h"

#include <algorithm>
#include <span>
#include <utility>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "store/prefetcher.h"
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

// True if a request counts on finding the record's cells in memory.
bool is_in_use(const Record& record) { return record.is_loading || record.pin_count > 0; }

}  // namespace

CellCache::CellCache(RecordStore& store, CacheAccount& account, std::string generation_prefix,
                     bool is_store_empty)
    : store_(store),
      account_(account),
      generation_prefix_(std::move(generation_prefix)),
      is_fully_cached_(is_store_empty) {}

CellCache::~CellCache() {
  account_.total_bytes -= total_bytes_;
  account_.dirty_bytes -= dirty_bytes_;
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

void CellCache::write_cell(Record& record, std::string_view name, std::string_view value) {
  Cell& cell = get_cell(record, name);
  change_memory_bytes(record, cell.get_value().size(), value.size());
  account_.replay_bytes -= cell.is_dirty ? static_cast<std::int64_t>(cell.get_memory_bytes()) : 0;
  cell.set_value(value);
  account_.replay_bytes += static_cast<std::int64_t>(cell.get_memory_bytes());
  cell.is_written = true;
  cell.is_dirty = true;
  classify_value(record, cell);
}

void CellCache::classify_value(Record& record, Cell& cell) const {
  cell.is_truncated = false;
  cell.is_large = cell.get_value().size() > account_.large_value_bytes &&
                  cell.get_name().starts_with(field_cell_tag) &&
                  cell.get_value().starts_with(bytes_value_tag);
  record.has_large_value |= cell.is_large;
}

void CellCache::mark_dirty(Record& record) {
  if (!record.is_dirty) {
    record.is_dirty = true;
    dirty_records_.push_back(&record);
    account_.replay_bytes += static_cast<std::int64_t>(get_empty_record_bytes(record));
    dirty_bytes_ += record.memory_bytes;
    account_.dirty_bytes += record.memory_bytes;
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

void CellCache::load_record(Record& record, Instant now, LoadCallback callback) {
  (*load_callbacks_)[&record].push_back(std::move(callback));
  if (std::exchange(record.is_loading, true)) {
    return;
  }
  ++account_.load_count;
  account_.load_start_times.push_back(now);
  std::string prefix;
  append_record_prefix(prefix, generation_prefix_, record.get_key());
  store_.load_record(std::move(prefix),
                     [this, &record, &account = account_,
                      alive = std::weak_ptr(load_callbacks_)](const Result<ScanResult>& result) {
                       account.load_start_times.pop_front();
                       if (alive.expired()) {
                         return;
                       }
                       const bool is_loaded = result.is_ok() || IS_MUTATED("D1_ignore_read_error");
                       record.is_loading = false;
                       if (is_loaded) {
                         merge_stored_cells(record, result.is_ok() ? result->pairs.get_view() : "");
                       }
                       if (record.has_large_value) {
                         queue_truncation(record, loaded_records_);
                       }
                       const auto callbacks = load_callbacks_->extract(&record);
                       for (const auto& waiting_callback : callbacks.mapped()) {
                         waiting_callback(is_loaded);
                       }
                     });
}

// The record has been cached since the read began, so it holds every cell written since then.
void CellCache::merge_stored_cells(Record& record, std::string_view pairs) {
  std::size_t added_bytes = 0;
  std::size_t prefix_size = 0;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    prefix_size = prefix_size != 0 ? prefix_size : get_record_prefix_size(pair.key);
    const std::string_view name = pair.key.substr(prefix_size);
    // A complete record has forgotten its deleted cells, which the store may still have.
    if (record.is_complete && !IS_MUTATED("cache_reload_deleted_cells")) {
      const Cell* const cell = record.cells.find_cell(name);
      if (cell == nullptr || !cell->is_truncated) {
        continue;
      }
      COVER_BRANCH("cache_value_reloaded");
    }
    const auto [cell, is_new] = record.cells.insert_cell(name, pair.value);
    if (is_new) {
      added_bytes += cell.get_memory_bytes();
      classify_value(record, cell);
    } else if (!cell.is_written) {
      COVER_BRANCH("cache_load_into_existing_cell");
      added_bytes += pair.value.size() - cell.get_value().size();
      cell.set_value(pair.value);
      classify_value(record, cell);
    }
  }
  record.is_complete = true;
  record.has_truncated_value = false;
  change_memory_bytes(record, 0, added_bytes);
}

void CellCache::begin_write_back() { selected_count_ = dirty_records_.size(); }

bool CellCache::write_back_records(ByteBuffer& pairs, std::size_t max_record_count) {
  constexpr std::size_t max_slice_bytes = 256 * 1024;
  const std::size_t size_limit = pairs.get_size() + max_slice_bytes;
  for (; selected_count_ > 0 && max_record_count > 0 && pairs.get_size() < size_limit;
       --selected_count_, --max_record_count) {
    prefetch_dirty_records();
    write_back_record(*dirty_records_.front(), pairs);
    dirty_records_.pop_front();
  }
  return selected_count_ == 0;
}

// Each record passes three steps on its way to the front, so their cache misses overlap.
void CellCache::prefetch_dirty_records() const {
  constexpr std::size_t step_distance = 5;
  constexpr std::size_t max_cell_count = 64;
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
    if (cell.is_dirty) {
      prefetch_cell(cell);
    }
  }
}

void CellCache::write_back_record(Record& record, ByteBuffer& pairs) {
  record.is_dirty = false;
  record.store_batch = last_store_batch_ = account_.open_store_batch;
  dirty_bytes_ -= record.memory_bytes;
  account_.dirty_bytes -= record.memory_bytes;
  store_key_.clear();
  append_record_prefix(store_key_, generation_prefix_, record.get_key());
  const std::size_t prefix_size = store_key_.size();
  bool has_written_large_value = false;
  record.cells.update_cells([&](Cell& cell) {
    if (cell.is_dirty) {
      has_written_large_value |= cell.is_large;
      cell.is_dirty = false;
      ++account_.written_cell_count;
      store_key_.resize(prefix_size);
      store_key_ += cell.get_name();
      encode_fields(pairs, StorePair{store_key_, cell.get_value()});
      if (cell.get_name() == deadline_cell_name) {
        const auto index_key = (generation_prefix_ + expiry_section).append(record.get_key());
        encode_fields(pairs, StorePair{index_key, cell.get_value()});
      }
    }
    // An incomplete record keeps its absent cells, which may have to override a load in progress.
    const bool is_unused =
        record.is_complete && cell.get_value().empty() && cell.newest_version < first_live_version;
    if (is_unused) {
      change_memory_bytes(record, cell.get_memory_bytes(), 0);
    }
    return !is_unused;
  });
  if (has_written_large_value) {
    queue_truncation(record, written_records_);
  }
}

void CellCache::queue_truncation(Record& record, std::deque<Record*>& queue) {
  record.has_truncatable_value = true;
  ++record.pin_count;
  queue.push_back(&record);
}

// True if the store has every clean cell.
bool CellCache::is_stored(const Record& record) const {
  return record.store_batch <= account_.durable_store_batch ||
         IS_MUTATED("cache_shrink_before_durable");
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
}

void CellCache::truncate_values(Record& record) {
  // The clock hand would otherwise visit every cell of a record each time that it passes.
  if (is_in_use(record) || !std::exchange(record.has_truncatable_value, false)) {
    return;
  }
  record.cells.update_cells([&](Cell& cell) {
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
    record.has_truncated_value = true;
    return true;
  });
}

bool CellCache::evict_records(std::size_t max_record_count) {
  bool has_progress = false;
  for (std::size_t count = std::min(max_record_count, clock_queue_.size()); count > 0; --count) {
    prefetch_line(clock_queue_[std::min(eviction_prefetch_distance, clock_queue_.size() - 1)]);
    Record& record = *clock_queue_.front();
    clock_queue_.pop_front();
    const bool is_evictable = !record.is_dirty && record.newest_version < first_live_version &&
                              !is_in_use(record) && is_stored(record);
    has_progress |= is_evictable;
    if (is_evictable && !std::exchange(record.is_referenced, false)) {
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

void CellCache::erase_record(Record& record) {
  COVER_BRANCH("cache_eviction");
  ++account_.eviction_count;
  is_fully_cached_ = is_fully_cached_ && record.cells.is_empty();
  change_memory_bytes(record, record.memory_bytes, 0);
  table_.erase_record(record, hash_bytes(record.get_key()));
}

}  // namespace tandemkv

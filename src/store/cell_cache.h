#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "common/check.h"
#include "common/prefetch_list.h"
#include "common/range_set.h"
#include "common/types.h"
#include "store/record.h"
#include "store/record_store.h"
#include "store/record_table.h"
#include "store/slot_deletions.h"

namespace tandemkv {

// What the caches of one node share.
struct CacheAccount {
  // A longer value stays in memory only while it is dirty or is read repeatedly.
  std::size_t large_value_bytes = SIZE_MAX;
  // Of one load. A slice of a write-back visits a multiple of it.
  std::size_t slice_cell_count = CellList::max_chunk_cell_count;
  // A larger record keeps only its dirty cells after a write-back. It could otherwise outgrow the
  // cache, since a record that is written all the time is never evicted.
  std::size_t max_record_bytes = SIZE_MAX;
  std::size_t total_bytes = 0;
  std::size_t dirty_bytes = 0;   // Of dirty records and buffers, which cannot be evicted.
  std::size_t buffer_bytes = 0;  // The part of dirty_bytes that is in EntryBuffers.
  // The memory that replaying the WAL from the last checkpoint would take, approximately.
  std::int64_t replay_bytes = 0;
  // When the outstanding loads began, the oldest first. The store runs them about in that order.
  std::deque<Instant> load_start_times;
  std::uint64_t load_count = 0;
  std::uint64_t eviction_count = 0;
  std::uint64_t written_cell_count = 0;
  // Records in a batch that is not durable stay cached.
  StoreBatchNumber open_store_batch = 1;
  StoreBatchNumber durable_store_batch = 0;
  std::vector<RecordTable> discarded_tables;  // Of destroyed caches.

  void add_buffer_bytes(std::size_t byte_count) {
    total_bytes += byte_count;
    dirty_bytes += byte_count;
    buffer_bytes += byte_count;
  }
  void remove_buffer_bytes(std::size_t byte_count) { add_buffer_bytes(-byte_count); }  // Modular.
  void check_consistency() const {
    CHECK_INVARIANT(
        buffer_bytes <= dirty_bytes && dirty_bytes <= total_bytes && total_bytes <= SIZE_MAX / 2 &&
            replay_bytes >= 0,
        "the cache has buffer_bytes={}, dirty_bytes={}, total_bytes={}, replay_bytes={}",
        buffer_bytes, dirty_bytes, total_bytes, replay_bytes);
  }
  // Frees a slice of discarded_tables. Returns true if more remains.
  bool free_discarded_records(std::size_t max_cell_count) {
    if (!discarded_tables.empty() && discarded_tables.back().destroy_slice(max_cell_count)) {
      discarded_tables.pop_back();
    }
    return !discarded_tables.empty();
  }
};

using LoadCallback = std::function<void(bool is_loaded)>;

// A part of a record to read from the store. The default is its first chunk.
struct CellLoad {
  Record* record = nullptr;
  std::string first_name;
  std::size_t max_cell_count = SIZE_MAX;  // slice_cell_count limits it too.
  bool needs_large_values = true;         // Otherwise the cache truncates them at once.
};

// Learns which records of a cache may differ from the store. It may get a record many times.
class RecordObserver {
 public:
  virtual ~RecordObserver() = default;
  virtual void add_record(const Record& record) = 0;
  virtual void erase_record(const Record& record) = 0;
};

// The write-back cache of one generation of one shard. It holds committed values only. References
// to records stay valid until evict_records; references to cells until the record next changes.
class CellCache {
 public:
  CellCache(RecordStore& store, CacheAccount& account, std::string generation_prefix,
            bool is_store_empty);
  CellCache(const CellCache&) = delete;
  CellCache& operator=(const CellCache&) = delete;
  ~CellCache();

  // Returns the record, which is created without cells if it is not cached.
  Record& get_record(std::string_view key);
  // Returns the cell, which is created as absent if it is not cached.
  Cell& get_cell(Record& record, std::string_view name);
  void write_cell(Record& record, std::string_view name, std::string_view value) {
    write_cell(record, get_cell(record, name), value);
  }
  void write_cell(Record& record, Cell& cell, std::string_view value);
  // Takes constant time: the write-back deletes the cells. Precondition: no list header covers them
  // once the entry is applied.
  void delete_slots(Record& record, std::string_view field, SlotRange range);

  // Returns the first name from name on whose cell only the store may have, or cell_name_end. The
  // view is valid until the next load or eviction.
  [[nodiscard]] std::string_view get_loaded_end(const Record& record, std::string_view name) const;
  // Returns the last range of such names before end_name. Its end is empty if there is none.
  [[nodiscard]] KeyRange find_unloaded_names(const Record& record, std::string_view end_name) const;
  // True if record has the cell, possibly with a truncated value, or the cell does not exist.
  [[nodiscard]] bool is_loaded(const Record& record, std::string_view name) const {
    return record.is_complete || get_loaded_end(record, name) != name;
  }
  // Makes a record without cells complete if the store's filters rule it out, and then returns
  // true.
  bool complete_if_absent(Record& record);
  // Loads at least the cell load.first_name, and then calls callback, unless the cache is destroyed
  // first. If the store cannot read it, the record is unchanged. The value is whole unless this
  // load, or one in progress that it joins, lacks needs_large_values.
  void load_cells(const CellLoad& load, Instant now, LoadCallback callback);
  // Loads records, which are sorted by key, by one scan from the first to the last, and then calls
  // callback as load_cells does. It omits those beyond max_bytes of the store, or all after an
  // error. Precondition: records is not empty.
  void load_neighbors(std::vector<Record*> records, std::size_t max_bytes,
                      std::function<void()> callback);

  // Selects the cells that are dirty now for write_back_records.
  void begin_write_back();
  // The same, but until write_back_records returns true it writes only the values of this instant.
  // Precondition: !is_freezing().
  void begin_freeze();
  [[nodiscard]] bool is_freezing() const { return is_freezing_; }
  // The selected records that write_back_records has not finished.
  [[nodiscard]] std::size_t count_selected_records() const {
    return selected_count_ + (write_back_cursor_.record != nullptr ? 1 : 0);
  }
  // Appends a slice of the selected cells, from up to max_record_count records, to pairs, which
  // belongs to the open store batch. Returns true when none is left.
  bool write_back_records(ByteBuffer& pairs, std::size_t max_record_count);

  // Advances the clock hand by up to max_record_count. Returns false if no record could be aged.
  bool evict_records(std::size_t max_record_count);
  // Truncates the large values that were loaded or written back and have been read at most once.
  void truncate_new_values();
  // Erases a slice of the clean cells of a record above max_record_bytes. Returns true if it did.
  bool shrink_large_records();
  // Of a record above max_record_bytes, unloads a slice of the names from first_name to before
  // end_name, which a scan has passed. Returns the first name that it has not unloaded.
  std::string release_cells(Record& record, std::string_view first_name, std::string_view end_name);
  // The same for any record.
  std::string unload_cells(Record& record, std::string_view first_name, std::string_view end_name);
  [[nodiscard]] std::size_t get_max_record_bytes() const { return account_.max_record_bytes; }
  // The memory that all loads so far have added.
  [[nodiscard]] std::uint64_t get_loaded_bytes() const { return loaded_bytes_; }
  [[nodiscard]] bool is_nearly_all_dirty() const { return dirty_bytes_ >= total_bytes_ / 8 * 7; }

  // observer, which may be null, gets each record that becomes dirty or is evicted from now on.
  void set_observer(RecordObserver* observer) {
    observer_ = observer;
    unreported_count_ = observer != nullptr ? clock_queue_.size() : 0;
  }
  // Tests one of the records that precede set_observer. Returns false if none remains.
  bool report_next_record();

  [[nodiscard]] const std::string& get_generation_prefix() const { return generation_prefix_; }

  // What this cache has added to CacheAccount::replay_bytes.
  [[nodiscard]] std::int64_t get_replay_bytes() const { return replay_bytes_; }

  [[nodiscard]] bool is_fully_cached() const { return is_fully_cached_; }
  [[nodiscard]] const RecordTable& get_table() const { return table_; }
  // In the order in which they became dirty. The write-back removes them from the front.
  [[nodiscard]] const std::deque<Record*>& get_dirty_records() const { return dirty_records_; }
  // These two prefetch, in this order, what a write needs apart from its record.
  void prefetch_members(PrefetchList& list) const {
    list.add_members(first_live_version, freeze_parity_);
  }
  void prefetch_dirty_list(PrefetchList& list) const {
    if (!dirty_records_.empty()) {
      list.add_bytes(&dirty_records_.back(), 64);
    }
  }

  // Counts the writes to records with is_watched.
  [[nodiscard]] std::uint64_t get_watched_write_count() const { return watched_write_count_; }

  // Versions below this number are committed or discarded.
  VersionNumber first_live_version = 1;

 private:
  // A record whose cells are visited in slices. It holds a pin.
  struct RecordCursor {
    Record* record = nullptr;
    std::string next_name;
  };
  // One call of write_back_records.
  struct WriteBackSlice {
    ByteBuffer& pairs;
    std::size_t size_limit;
    std::ptrdiff_t remaining_visit_count;

    [[nodiscard]] bool has_budget() const {
      return remaining_visit_count > 0 && pairs.get_size() < size_limit;
    }
  };

  // Every read of the store that may add cells to record is between these two calls.
  void begin_load(Record& record);
  void end_load(Record& record);
  void mark_dirty(Record& record);
  void change_replay_bytes(std::size_t old_bytes, std::size_t new_bytes) {
    const auto difference = static_cast<std::int64_t>(new_bytes - old_bytes);
    replay_bytes_ += difference;
    account_.replay_bytes += difference;
  }
  void change_memory_bytes(Record& record, std::size_t old_bytes, std::size_t new_bytes);
  [[nodiscard]] bool is_large_value(std::string_view name, std::string_view value) const;
  void classify_value(Record& record, Cell& cell) const;
  static void queue_truncation(Record& record, std::deque<Record*>& queue);
  [[nodiscard]] bool is_stored(const Record& record) const;
  [[nodiscard]] bool is_evictable(const Record& record) const;
  void truncate_values(Record& record);
  void truncate_slice(Record& record, std::string_view first_name);
  // pairs and next_key are as in a ScanResult of the record's cells.
  void merge_stored_cells(const CellLoad& load, std::string_view pairs, std::string_view next_key);
  void merge_neighbors(std::span<Record* const> records, const ScanResult& result);
  void prefetch_dirty_records() const;
  void prepare_overwrite(const Record& record, const Cell& cell);
  void set_store_prefix(std::string_view key);
  void append_pair(ByteBuffer& pairs, std::string_view key, std::string_view name,
                   std::string_view value);
  void write_back_slots(WriteBackSlice& slice);
  void write_back_cells(WriteBackSlice& slice);
  void erase_clean_cells(RecordCursor& cursor);
  void erase_tail(Record& record);
  void erase_record(Record& record);

  // Every write uses the members up to store_.
  CacheAccount& account_;
  RecordTable table_;
  std::uint64_t watched_write_count_ = 0;
  std::size_t total_bytes_ = 0;
  std::size_t dirty_bytes_ = 0;
  std::int64_t replay_bytes_ = 0;
  RecordObserver* observer_ = nullptr;
  std::deque<Record*> dirty_records_;
  std::size_t selected_count_ = 0;  // A prefix of dirty_records_.
  RecordCursor write_back_cursor_;  // Its record has left dirty_records_, or is null.
  SlotDeletions slot_deletions_;
  std::vector<SlotDeletions> selected_slot_deletions_;
  // While freezing, a dirty cell with this parity was written after begin_freeze.
  bool is_freezing_ = false;
  bool freeze_parity_ = false;

  RecordStore& store_;
  const std::string generation_prefix_;
  // True while every record of the store is cached and complete, so that a miss needs no read.
  bool is_fully_cached_;
  std::uint64_t loaded_bytes_ = 0;
  std::deque<Record*> clock_queue_;
  std::size_t unreported_count_ = 0;  // A prefix of clock_queue_.
  // These await truncation, and each entry holds a pin. A paced checkpoint can keep a batch open
  // for many seconds, so loaded records must not queue behind written ones.
  std::deque<Record*> loaded_records_;
  std::deque<Record*> written_records_;
  std::deque<RecordCursor> unfinished_truncations_;
  std::deque<RecordCursor> large_records_;  // Each at most once. See max_record_bytes.
  ByteBuffer frozen_pairs_;                 // The values that writes during a freeze replaced.
  // The names whose cells are cached, of each record that is partly loaded.
  absl::flat_hash_map<const Record*, RangeSet<std::string>> loaded_names_;
  absl::flat_hash_map<const Record*, std::size_t> load_counts_;  // Of all kinds, in progress.
  std::string store_key_;
  std::size_t store_prefix_size_ = 0;
  // Store callbacks hold weak references, which expire with the cache.
  using LoadCallbacks =
      absl::flat_hash_map<std::pair<Record*, std::string>, std::vector<LoadCallback>>;
  std::shared_ptr<LoadCallbacks> load_callbacks_ = std::make_shared<LoadCallbacks>();
};

// Keeps records cached while a request waits. The cache must outlive it.
class RecordPins {
 public:
  RecordPins() = default;
  RecordPins(const RecordPins&) = delete;
  RecordPins& operator=(const RecordPins&) = delete;
  ~RecordPins() { release_records(); }

  void pin_record(Record& record) {
    ++record.pin_count;
    records_.push_back(&record);
  }
  void release_records() {
    for (Record* record : records_) {
      --record->pin_count;
    }
    records_.clear();
  }

 private:
  std::vector<Record*> records_;
};

}  // namespace tandemkv

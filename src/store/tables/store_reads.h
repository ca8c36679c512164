#pragma once

// The reads of RecordStore on one state of the store. They block, and any thread may call them.

#include <cstddef>
#include <string>
#include <string_view>

#include "store/record_store.h"
#include "store/tables/run_cursor.h"

namespace tandemkv {

struct TableSnapshot final : StoreSnapshot {
  // Keeps the groups that overlap range.
  TableSnapshot(StoreFiles& files, const GroupList& all_groups, const KeyRange& range);
  TableSnapshot(const TableSnapshot&) = delete;
  TableSnapshot& operator=(const TableSnapshot&) = delete;
  ~TableSnapshot() override;

  GroupList groups;
};

// Deletions and other hashes can fill gigabytes, while scans wait for the thread. So a scan pauses
// after this many skipped bytes, and continues in a later call with the same final result: replicas
// compare their chunks, whose ends must not depend on the cells of another shard.
struct ScanProgress {
  static constexpr std::size_t max_skipped_bytes = mebibyte;

  ByteBuffer pairs;  // Of the earlier calls.
  // Set by a call. The next one then starts at the result's next_key, and gets its pairs.
  bool is_paused = false;
};

// As RecordStore::load_cells.
Result<ScanResult> read_cells(StoreFiles& files, const GroupList& groups, const KeyRange& range,
                              std::size_t max_pair_count);

// As RecordStore::may_have_record. It consults only cached filters, and so does not block.
bool may_have_record(StoreFiles& files, const GroupList& groups, std::string_view record_prefix);

// As RecordStore::scan_range. It reads groups if snapshot is null.
Result<ScanResult> read_range(StoreFiles& files, const GroupList& groups,
                              const TableSnapshot* snapshot, const KeyRange& range,
                              std::size_t max_bytes, ScanProgress* progress = nullptr);

// As RecordStore::scan_keys.
Result<ScanResult> read_keys(StoreFiles& files, const GroupList& groups, const KeyRange& range,
                             std::size_t max_bytes, ScanProgress* progress = nullptr);

// Returns an empty string if key is absent. Reads no table that is older than its value.
Result<std::string> read_newest_value(StoreFiles& files, const GroupList& groups,
                                      std::string_view key, const TableAccess& access = {});

// Returns the sample of an older entry or record with key, in view of the entries in runs.
Sample find_sample(StoreFiles& files, RunSpan runs, std::string_view key, bool is_record);

}  // namespace tandemkv

#pragma once

// The reads of RecordStore on one state of the store. They block, and any thread may call them.

#include <cstddef>
#include <string>
#include <string_view>

#include "store/posix/table_cursor.h"
#include "store/record_store.h"

namespace tandemkv {

// As RecordStore::scan_range. Precondition: options.end is set.
Result<ScanResult> read_range(const StoreDirectory& directory, const PartitionList& partitions,
                              const ReadOptions& options, std::size_t max_bytes,
                              std::size_t max_pair_count);

// Returns an empty string if key is absent. Reads no table that is older than its value.
Result<std::string> read_newest_value(const StoreDirectory& directory,
                                      const PartitionList& partitions, std::string_view key,
                                      IndexCache* index_cache);

}  // namespace tandemkv

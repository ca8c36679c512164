#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

#include "common/priority_mutex.h"
#include "store/tables/spare_files.h"
#include "store/tables/store_directory.h"
#include "store/tables/store_sizes.h"
#include "store/tables/table_index.h"

namespace tandemkv {

// What the readers and writers of a store's files share. Thread-safe.
struct StoreFiles {
  StoreFiles(std::unique_ptr<StoreDirectory> store_directory, const StoreSizes& store_sizes)
      : directory(std::move(store_directory)), sizes(store_sizes) {}

  const std::unique_ptr<StoreDirectory> directory;
  const StoreSizes sizes;
  IndexCache index_cache{sizes.index_cache_bytes};
  // For scans of snapshots, each of which first removes its tables. So a scrub reads every index
  // block from the disk.
  IndexCache snapshot_index_cache{std::min(sizes.index_cache_bytes, mebibyte)};
  SpareFiles spare_files{*directory, sizes};
  // Held by a read of a very large value, of which each load thread would hold two copies.
  PriorityMutex large_read_mutex;
  std::atomic<FileNumber> next_file = 1;
  std::atomic<bool> is_closing = false;  // Writes in progress then fail.
};

}  // namespace tandemkv

#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "common/config.h"

namespace tandemkv {

class DiskSpace;

struct RocksdbStoreOptions {
  // Created if it is missing. A store that is too corrupt to open is renamed to a sibling,
  // "<directory>.corrupt-<n>".
  std::filesystem::path directory;
  // False if no other replica exists. Opening a corrupt store then fails and leaves it in place.
  bool can_set_aside_corrupt_store = false;
  // The store opens only if the metadata of the node and of the shards up to this one is readable.
  ShardId last_shard{};
  // About how many shards the store holds. It tunes compaction.
  std::size_t shard_count = 1;
  // Caps the number of sorted runs at which a compaction starts.
  std::size_t max_run_count = SIZE_MAX;
  // Covers data, index and filter blocks.
  std::size_t block_cache_bytes = 64 * mebibyte;
  // Allocated for each sorted run that a compaction reads. A bulk load leaves up to 368 of them.
  std::size_t compaction_readahead_bytes = mebibyte;
  // No load starts while the results whose callbacks have not run are at least this large.
  std::size_t max_loaded_bytes = 16 * mebibyte;
  // If set, it must outlive the store and its snapshots.
  DiskSpace* disk_space = nullptr;
};

}  // namespace tandemkv

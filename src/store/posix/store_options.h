#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <string_view>

#include "common/config.h"

namespace tandemkv {

class DiskSpace;

inline constexpr const char* store_batch_thread_name = "store-write";
inline constexpr const char* store_merge_thread_name = "store-merge";

struct TableStoreOptions {
  // Created if it is missing. A store that is too corrupt to open is quarantined (quarantine.h).
  std::filesystem::path directory;
  // False if no other replica exists. Opening a corrupt store then fails and leaves it in place.
  bool can_quarantine_corrupt_store = false;
  // The store opens only if the metadata of the node and of the shards up to this one is readable.
  ShardId last_shard{};
  // If set, it returns the number of further shards, from the value of node_metadata_key.
  std::function<std::size_t(std::string_view)> count_split_shards;
  std::size_t index_cache_bytes = 64 * mebibyte;
  // No load starts while the results whose callbacks have not run are at least this large.
  std::size_t max_loaded_bytes = 16 * mebibyte;
  // If set, it must outlive the store.
  DiskSpace* disk_space = nullptr;
  // If true, opening removes and replaces no file of an intact store, and no batch or snapshot may
  // precede RecordStore::start_writing.
  bool defers_writing = false;
  // If set, its segments are quarantined with a corrupt store, whose latest writes they hold.
  std::filesystem::path wal_directory;
};

}  // namespace tandemkv

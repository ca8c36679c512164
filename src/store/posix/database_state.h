#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <filesystem>
#include <memory>

#include "runtime/disk_space.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

// What the column families of a record store and their threads share.
struct RocksdbDatabase {
  [[nodiscard]] DiskBudget measure_disk_budget() const {
    return disk_space == nullptr ? DiskBudget() : disk_space->measure_budget();
  }

  std::filesystem::path directory;
  FileDescriptor lock;
  DiskSpace* disk_space = nullptr;
  std::size_t max_run_count = 0;                    // A compaction starts at this many sorted runs.
  std::atomic<bool> has_failed_compaction = false;  // Since it could not read a table file.
  std::atomic<bool> is_closing = false;
  std::unique_ptr<rocksdb::Env> environment;
  std::unique_ptr<rocksdb::DB> handle;
};

}  // namespace tandemkv

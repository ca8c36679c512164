#pragma once

// Opening, tuning and error handling of the RocksDB database under the record store.

#include <rocksdb/db.h>

#include <filesystem>
#include <memory>

#include "net/file_descriptor.h"
#include "storage/posix/rocksdb_store.h"

namespace tandemkv {

struct RocksdbDatabase {
  std::filesystem::path directory;
  FileDescriptor lock;
  std::unique_ptr<rocksdb::DB> handle;
  bool has_set_aside_predecessor = false;
};

// Opens or creates the database, and sets a corrupt one aside if options allow it.
Result<RocksdbDatabase> open_database(const RocksdbStoreOptions& options);

// Returns false only if the table file affects no key of range.
bool may_overlap(const rocksdb::TableProperties& table, const KeyRange& range);

// Exits the process unless status is ok. Corruption is first recorded in directory for the next
// open_database. Thread-safe.
void check_store_status(const rocksdb::Status& status, const std::filesystem::path& directory);

}  // namespace tandemkv

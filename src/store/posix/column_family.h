#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "store/posix/compactor.h"
#include "store/record_store.h"

namespace tandemkv {

// One copy of the record store's contents. The database has a second one only during a rewrite.
// All functions block. Any thread may read, and one may write. A write waits for disk space, and
// any other failure of it exits the process.
class ColumnFamily {
 public:
  // Takes the ownership of handle.
  ColumnFamily(std::shared_ptr<RocksdbDatabase> database, rocksdb::ColumnFamilyHandle* handle)
      : database_(std::move(database)), handle_(handle) {}

  [[nodiscard]] const std::shared_ptr<RocksdbDatabase>& get_database() const { return database_; }
  [[nodiscard]] rocksdb::ColumnFamilyHandle* get_handle() const { return handle_.get(); }

  // As RecordStore::scan_range.
  Result<ScanResult> read_range(rocksdb::ReadOptions options, const KeyRange& range,
                                std::size_t max_bytes, std::size_t max_pair_count = SIZE_MAX) const;
  // Returns an empty string if key is absent.
  Result<std::string> read_value(std::string_view key) const;

  // Writes one table file and adds it, which bypasses the memtable. pairs are in key order. The
  // next full compaction reclaims the space of deleted_ranges. Precondition: start_compaction was
  // called.
  void write_batch(std::span<const KeyRange> deleted_ranges, std::span<const StorePair> pairs);
  void start_compaction() { compactor_ = std::make_unique<Compactor>(*database_, *handle_); }
  void stop_compaction() { compactor_->request_stop(); }
  // Deletes all table files. Precondition: nothing reads them any more.
  void erase_contents();

 private:
  rocksdb::Status ingest_batch(std::span<const KeyRange> deleted_ranges,
                               std::span<const StorePair> pairs);
  void check_status(const rocksdb::Status& status) const;
  void wait_for_compaction() const;

  const std::shared_ptr<RocksdbDatabase> database_;
  const std::unique_ptr<rocksdb::ColumnFamilyHandle> handle_;
  std::unique_ptr<Compactor> compactor_;
};

// For a read of many records, which should not displace the blocks that loads need.
rocksdb::ReadOptions make_scan_options(std::size_t max_bytes);

// Exits the process unless status is ok. Thread-safe.
void check_store_status(const rocksdb::Status& status, const std::filesystem::path& directory);

}  // namespace tandemkv

#include "store/posix/column_family.h"

#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "common/check.h"
#include "common/config.h"
#include "runtime/file_operations.h"
#include "store/posix/table_layout.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t scan_readahead_bytes = 256 * kibibyte;
constexpr auto compaction_poll_interval = std::chrono::milliseconds(10);

}  // namespace

Result<ScanResult> ColumnFamily::read_range(rocksdb::ReadOptions options, const KeyRange& range,
                                            std::size_t max_bytes,
                                            std::size_t max_pair_count) const {
  const rocksdb::Slice end(range.end);
  options.iterate_upper_bound = &end;
  options.table_filter = [&](const rocksdb::TableProperties& table) {
    return may_overlap(table, range);
  };
  // Before version 8.7, the code of RocksDB's merging iterator that applies range deletions drops
  // read errors, even if there is no range deletion. This option bypasses it (journal/damage.md).
  options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> iterator(
      database_->handle->NewIterator(options, handle_.get()));
  ScanResult result;
  for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
    if (max_pair_count-- == 0 ||
        (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes)) {
      result.next_key = iterator->key().ToString();
      break;
    }
    encode_fields(result.pairs,
                  StorePair{iterator->key().ToStringView(), iterator->value().ToStringView()});
  }
  if (!iterator->status().ok()) {
    return Status{ErrorCode::IoError, iterator->status().ToString()};
  }
  return result;
}

// Get also reads blocks of other keys in newer files, and an iterator also reads older values of
// key. So one of them succeeds unless the damage is in the present value.
Result<std::string> ColumnFamily::read_value(std::string_view key) const {
  std::string value;
  if (const rocksdb::Status status = database_->handle->Get({}, handle_.get(), key, &value);
      status.ok() || status.IsNotFound()) {
    return value;
  }
  const Result<ScanResult> result =
      read_range(make_scan_options(0), {std::string(key), std::string(key) + '\0'}, 1);
  if (!result.is_ok()) {
    return result.get_status();
  }
  StorePair pair;
  return std::string(decode_fields(result->pairs.get_view(), pair) ? pair.value : "");
}

void ColumnFamily::write_batch(std::span<const KeyRange> deleted_ranges,
                               std::span<const StorePair> pairs) {
  if (deleted_ranges.empty() && pairs.empty()) {
    return;
  }
  rocksdb::DB& database = *database_->handle;
  const std::string path = database_->directory / "batch.ingest";
  // After a crash, a file at this path may be a second link to a live table file.
  std::error_code ignored_error;
  std::filesystem::remove(path, ignored_error);
  rocksdb::Options options = database.GetOptions(handle_.get());
  // SstFileWriter would apply it to every file.
  options.bottommost_compression = rocksdb::kDisableCompressionOption;
  rocksdb::EnvOptions file_options(options);
  file_options.use_direct_writes = options.use_direct_io_for_flush_and_compaction;
  rocksdb::SstFileWriter writer(file_options, options, nullptr, /*invalidate_page_cache=*/false);
  check_status(writer.Open(path));
  for (const auto& [key, value] : pairs) {
    check_status(value.empty() ? writer.Delete(key) : writer.Put(key, value));
  }
  for (const KeyRange& range : deleted_ranges) {
    check_status(writer.DeleteRange(range.begin, range.end));
  }
  check_status(writer.Finish());
  wait_for_compaction();
  // While a snapshot exists, the file goes to level 0 with a new sequence number. Otherwise
  // RocksDB 7.8 reuses that of a lower level, which an older version of a key may also have.
  const rocksdb::ManagedSnapshot snapshot(&database);
  rocksdb::IngestExternalFileOptions ingestion;
  ingestion.move_files = true;
  ingestion.write_global_seqno = false;
  check_status(database.IngestExternalFile(handle_.get(), {path}, ingestion));
  // The inputs of a compaction that ended during the ingestion would remain until the next one.
  check_status(database.DisableFileDeletions());
  check_status(database.EnableFileDeletions(/*force=*/false));
}

// Ingestion ignores RocksDB's write stalls, which bound the number of files that a load reads.
void ColumnFamily::wait_for_compaction() const {
  std::uint64_t is_stopped = 0;
  while (!database_->is_closing && !database_->has_failed_compaction &&
         database_->handle->GetIntProperty(handle_.get(), rocksdb::DB::Properties::kIsWriteStopped,
                                           &is_stopped) &&
         is_stopped != 0) {
    std::this_thread::sleep_for(compaction_poll_interval);
  }
}

void ColumnFamily::set_compaction_enabled(bool is_enabled) {
  check_status(database_->handle->SetOptions(
      handle_.get(), {{"disable_auto_compactions", is_enabled ? "false" : "true"}}));
}

void ColumnFamily::erase_contents() {
  rocksdb::DB& database = *database_->handle;
  if (handle_->GetName() != rocksdb::kDefaultColumnFamilyName) {
    check_status(database.DropColumnFamily(handle_.get()));
    return;
  }
  // The default column family cannot be dropped, and DeleteFile accepts only its oldest file.
  while (!database_->is_closing) {
    rocksdb::ColumnFamilyMetaData metadata;
    database.GetColumnFamilyMetaData(handle_.get(), &metadata);
    std::string oldest_file;
    bool is_compacting = false;
    for (const rocksdb::LevelMetaData& level : metadata.levels) {
      for (const rocksdb::SstFileMetaData& file : level.files) {
        oldest_file = file.name;
        is_compacting |= file.being_compacted;
      }
    }
    if (oldest_file.empty()) {
      return;
    }
    if (is_compacting) {
      std::this_thread::sleep_for(compaction_poll_interval);
    } else {
      check_status(database.DeleteFile(oldest_file));
    }
  }
}

void ColumnFamily::check_status(const rocksdb::Status& status) const {
  check_store_status(status, database_->directory);
}

rocksdb::ReadOptions make_scan_options(std::size_t max_bytes) {
  rocksdb::ReadOptions options;
  options.total_order_seek = true;
  options.fill_cache = false;
  options.readahead_size = std::min(max_bytes, scan_readahead_bytes);
  return options;
}

void check_store_status(const rocksdb::Status& status, const std::filesystem::path& directory) {
  if (!status.ok()) {
    exit_on_storage_error(
        fmt::format("record store {}: {}", directory.native(), status.ToString()));
  }
}

}  // namespace tandemkv

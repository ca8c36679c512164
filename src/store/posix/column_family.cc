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
  wait_for_compaction();
  std::uint64_t deleted_bytes = 0;
  for (const KeyRange& deleted : deleted_ranges) {
    const rocksdb::Range range(deleted.begin, deleted.end);
    std::uint64_t byte_count = 0;
    check_status(database_->handle->GetApproximateSizes(handle_.get(), &range, 1, &byte_count));
    deleted_bytes += byte_count;
  }
  // A store that closes stops waiting for space. The batch's callback then never runs.
  if (const rocksdb::Status status = ingest_batch(deleted_ranges, pairs); !database_->is_closing) {
    check_status(status);
  }
  compactor_->handle_batch(deleted_bytes);
}

rocksdb::Status ColumnFamily::ingest_batch(std::span<const KeyRange> deleted_ranges,
                                           std::span<const StorePair> pairs) {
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
  rocksdb::Status status = writer.Open(path);
  for (auto pair = pairs.begin(); pair != pairs.end() && status.ok(); ++pair) {
    status = pair->value.empty() ? writer.Delete(pair->key) : writer.Put(pair->key, pair->value);
  }
  for (const KeyRange& range : deleted_ranges) {
    status = status.ok() ? writer.DeleteRange(range.begin, range.end) : status;
  }
  if (status = status.ok() ? writer.Finish() : status; !status.ok()) {
    return status;
  }
  // While a snapshot exists, the file goes to level 0 with a new sequence number. Otherwise
  // RocksDB 7.8 reuses that of a lower level, which an older version of a key may also have.
  const rocksdb::ManagedSnapshot snapshot(&database);
  rocksdb::IngestExternalFileOptions ingestion;
  ingestion.move_files = true;
  ingestion.write_global_seqno = false;
  status = database.IngestExternalFile(handle_.get(), {path}, ingestion);
  // The inputs of a compaction that ended during the ingestion would remain until the next one.
  check_status(database.DisableFileDeletions());
  check_status(database.EnableFileDeletions(/*force=*/false));
  return status;
}

// This bounds the number of files that a load reads, and keeps deletions from taking the space that
// their compaction needs.
void ColumnFamily::wait_for_compaction() const {
  const auto count_batches = [&] {
    std::string count = "0";
    database_->handle->GetProperty(handle_.get(),
                                   rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &count);
    return std::stoull(count);
  };
  while (!database_->is_closing && compactor_->is_making_progress() &&
         (count_batches() >= 4 * database_->max_run_count ||
          database_->measure_disk_budget().is_critical())) {
    std::this_thread::sleep_for(compaction_poll_interval);
  }
}

void ColumnFamily::erase_contents() {
  compactor_.reset();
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
    for (const rocksdb::LevelMetaData& level : metadata.levels) {
      for (const rocksdb::SstFileMetaData& file : level.files) {
        oldest_file = file.name;
      }
    }
    if (oldest_file.empty()) {
      return;
    }
    check_status(database.DeleteFile(oldest_file));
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

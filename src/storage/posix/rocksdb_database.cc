#include "storage/posix/rocksdb_database.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <utility>

#include "common/check.h"
#include "storage/posix/file_operations.h"
#include "storage/posix/worker_pool.h"
#include "storage/store_keys.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

// Present in a store in which a running process found corruption. Contains the reason.
constexpr const char* corruption_file_name = "CORRUPT";

constexpr std::int64_t deleted_bytes_per_second = 512 * mebibyte;

// Makes the Bloom filters answer whether a file has any cell of a record.
class RecordPrefixExtractor final : public rocksdb::SliceTransform {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.RecordPrefix.1"; }
  [[nodiscard]] rocksdb::Slice Transform(const rocksdb::Slice& key) const override {
    return {key.data(), get_record_prefix_size(key.ToStringView())};
  }
  [[nodiscard]] bool InDomain(const rocksdb::Slice& key) const override {
    return get_record_prefix_size(key.ToStringView()) > 0;
  }
};

const std::string first_key_property = "tandemkv.first_key";
const std::string last_key_property = "tandemkv.last_key";

// Notes the first and last key of each table file without a range deletion, for may_overlap.
class KeyRangeCollector final : public rocksdb::TablePropertiesCollector {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.KeyRange.1"; }
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             std::uint64_t /*file_size*/) override {
    has_range_deletion_ |= type == rocksdb::kEntryRangeDeletion;
    last_key_ = key.ToStringView();
    if (first_key_.empty()) {
      first_key_ = last_key_;
    }
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (!has_range_deletion_) {
      properties->emplace(first_key_property, first_key_);
      properties->emplace(last_key_property, last_key_);
    }
    return {};
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }

 private:
  std::string first_key_;
  std::string last_key_;
  bool has_range_deletion_ = false;
};

class KeyRangeCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.KeyRange.1"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new KeyRangeCollector;
  }
};

class BackgroundListener final : public rocksdb::EventListener {
 public:
  explicit BackgroundListener(fs::path directory) : directory_(std::move(directory)) {}

  void OnSubcompactionBegin(const rocksdb::SubcompactionJobInfo& /*job*/) override {
    set_thread_nice_value(background_nice_value);
  }
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                         rocksdb::Status* status) override {
    check_store_status(*status, directory_);
  }

 private:
  const fs::path directory_;
};

// False for tmpfs before Linux 6.6.
bool supports_direct_io(const fs::path& directory) {
  return FileDescriptor(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_DIRECT | O_CLOEXEC, 0))
      .is_open();
}

// journal/record-store.md has the measurements behind these values.
rocksdb::Options make_database_options(const RocksdbStoreOptions& store_options) {
  rocksdb::BlockBasedTableOptions table;
  table.format_version = 5;
  table.checksum = rocksdb::kXXH3;
  table.block_size = 16 * kibibyte;
  // A record that continues into a second block is read with one more request, not one per block.
  table.num_file_reads_for_auto_readahead = 1;
  table.initial_auto_readahead_size = 32 * kibibyte;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.whole_key_filtering = false;
  // Partitioned indexes and filters are paged through the cache, which then bounds all three.
  table.block_cache =
      rocksdb::NewLRUCache(store_options.block_cache_bytes, /*num_shard_bits=*/2,
                           /*strict_capacity_limit=*/false, /*high_pri_pool_ratio=*/0.9);
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.prefix_extractor = std::make_shared<RecordPrefixExtractor>();
  options.table_properties_collector_factories = {std::make_shared<KeyRangeCollectorFactory>()};
  options.listeners.push_back(std::make_shared<BackgroundListener>(store_options.directory));
  options.compression = rocksdb::kNoCompression;
  options.bottommost_compression = rocksdb::kLZ4Compression;
  // Checkpoints overwrite few cells of many records, so leveled compaction would mostly rewrite
  // unchanged cells.
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compaction_options_universal.size_ratio = 20;
  options.compaction_options_universal.max_size_amplification_percent = 50;
  // These three count sorted runs. Each batch is one, but with many shards most do not overlap.
  // More runs save compactions and make every cold load slower.
  const auto run_count = static_cast<int>(std::min(
      12 + 4 * std::min<std::size_t>(store_options.shard_count, 20), store_options.max_run_count));
  options.level0_file_num_compaction_trigger = run_count;
  options.level0_slowdown_writes_trigger = 3 * run_count;
  options.level0_stop_writes_trigger = 4 * run_count;
  options.target_file_size_base = 256 * mebibyte;
  // Leaves the page cache to the loads.
  options.use_direct_io_for_flush_and_compaction = supports_direct_io(store_options.directory);
  options.compaction_readahead_size = store_options.compaction_readahead_bytes;
  // A WAL write queues behind one such write per thread (journal/disk-stalls.md).
  options.writable_file_max_buffer_size = 256 * kibibyte;
  // One flush and two compactions, so that a full compaction does not block the small ones.
  options.max_background_jobs = 3;
  options.bytes_per_sync = mebibyte;  // Avoids bursts of writeback that delay WAL commits.
  options.avoid_unnecessary_blocking_io = true;  // A load never deletes obsolete files.
  options.max_open_files = -1;                   // Spares a load one cache lookup per file.
  options.sst_file_manager.reset(rocksdb::NewSstFileManager(
      options.env, /*info_log=*/nullptr, /*trash_dir=*/"", deleted_bytes_per_second,
      /*delete_existing_trash=*/true, /*status=*/nullptr, /*max_trash_db_ratio=*/2,
      max_freed_bytes));
  options.max_file_opening_threads = 4;
  options.skip_stats_update_on_db_open = true;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * mebibyte;
  options.max_log_file_size = 4 * mebibyte;
  options.keep_log_file_num = 2;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// RocksDB reports a missing file as either kind of error, and wraps other I/O errors in Corruption.
bool is_corruption(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  return status.IsPathNotFound() || text.find("No such file") != std::string::npos ||
         (status.IsCorruption() && text.find("IO error") == std::string::npos);
}

rocksdb::Status open_handle(const RocksdbStoreOptions& options, RocksdbDatabase& database) {
  const fs::path& directory = options.directory;
  if (exists(directory / corruption_file_name)) {
    std::string reason;
    std::getline(std::ifstream(directory / corruption_file_name), reason);
    return rocksdb::Status::Corruption(
        fmt::format("its file {} records an earlier error", corruption_file_name), reason);
  }
  // RocksDB would create an empty database and delete the table files.
  if (!exists(directory / "CURRENT") &&
      std::any_of(fs::directory_iterator(directory), {},
                  [](const auto& entry) { return entry.path().extension() == ".sst"; })) {
    return rocksdb::Status::Corruption("the file CURRENT is missing");
  }
  rocksdb::DB* handle = nullptr;
  rocksdb::Status status = rocksdb::DB::Open(make_database_options(options), directory, &handle);
  database.handle.reset(handle);
  return status;
}

fs::path get_set_aside_path(const fs::path& directory, int number) {
  return fmt::format("{}.corrupt-{}", canonical(directory).native(), number);
}

Result<RocksdbDatabase> lock_and_open_database(const RocksdbStoreOptions& options) {
  const fs::path& directory = options.directory;
  Result<FileDescriptor> lock = lock_directory(directory);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  RocksdbDatabase database = {directory, std::move(*lock)};
  const rocksdb::Status status = open_handle(options, database);
  if (status.ok()) {
    database.has_set_aside_predecessor = exists(get_set_aside_path(directory, 1));
    return database;
  }
  if (!is_corruption(status)) {
    return make_error(ErrorCode::IoError, "cannot open the record store {}: {}", directory.native(),
                      status.ToString());
  }
  if (!options.can_set_aside_corrupt_store) {
    return make_error(ErrorCode::IoError,
                      "the record store {} is corrupt and no other replica can rebuild it; repair "
                      "it or restore a backup ({})",
                      directory.native(), status.ToString());
  }
  int number = 1;
  while (exists(get_set_aside_path(directory, number))) {
    ++number;
  }
  const fs::path new_path = get_set_aside_path(directory, number);
  spdlog::error("moving the corrupt record store {} to {} ({})", directory.native(),
                new_path.native(), status.ToString());
  const fs::path old_path = canonical(directory);  // directory may be a symbolic link.
  rename(old_path, new_path);
  create_directory(old_path, new_path);
  if (Status sync_status = sync_directory_entries(old_path.parent_path()); !sync_status.is_ok()) {
    return sync_status;
  }
  RocksdbStoreOptions retry_options = options;
  retry_options.can_set_aside_corrupt_store = false;
  return lock_and_open_database(retry_options);
}

}  // namespace

Result<RocksdbDatabase> open_database(const RocksdbStoreOptions& options) {
  try {
    return lock_and_open_database(options);
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::IoError, "cannot open the record store: {}", error.what());
  }
}

bool may_overlap(const rocksdb::TableProperties& table, const KeyRange& range) {
  const rocksdb::UserCollectedProperties& properties = table.user_collected_properties;
  const auto first_key = properties.find(first_key_property);
  return first_key == properties.end() ||
         (first_key->second < range.end && properties.at(last_key_property) >= range.begin);
}

void check_store_status(const rocksdb::Status& status, const fs::path& directory) {
  if (status.ok()) {
    return;
  }
  if (is_corruption(status)) {
    // If this fails or is lost, the next process finds the corruption again.
    std::ofstream(directory / corruption_file_name) << status.ToString() << '\n';
  }
  exit_on_storage_error(fmt::format("record store {}: {}", directory.native(), status.ToString()));
}

}  // namespace tandemkv

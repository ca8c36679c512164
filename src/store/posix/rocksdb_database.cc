#include "store/posix/rocksdb_database.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_manager.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>

#include "common/check.h"
#include "runtime/file_operations.h"
#include "store/posix/retrying_file_system.h"
#include "store/posix/table_layout.h"
#include "store/posix/table_tails.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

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

// RocksDB reports a missing file as either kind of error, and wraps other I/O errors in Corruption.
// Of those only a failed read is damage, unlike a lack of permissions, descriptors or space.
bool is_damage(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  const auto has_text = [&](const char* part) { return text.find(part) != std::string::npos; };
  return status.IsPathNotFound() || has_text("No such file") || has_text("While pread") ||
         has_text("While reading") || (status.IsCorruption() && !has_text("IO error"));
}

class BackgroundListener final : public rocksdb::EventListener {
 public:
  explicit BackgroundListener(RocksdbDatabase& database) : database_(database) {}

  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& table) override {
    if (table.status.ok()) {
      copy_table_tail(table.file_path, table.table_properties);
    }
  }
  void OnExternalFileIngested(rocksdb::DB* /*handle*/,
                              const rocksdb::ExternalFileIngestionInfo& table) override {
    copy_table_tail(table.internal_file_path, table.table_properties);
  }
  void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& table) override {
    remove_tail_copy(table.file_path);
  }
  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && is_damage(*status)) {
      spdlog::error("a compaction cannot read the record store: {}", status->ToString());
      database_.has_failed_compaction = true;
      *status = {};  // The compaction has changed nothing, so the database stays writable.
    }
    if (status->IsNoSpace() &&
        (reason == rocksdb::BackgroundErrorReason::kCompaction || database_.is_closing)) {
      *status = {};  // The Compactor repeats it.
    }
    check_store_status(*status, database_.directory);
  }

 private:
  RocksdbDatabase& database_;
};

// RocksDB's own log file would bypass the retries, and take space from the reserve.
class DiscardingLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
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
  table.flush_block_policy_factory = make_group_block_policy();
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
  options.table_properties_collector_factories = {make_group_collector()};
  options.info_log = std::make_shared<DiscardingLogger>();
  options.disable_auto_compactions = true;  // See Compactor.
  options.sst_partitioner_factory = make_step_partitioner();
  options.num_levels = last_level + 1;
  options.compression = rocksdb::kNoCompression;
  // These three apply to the compaction that upgrades data format 2.
  options.bottommost_compression = rocksdb::kLZ4Compression;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.target_file_size_base = 256 * mebibyte;
  // Leaves the page cache to the loads.
  options.use_direct_io_for_flush_and_compaction = supports_direct_io(store_options.directory);
  options.compaction_readahead_size = store_options.compaction_readahead_bytes;
  // A WAL write queues behind one such write per thread (journal/disk-stalls.md).
  options.writable_file_max_buffer_size = 256 * kibibyte;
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
  options.max_manifest_file_size = 2 * mebibyte;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

fs::path get_set_aside_path(const fs::path& directory, int number) {
  return fmt::format("{}.corrupt-{}", canonical(directory).native(), number);
}

// Sets family to the column family with the store's contents, and erases the others.
rocksdb::Status open_family(const RocksdbStoreOptions& store_options,
                            const std::shared_ptr<RocksdbDatabase>& database,
                            std::shared_ptr<ColumnFamily>& family) {
  const fs::path& directory = database->directory;
  rocksdb::Options options = make_database_options(store_options);
  options.env = database->environment.get();
  options.listeners.push_back(std::make_shared<BackgroundListener>(*database));
  std::vector<std::string> names = {rocksdb::kDefaultColumnFamilyName};
  if (exists(directory / "CURRENT")) {
    if (auto status = rocksdb::DB::ListColumnFamilies(options, directory, &names); !status.ok()) {
      return status;
    }
  } else if (has_file_with_extension(directory, ".sst")) {
    // RocksDB would create an empty database and delete the table files.
    return rocksdb::Status::Corruption("the file CURRENT is missing");
  }
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  descriptors.reserve(names.size());
  for (const std::string& name : names) {
    descriptors.emplace_back(name, options);
  }
  rocksdb::DB* handle = nullptr;
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  if (auto status = rocksdb::DB::Open(options, directory, descriptors, &handles, &handle);
      !status.ok()) {
    return status;
  }
  database->handle.reset(handle);
  std::ranges::sort(handles, {}, &rocksdb::ColumnFamilyHandle::GetID);
  std::vector<std::shared_ptr<ColumnFamily>> families;
  families.reserve(handles.size());
  for (rocksdb::ColumnFamilyHandle* family_handle : handles) {
    families.push_back(std::make_shared<ColumnFamily>(database, family_handle));
  }
  auto current = families.end() - 1;
  for (; current != families.begin(); --current) {
    const Result<std::string> completion = (*current)->read_value(rewrite_completion_key);
    // Only a table file that has the key can fail this read.
    if (!completion.is_ok() || !completion->empty()) {
      break;
    }
  }
  family = *current;
  families.erase(current);
  std::ranges::for_each(families, &ColumnFamily::erase_contents);
  return {};
}

rocksdb::Status prepare_family(ShardId last_shard, OpenedDatabase& opened) {
  ColumnFamily& family = *opened.family;
  const RocksdbDatabase& database = *family.get_database();
  for (const std::string& key : list_metadata_keys(last_shard)) {
    if (const Result<std::string> value = family.read_value(key); !value.is_ok()) {
      return rocksdb::Status::Corruption("unreadable metadata", value.get_status().message);
    }
  }
  rocksdb::TablePropertiesCollection tables;
  rocksdb::Status status = database.handle->GetPropertiesOfAllTables(family.get_handle(), &tables);
  if (!status.ok()) {
    return status;
  }
  update_tail_copies(database.directory, tables);
  opened.has_lost_contents = tables.empty() && exists(get_set_aside_path(database.directory, 1));
  bool has_format_2_range_deletion = false;
  for (const auto& [name, table] : tables) {
    opened.highest_generation = std::max(opened.highest_generation, get_highest_generation(*table));
    has_format_2_range_deletion |= table->num_range_deletions > 0 && !has_group_list(*table);
  }
  // Data format 2 wrote into ranges that it had deleted, and reads now ignore range deletions.
  if (has_format_2_range_deletion) {
    spdlog::info("compacting the record store once, to upgrade it from data format 2");
    status = database.handle->CompactRange({}, family.get_handle(), nullptr, nullptr);
  }
  if (status.ok()) {
    family.start_compaction();
  }
  return status;
}

Result<OpenedDatabase> lock_and_open_database(const RocksdbStoreOptions& options) {
  const fs::path& directory = options.directory;
  Result<FileDescriptor> lock = lock_directory(directory);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  const auto database = std::make_shared<RocksdbDatabase>();
  database->directory = directory;
  database->lock = std::move(*lock);
  database->disk_space = options.disk_space;
  // Each batch is a sorted run, but with many shards most do not overlap. More runs save
  // compactions and make every cold load slower.
  database->max_run_count =
      std::min(12 + 4 * std::min<std::size_t>(options.shard_count, 20), options.max_run_count);
  database->environment = make_retrying_environment(*database);
  rocksdb::Status status;
  for (const bool is_retry : {false, true}) {
    OpenedDatabase opened;
    status = open_family(options, database, opened.family);
    if (status = status.ok() ? prepare_family(options.last_shard, opened) : status; status.ok()) {
      return opened;
    }
    opened.family.reset();
    database->handle.reset();
    if (is_retry || !restore_table_tails(directory)) {
      break;
    }
  }
  if (!is_damage(status)) {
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

Result<OpenedDatabase> open_database(const RocksdbStoreOptions& options) {
  try {
    return lock_and_open_database(options);
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::IoError, "cannot open the record store: {}", error.what());
  }
}

}  // namespace tandemkv

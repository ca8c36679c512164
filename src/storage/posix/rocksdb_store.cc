#include "storage/posix/rocksdb_store.h"

#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>

#include <atomic>
#include <chrono>
#include <limits>
#include <thread>
#include <utility>

#include "storage/posix/rocksdb_database.h"
#include "storage/posix/worker_pool.h"
#include "storage/store_batch.h"
#include "storage/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// A cold load blocks its thread, so this is the read queue depth at the disk.
constexpr std::size_t load_thread_count = 8;
constexpr std::size_t scan_readahead_bytes = 256 * kibibyte;
constexpr auto write_stall_poll_interval = std::chrono::milliseconds(10);

// Keeps the database open, since a snapshot may outlive the store.
struct RocksdbSnapshot final : StoreSnapshot {
  explicit RocksdbSnapshot(std::shared_ptr<const RocksdbDatabase> owner)
      : database(std::move(owner)), snapshot(database->handle.get()) {}

  std::shared_ptr<const RocksdbDatabase> database;
  mutable rocksdb::ManagedSnapshot snapshot;
};

std::size_t get_result_bytes(const ScanResult& result) { return result.pairs.get_capacity(); }
std::size_t get_result_bytes(const std::shared_ptr<const StoreSnapshot>& /*result*/) { return 0; }

// Runs compute_value in pool and passes its result to callback on the event loop.
template <typename Value>
void submit_query(WorkerPool& pool, auto compute_value, std::function<void(Value)> callback) {
  auto result = std::make_shared<Value>();
  Value* const output = result.get();
  pool.submit_sized_job(
      [output, compute_value = std::move(compute_value)] {
        *output = compute_value();
        return get_result_bytes(*output);
      },
      [result = std::move(result), callback = std::move(callback)] {
        callback(std::move(*result));
      });
}

class RocksdbStore final : public RecordStore {
 public:
  RocksdbStore(RocksdbDatabase database, std::size_t max_loaded_bytes, EventLoop& loop)
      : database_(std::make_shared<RocksdbDatabase>(std::move(database))),
        handle_(*database_->handle),
        has_lost_contents_(database_->has_set_aside_predecessor && is_empty()),
        load_workers_(loop, "store-load", load_thread_count, 0, max_loaded_bytes),
        scan_worker_(loop, "store-scan", 1, background_nice_value),
        write_worker_(loop, "store-write", 1, background_nice_value) {}
  ~RocksdbStore() override { is_closing_ = true; }

  [[nodiscard]] bool has_lost_contents() const override { return has_lost_contents_; }

  std::optional<std::string> read_value(std::string_view key) override {
    std::string value;
    const rocksdb::Status status = handle_.Get({}, key, &value);
    if (status.IsNotFound()) {
      return std::nullopt;
    }
    check_status(status);
    return value;
  }

  void load_record(std::string record_prefix, ScanCallback callback) override {
    submit_query(
        load_workers_,
        [this, record_prefix = std::move(record_prefix)] {
          return read_range({}, get_prefix_range(record_prefix),
                            std::numeric_limits<std::size_t>::max());
        },
        std::move(callback));
  }

  void scan_range(KeyRange range, std::size_t max_bytes,
                  std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) override {
    submit_query(
        scan_worker_,
        [this, range = std::move(range), max_bytes, snapshot = std::move(snapshot)] {
          rocksdb::ReadOptions options;
          options.total_order_seek = true;
          options.fill_cache = false;
          options.readahead_size = std::min(max_bytes, scan_readahead_bytes);
          if (snapshot) {
            options.snapshot = static_cast<const RocksdbSnapshot&>(*snapshot).snapshot.snapshot();
          }
          return read_range(options, range, max_bytes);
        },
        std::move(callback));
  }

  void write_batch(StoreBatch batch, std::function<void()> callback) override {
    has_lost_contents_ = has_lost_contents_ && batch.pairs.is_empty();
    write_worker_.submit_job(
        [this, batch = std::make_shared<StoreBatch>(std::move(batch))] {
          delete_ranges(batch->deleted_ranges);
          ingest_pairs(sort_pairs(batch->pairs.get_view()));
        },
        std::move(callback));
  }

  void open_snapshot(SnapshotCallback callback) override {
    submit_query(
        write_worker_, [this] { return std::make_shared<RocksdbSnapshot>(database_); },
        std::move(callback));
  }

 private:
  void check_status(const rocksdb::Status& status) const {
    check_store_status(status, database_->directory);
  }

  [[nodiscard]] bool is_empty() const {
    rocksdb::ColumnFamilyMetaData metadata;
    handle_.GetColumnFamilyMetaData(&metadata);
    return metadata.file_count == 0;
  }

  [[nodiscard]] ScanResult read_range(rocksdb::ReadOptions options, const KeyRange& range,
                                      std::size_t max_bytes) const {
    const rocksdb::Slice end(range.end);
    options.iterate_upper_bound = &end;
    // An iterator would otherwise seek in every file of level 0, whatever its keys.
    options.table_filter = [&](const rocksdb::TableProperties& table) {
      return may_overlap(table, range);
    };
    const std::unique_ptr<rocksdb::Iterator> iterator(handle_.NewIterator(options));
    ScanResult result;
    for (iterator->Seek(range.begin); iterator->Valid(); iterator->Next()) {
      if (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes) {
        result.next_key = iterator->key().ToString();
        break;
      }
      encode_fields(result.pairs,
                    StorePair{iterator->key().ToStringView(), iterator->value().ToStringView()});
    }
    check_status(iterator->status());
    return result;
  }

  // The next full compaction reclaims the space.
  void delete_ranges(const std::vector<KeyRange>& ranges) {
    if (ranges.empty()) {
      return;
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    for (const KeyRange& range : ranges) {
      check_status(
          handle_.DeleteRange(options, handle_.DefaultColumnFamily(), range.begin, range.end));
    }
    check_status(handle_.Flush({}));
  }

  // Writes one table file and adds it to the database, which bypasses the memtable.
  void ingest_pairs(const std::vector<StorePair>& pairs) {
    if (pairs.empty()) {
      return;
    }
    const std::string path = database_->directory / "batch.ingest";
    // After a crash, a file at this path may be a second link to a live table file.
    std::error_code ignored_error;
    std::filesystem::remove(path, ignored_error);
    const rocksdb::Options options = get_ingestion_options();
    rocksdb::EnvOptions file_options(options);
    file_options.use_direct_writes = options.use_direct_io_for_flush_and_compaction;
    rocksdb::SstFileWriter writer(file_options, options, nullptr,
                                  /*invalidate_page_cache=*/false);
    check_status(writer.Open(path));
    for (const auto& [key, value] : pairs) {
      check_status(value.empty() ? writer.Delete(key) : writer.Put(key, value));
    }
    check_status(writer.Finish());
    wait_for_compaction();
    // While a snapshot exists, the file goes to level 0 with a new sequence number. Otherwise
    // RocksDB 7.8 reuses that of a lower level, which an older version of a key may also have.
    const rocksdb::ManagedSnapshot snapshot(&handle_);
    rocksdb::IngestExternalFileOptions ingestion;
    ingestion.move_files = true;
    ingestion.write_global_seqno = false;
    check_status(handle_.IngestExternalFile({path}, ingestion));
    // The inputs of a compaction that ended during the ingestion would remain until the next one.
    check_status(handle_.DisableFileDeletions());
    check_status(handle_.EnableFileDeletions(/*force=*/false));
  }

  [[nodiscard]] rocksdb::Options get_ingestion_options() const {
    rocksdb::Options options = handle_.GetOptions();
    // SstFileWriter would apply it to every file.
    options.bottommost_compression = rocksdb::kDisableCompressionOption;
    return options;
  }

  // Ingestion ignores RocksDB's write stalls, which bound the number of files that a load reads.
  void wait_for_compaction() {
    std::uint64_t is_stopped = 0;
    while (!is_closing_ &&
           handle_.GetIntProperty(rocksdb::DB::Properties::kIsWriteStopped, &is_stopped) &&
           is_stopped != 0) {
      std::this_thread::sleep_for(write_stall_poll_interval);
    }
  }

  const std::shared_ptr<const RocksdbDatabase> database_;
  rocksdb::DB& handle_;
  bool has_lost_contents_;
  std::atomic<bool> is_closing_ = false;
  // Last, so that the jobs end before the other members are destroyed.
  WorkerPool load_workers_;
  WorkerPool scan_worker_;
  WorkerPool write_worker_;
};

}  // namespace

Result<std::unique_ptr<RecordStore>> open_rocksdb_store(const RocksdbStoreOptions& options,
                                                        EventLoop& loop) {
  Result<RocksdbDatabase> database = open_database(options);
  if (!database.is_ok()) {
    return database.get_status();
  }
  return {std::make_unique<RocksdbStore>(std::move(*database), options.max_loaded_bytes, loop)};
}

}  // namespace tandemkv

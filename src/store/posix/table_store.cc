#include "store/posix/table_store.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/keys.h"
#include "runtime/file_operations.h"
#include "runtime/worker_pool.h"
#include "store/posix/store_opening.h"
#include "store/posix/store_reads.h"
#include "store/posix/write_thread.h"

namespace tandemkv {
namespace {

constexpr std::size_t load_readahead_bytes = 64 * kibibyte;
constexpr std::size_t scan_readahead_bytes = 128 * kibibyte;

struct TableSnapshot final : StoreSnapshot {
  PartitionList partitions;
};

std::size_t get_result_bytes(const Result<ScanResult>& result) {
  return result.is_ok() ? result->pairs.get_capacity() : 0;
}
std::size_t get_result_bytes(const auto& /*result*/) { return 0; }

class TableStore final : public RecordStore {
 public:
  TableStore(std::unique_ptr<OpenedStore> store, const TableStoreOptions& options, EventLoop& loop)
      : RecordStore(store->catalog.get_highest_generation()),
        loop_(loop),
        store_(std::move(store)),
        index_cache_(options.index_cache_bytes),
        load_workers_(loop, "store-load", load_concurrency, 0, options.max_loaded_bytes),
        scan_worker_(loop, "store-scan", 1, background_nice_value),
        write_thread_(*store_, [this](const std::string& first_key, const Status& error) {
          post_callback([this, first_key, error] { report_read(first_key, error); });
        }) {}
  ~TableStore() override { *is_alive_ = false; }

  [[nodiscard]] bool has_lost_contents() const override { return store_->has_lost_contents; }

  std::optional<std::string> read_value(std::string_view key) override {
    Result<std::string> value = read_current_value(key);
    if (!value.is_ok()) {
      exit_on_storage_error(value.get_status().message);
    }
    return value->empty() ? std::nullopt : std::optional(std::move(*value));
  }

  void load_value(std::string key, ValueCallback callback) override {
    submit_read(
        scan_worker_, {std::move(key), {}},
        [this](const KeyRange& keys) { return read_current_value(keys.begin); },
        std::move(callback));
  }

  void load_cells(KeyRange range, std::size_t max_pair_count, ScanCallback callback) override {
    const auto read_cells = [this, max_pair_count](const KeyRange& keys) {
      const std::string_view begin = keys.begin;
      return read_range(store_->directory, *store_->catalog.get_partitions(),
                        {.begin = begin,
                         .end = keys.end,
                         .readahead_bytes = load_readahead_bytes,
                         .record_hash = hash_bytes(begin.substr(0, get_record_prefix_size(begin))),
                         .index_cache = &index_cache_},
                        max_load_bytes, max_pair_count);
    };
    submit_read(load_workers_, std::move(range), read_cells, std::move(callback));
  }

  void scan_range(KeyRange range, std::size_t max_bytes,
                  std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) override {
    const auto read_pairs = [this, snapshot = std::move(snapshot),
                             max_bytes](const KeyRange& keys) {
      const std::shared_ptr<const PartitionList> current = store_->catalog.get_partitions();
      return read_range(
          store_->directory,
          snapshot ? static_cast<const TableSnapshot&>(*snapshot).partitions : *current,
          {.begin = keys.begin,
           .end = keys.end,
           .readahead_bytes = std::min(max_bytes, scan_readahead_bytes),
           .index_cache = &index_cache_},
          max_bytes, SIZE_MAX);
    };
    submit_read(scan_worker_, std::move(range), read_pairs, std::move(callback));
  }

  void write_batch(StoreBatch batch, std::function<void()> callback) override {
    store_->has_lost_contents &= batch.pairs.is_empty();
    write_thread_.submit_batch(std::move(batch), [this, callback = std::move(callback)]() mutable {
      post_callback(std::move(callback));
    });
  }

  void open_snapshot(KeyRange range, SnapshotCallback callback) override {
    write_thread_.submit_batch({}, [this, range, callback = std::move(callback)]() mutable {
      auto snapshot = std::make_shared<TableSnapshot>();
      const std::shared_ptr<const PartitionList> partitions = store_->catalog.get_partitions();
      for (auto partition = find_partition(*partitions, range.begin);
           partition != partitions->end() && (*partition)->first_key < range.end; ++partition) {
        snapshot->partitions.push_back(*partition);
      }
      post_callback([callback = std::move(callback), snapshot] { callback(snapshot); });
    });
  }

 private:
  Result<std::string> read_current_value(std::string_view key) {
    return read_newest_value(store_->directory, *store_->catalog.get_partitions(), key,
                             &index_cache_);
  }

  // Thread-safe.
  void post_callback(std::function<void()> callback) {
    loop_.post_task([is_alive = is_alive_, callback = std::move(callback)] {
      if (*is_alive) {
        callback();
      }
    });
  }

  // Runs read_keys in pool and passes its result to callback on the event loop.
  template <typename Value>
  void submit_read(WorkerPool& pool, KeyRange keys, auto read_keys,
                   std::function<void(Result<Value>)> callback) {
    struct Read {
      KeyRange keys;
      std::optional<Result<Value>> result;
    };
    const auto read = std::make_shared<Read>(Read{std::move(keys)});
    const std::uint64_t load_id = &pool == &load_workers_ ? begin_load() : 0;
    pool.submit_sized_job(
        [read, read_keys = std::move(read_keys)] {
          return get_result_bytes(read->result.emplace(read_keys(read->keys)));
        },
        [this, read, load_id, callback = std::move(callback)] {
          end_load(load_id);
          Result<Value>& result = read->result.value();
          report_read(read->keys.begin, result.get_status());
          callback(std::move(result));
        });
  }

  EventLoop& loop_;
  // Read and written on the loop's thread, by callbacks that may outlive the store.
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  const std::unique_ptr<OpenedStore> store_;
  IndexCache index_cache_;
  // Last, so that the jobs end before the other members are destroyed.
  WorkerPool load_workers_;
  WorkerPool scan_worker_;
  WriteThread write_thread_;
};

}  // namespace

Result<std::unique_ptr<RecordStore>> open_table_store(const TableStoreOptions& options,
                                                      EventLoop& loop) {
  Result<std::unique_ptr<OpenedStore>> store = open_store_files(options);
  if (!store.is_ok()) {
    return store.get_status();
  }
  return {std::make_unique<TableStore>(std::move(*store), options, loop)};
}

}  // namespace tandemkv

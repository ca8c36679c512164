#include "store/posix/rocksdb_store.h"

#include <rocksdb/snapshot.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/file_operations.h"
#include "runtime/worker_pool.h"
#include "store/posix/rocksdb_database.h"
#include "store/posix/store_rewrite.h"
#include "store/store_batch.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// Keeps its column family open, since a snapshot may outlive a rewrite or the store.
struct RocksdbSnapshot final : StoreSnapshot {
  explicit RocksdbSnapshot(std::shared_ptr<const ColumnFamily> owner)
      : family(std::move(owner)), snapshot(family->get_database()->handle.get()) {}

  std::shared_ptr<const ColumnFamily> family;
  mutable rocksdb::ManagedSnapshot snapshot;
};

std::size_t get_result_bytes(const Result<ScanResult>& result) {
  return result.is_ok() ? result->pairs.get_capacity() : 0;
}
std::size_t get_result_bytes(const auto& /*result*/) { return 0; }

// Runs compute_value in pool and passes its result to callback on the event loop.
template <typename Value>
void submit_query(WorkerPool& pool, auto compute_value, std::function<void(Value)> callback) {
  auto result = std::make_shared<std::optional<Value>>();
  std::optional<Value>* const output = result.get();
  pool.submit_sized_job(
      [output, compute_value = std::move(compute_value)] {
        return get_result_bytes(output->emplace(compute_value()));
      },
      [result = std::move(result), callback = std::move(callback)] {
        callback(std::move(result->value()));
      });
}

class RocksdbStore final : public RecordStore {
 public:
  RocksdbStore(OpenedDatabase opened, std::size_t max_loaded_bytes, EventLoop& loop)
      : RecordStore(opened.highest_generation),
        database_(opened.family->get_database()),
        rewrite_step_bytes_(max_loaded_bytes),
        has_lost_contents_(opened.has_lost_contents),
        read_family_(opened.family),
        write_family_(std::move(opened.family)),
        load_workers_(loop, "store-load", load_concurrency, 0, max_loaded_bytes),
        scan_worker_(loop, "store-scan", 1, background_nice_value),
        write_worker_(loop, "store-write", 1, background_nice_value) {}
  ~RocksdbStore() override { database_->is_closing = true; }

  [[nodiscard]] bool has_lost_contents() const override { return has_lost_contents_; }

  std::optional<std::string> read_value(std::string_view key) override {
    Result<std::string> value = read_family_->read_value(key);
    if (!value.is_ok()) {
      exit_on_storage_error(value.get_status().message);
    }
    return value->empty() ? std::nullopt : std::optional(std::move(*value));
  }

  void load_value(std::string key, ValueCallback callback) override {
    submit_read(
        scan_worker_, {std::move(key), {}},
        [family = read_family_](const KeyRange& range) { return family->read_value(range.begin); },
        std::move(callback));
  }

  void load_cells(KeyRange range, std::size_t max_pair_count, ScanCallback callback) override {
    submit_read(
        load_workers_, std::move(range),
        [family = read_family_, max_pair_count](const KeyRange& keys) {
          return family->read_range({}, keys, max_load_bytes, max_pair_count);
        },
        std::move(callback));
  }

  void scan_range(KeyRange range, std::size_t max_bytes,
                  std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) override {
    const auto frozen = std::static_pointer_cast<const RocksdbSnapshot>(snapshot);
    submit_read(
        scan_worker_, std::move(range),
        [family = frozen ? frozen->family : read_family_, frozen, max_bytes](const KeyRange& keys) {
          rocksdb::ReadOptions options = make_scan_options(max_bytes);
          options.snapshot = frozen ? frozen->snapshot.snapshot() : nullptr;
          return family->read_range(options, keys, max_bytes);
        },
        std::move(callback));
  }

  void write_batch(StoreBatch batch, std::function<void()> callback) override {
    has_lost_contents_ = has_lost_contents_ && batch.pairs.is_empty();
    write_worker_.submit_job(
        [this, batch = std::make_shared<StoreBatch>(std::move(batch))] { apply_batch(*batch); },
        std::move(callback));
  }

  void open_snapshot(SnapshotCallback callback) override {
    submit_query(
        write_worker_, [this] { return std::make_shared<RocksdbSnapshot>(write_family_); },
        std::move(callback));
  }

  [[nodiscard]] bool needs_rewrite() const override {
    return is_compaction_stopped_ || database_->has_failed_compaction;
  }

  void rewrite_contents(LiveKeys live_keys, std::function<void(bool)> callback) override {
    is_compaction_stopped_ = true;
    write_worker_.submit_job(
        [this, live_keys = std::move(live_keys)] {
          write_family_->stop_compaction();
          rewrite_.emplace(write_family_, live_keys);
        },
        [] {});
    continue_rewrite(std::move(callback));
  }

 private:
  template <typename Value>
  void submit_read(WorkerPool& pool, KeyRange keys, auto read_keys,
                   std::function<void(Result<Value>)> callback) {
    const auto range = std::make_shared<const KeyRange>(std::move(keys));
    const std::uint64_t load_id = &pool == &load_workers_ ? begin_load() : 0;
    submit_query<Result<Value>>(
        pool, [range, read_keys = std::move(read_keys)] { return read_keys(*range); },
        [this, range, load_id, callback = std::move(callback)](Result<Value> result) {
          end_load(load_id);
          report_read(range->begin, result.get_status());
          callback(std::move(result));
        });
  }

  // Batches that are submitted meanwhile are written between two steps.
  void continue_rewrite(std::function<void(bool)> callback) {
    submit_query<StoreRewrite::Step>(
        write_worker_, [this] { return run_rewrite_step(); },
        [this, callback = std::move(callback)](const StoreRewrite::Step& step) {
          if (step.status.is_ok() && !step.is_complete) {
            continue_rewrite(callback);
            return;
          }
          report_read(step.failed_key, step.status);
          // No job changes write_family_ before the next rewrite, and no later batch has called
          // back.
          read_family_ = write_family_;
          is_compaction_stopped_ = !step.is_complete;
          write_batch({}, [callback, is_complete = step.is_complete] { callback(is_complete); });
        });
  }

  // The remaining functions run in write_worker_.
  void apply_batch(const StoreBatch& batch) {
    const std::vector<StorePair> pairs = sort_pairs(batch.pairs.get_view());
    write_family_->write_batch(batch.deleted_ranges, pairs);
    if (rewrite_) {
      rewrite_->repeat_batch(batch.deleted_ranges, pairs);
    }
    std::erase_if(obsolete_families_, [](const std::shared_ptr<ColumnFamily>& family) {
      const bool is_unused = family.use_count() == 1;
      if (is_unused) {
        family->erase_contents();
      }
      return is_unused;
    });
  }

  StoreRewrite::Step run_rewrite_step() {
    StoreRewrite& rewrite = rewrite_.value();
    database_->has_failed_compaction = false;
    StoreRewrite::Step step = rewrite.run_step(rewrite_step_bytes_);
    if (step.is_complete || !step.status.is_ok()) {
      obsolete_families_.push_back(step.is_complete
                                       ? std::exchange(write_family_, rewrite.get_target())
                                       : rewrite.get_target());
      rewrite_.reset();
    }
    return step;
  }

  const std::shared_ptr<RocksdbDatabase> database_;
  const std::size_t rewrite_step_bytes_;
  // Of the event loop.
  bool has_lost_contents_;
  bool is_compaction_stopped_ = false;
  std::shared_ptr<const ColumnFamily> read_family_;
  // Of write_worker_.
  std::shared_ptr<ColumnFamily> write_family_;
  std::optional<StoreRewrite> rewrite_;
  std::vector<std::shared_ptr<ColumnFamily>> obsolete_families_;  // Reads may still use them.
  // Last, so that the jobs end before the other members are destroyed.
  WorkerPool load_workers_;
  WorkerPool scan_worker_;
  WorkerPool write_worker_;
};

}  // namespace

Result<std::unique_ptr<RecordStore>> open_rocksdb_store(const RocksdbStoreOptions& options,
                                                        EventLoop& loop) {
  Result<OpenedDatabase> database = open_database(options);
  if (!database.is_ok()) {
    return database.get_status();
  }
  return {std::make_unique<RocksdbStore>(std::move(*database), options.max_loaded_bytes, loop)};
}

}  // namespace tandemkv

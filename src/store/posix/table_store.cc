#include "store/posix/table_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "runtime/event_loop.h"
#include "runtime/file_operations.h"
#include "runtime/worker_pool.h"
#include "store/posix/store_opening.h"
#include "store/posix/write_threads.h"
#include "store/tables/store_reads.h"

namespace tandemkv {
namespace {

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
        load_workers_(loop, "store-load", load_concurrency, ThreadPriority::Foreground,
                      options.max_loaded_bytes),
        scan_worker_(loop, "store-scan", 1, ThreadPriority::Background) {
    if (!options.defers_writing) {
      start_write_threads();
    }
  }
  ~TableStore() override {
    *is_alive_ = false;
    if (const Status status = cancel_opening(*store_); !status.is_ok()) {
      spdlog::warn("{}", status.message);
    }
  }

  Status start_writing() override {
    Status status = finish_opening(*store_);
    if (status.is_ok()) {
      start_write_threads();
      report_missing_tables();
    }
    return status;
  }

  [[nodiscard]] bool has_lost_contents() const override { return store_->has_lost_contents; }

  std::optional<std::string> read_value(std::string_view key) override {
    Result<std::string> value = read_current_value(key, {});
    if (!value.is_ok()) {
      exit_on_storage_error(value.get_status().message);
    }
    return value->empty() ? std::nullopt : std::optional(std::move(*value));
  }

  void load_value(std::string key, ValueCallback callback) override {
    submit_read(
        scan_worker_, {std::move(key), {}},
        [this](const KeyRange& keys) {
          // A scrub loads the metadata to find its damage, which the cache would hide.
          IndexCache empty_cache(0);
          return read_current_value(
              keys.begin, {keys.begin.starts_with(metadata_prefix) ? &empty_cache : nullptr});
        },
        std::move(callback));
  }

  void load_cells(KeyRange range, std::size_t max_pair_count, ScanCallback callback) override {
    const auto read_cells = [this, max_pair_count](const KeyRange& keys) {
      return tandemkv::read_cells(store_->files, *store_->catalog.get_groups(), keys,
                                  max_pair_count);
    };
    submit_read(load_workers_, std::move(range), read_cells, std::move(callback));
  }

  [[nodiscard]] bool may_have_record(std::string_view record_prefix) override {
    return tandemkv::may_have_record(store_->files, *store_->catalog.get_groups(), record_prefix);
  }

  void scan_keys(KeyRange range, std::size_t max_bytes, ScanCallback callback) override {
    const auto read_pairs = [this, max_bytes](const KeyRange& keys, ScanProgress& progress) {
      return read_keys(store_->files, *store_->catalog.get_groups(), keys, max_bytes, &progress);
    };
    submit_scan(std::move(range), read_pairs, std::move(callback));
  }

  void scan_range(KeyRange range, std::size_t max_bytes,
                  std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) override {
    const auto read_pairs = [this, snapshot = std::move(snapshot), max_bytes](
                                const KeyRange& keys, ScanProgress& progress) {
      return read_range(store_->files, *store_->catalog.get_groups(),
                        static_cast<const TableSnapshot*>(snapshot.get()), keys, max_bytes,
                        &progress);
    };
    submit_scan(std::move(range), read_pairs, std::move(callback));
  }

  void set_urgent(bool is_urgent) override { write_threads_->set_urgent(is_urgent); }
  void set_backlog_ratio(double ratio) override {
    loop_.get_background_gate().set_backlog_ratio(ratio);
  }

  void write_batch(StoreBatch batch, std::function<void()> callback) override {
    store_->has_lost_contents &= batch.pairs.is_empty();
    write_threads_->submit_batch(
        std::move(batch),
        [this, callback = std::move(callback)]() mutable { post_callback(std::move(callback)); });
  }

  void open_snapshot(KeyRange range, SnapshotCallback callback) override {
    write_threads_->submit_batch({}, [this, range, callback = std::move(callback)]() mutable {
      const auto snapshot =
          std::make_shared<TableSnapshot>(store_->files, *store_->catalog.get_groups(), range);
      post_callback([callback = std::move(callback), snapshot] { callback(snapshot); });
    });
  }

  void rewrite_files(std::function<void()> callback) override {
    write_threads_->rewrite_files(
        [this, callback = std::move(callback)]() mutable { post_callback(std::move(callback)); });
  }

  [[nodiscard]] std::uint64_t count_group_bytes(std::string_view generation_prefix) const override {
    const std::shared_ptr<const GroupList> groups = store_->catalog.get_groups();
    const KeyGroup* const group = find_group(*groups, generation_prefix);
    return group != nullptr ? count_run_bytes(group->runs) : 0;
  }

 private:
  void start_write_threads() {
    write_threads_ = std::make_unique<WriteThreads>(
        *store_, loop_.get_background_gate(),
        [this](const std::string& group, const Status& error) {
          post_callback([this, group, error] { report_read(group, error); });
        });
  }

  // No read might reach them for a long time, during which their replicas would count as intact.
  void report_missing_tables() {
    StoreDirectory& directory = *store_->files.directory;
    const std::shared_ptr<const GroupList> groups = store_->catalog.get_groups();
    const std::vector<std::string> file_list = directory.list_files();
    const std::set<std::string> names(file_list.begin(), file_list.end());
    for (const auto& group : *groups) {
      for (const auto& run : group->runs) {
        for (const Slice& slice : run->slices) {
          if (const std::string name = get_file_name(slice.file, table_extension);
              !slice.table->is_metadata && !names.contains(name)) {
            report_read(group->prefix,
                        directory.make_status(make_error_code(std::errc::no_such_file_or_directory),
                                              "cannot open", name));
          }
        }
      }
    }
  }

  Result<std::string> read_current_value(std::string_view key, const TableAccess& access) {
    return read_newest_value(store_->files, *store_->catalog.get_groups(), key, access);
  }

  // Thread-safe.
  void post_callback(std::function<void()> callback) {
    loop_.post_task([is_alive = is_alive_, callback = std::move(callback)] {
      if (*is_alive) {
        callback();
      }
    });
  }

  using ScanStep = std::function<Result<ScanResult>(const KeyRange&, ScanProgress&)>;

  // A paused scan continues behind the others that wait.
  void submit_scan(KeyRange range, const ScanStep& read_pairs, ScanCallback callback,
                   ByteBuffer earlier_pairs = {}) {
    const auto progress = std::make_shared<ScanProgress>(ScanProgress{std::move(earlier_pairs)});
    submit_read<ScanResult>(
        scan_worker_, range, [=](const KeyRange& keys) { return read_pairs(keys, *progress); },
        [=, this, callback = std::move(callback)](Result<ScanResult> result) {
          if (progress->is_paused && range.may_pause) {
            result->is_paused = true;
            callback(std::move(result));
          } else if (progress->is_paused) {
            submit_scan({std::move(result->next_key), range.end, range.hashes}, read_pairs,
                        callback, std::move(result->pairs));
          } else {
            callback(std::move(result));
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
  // Last, so that the jobs end before the other members are destroyed.
  WorkerPool load_workers_;
  WorkerPool scan_worker_;
  std::unique_ptr<WriteThreads> write_threads_;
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

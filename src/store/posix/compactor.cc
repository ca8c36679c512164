#include "store/posix/compactor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <span>

#include "runtime/worker_pool.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// CompactFiles runs in its caller's thread, and passes no argument on to the partitioner.
thread_local std::span<const std::string> current_split_keys;

class StepPartitioner final : public rocksdb::SstPartitioner {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.Steps.1"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    bool is_split = false;
    for (; !keys_.empty() && keys_.front() <= request.current_user_key->ToStringView();
         keys_ = keys_.subspan(1)) {
      is_split = keys_.front() > request.prev_user_key->ToStringView();
    }
    return is_split ? rocksdb::kRequired : rocksdb::kNotRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice& /*first*/, const rocksdb::Slice& /*last*/) override {
    return true;
  }

 private:
  std::span<const std::string> keys_ = current_split_keys;
};

class StepPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  [[nodiscard]] const char* Name() const override { return "tandemkv.Steps.1"; }
  [[nodiscard]] std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return current_split_keys.empty() ? nullptr : std::make_unique<StepPartitioner>();
  }
};

}  // namespace

std::shared_ptr<rocksdb::SstPartitionerFactory> make_step_partitioner() {
  return std::make_shared<StepPartitionerFactory>();
}

Compactor::Compactor(RocksdbDatabase& database, rocksdb::ColumnFamilyHandle& family)
    : database_(database),
      family_(family),
      thread_([this](const std::stop_token& stop) { run_steps(stop); }) {}

void Compactor::handle_batch(std::uint64_t deleted_range_bytes) {
  deleted_range_bytes_ += deleted_range_bytes;
  const std::lock_guard lock(mutex_);
  has_new_batch_ = true;
  condition_.notify_one();
}

void Compactor::run_steps(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "store-compact");
  set_thread_nice_value(background_nice_value);
  while (!stop.stop_requested() && !database_.is_closing) {
    const SteadyClock::duration delay = run_step();
    is_making_progress_ = delay == 0s;
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, stop, delay, [this] {
      return std::exchange(has_new_batch_, false) && retry_delay_ == 0s;
    });
  }
  is_making_progress_ = false;
}

Compactor::SteadyClock::duration Compactor::run_step() {
  const DiskBudget budget = database_.measure_disk_budget();
  const SteadyClock::time_point start_time = SteadyClock::now();
  const bool is_space_low = budget.get_condition() != DiskCondition::Ample;
  const CompactionLimits limits{
      database_.max_run_count, budget.get_max_compaction_bytes(), deleted_range_bytes_,
      budget.is_critical() || (is_space_low && start_time >= next_reclaim_time_)};
  const std::uint64_t full_merge_count = planner_.get_full_merge_count();
  const std::optional<CompactionStep> step = planner_.plan_step(list_table_files(), limits);
  if (planner_.get_full_merge_count() != full_merge_count) {
    deleted_range_bytes_ -= limits.deleted_range_bytes;
  }
  if (!step) {
    retry_delay_ = 0s;
    return is_space_low ? 200ms : 5s;
  }
  is_making_progress_ = true;
  rocksdb::CompactionOptions options;
  options.compression =
      step->output_level == last_level ? rocksdb::kLZ4Compression : rocksdb::kNoCompression;
  options.output_file_size_limit = step->max_file_bytes;
  current_split_keys = step->split_keys;
  const rocksdb::Status status = database_.handle->CompactFiles(
      options, &family_, step->file_names, static_cast<int>(step->output_level));
  current_split_keys = {};
  // Reclaiming takes a quarter of the time while space is low, and half of it while writes are
  // refused.
  next_reclaim_time_ = std::max(next_reclaim_time_, start_time);
  if (is_space_low) {
    next_reclaim_time_ +=
        (SteadyClock::now() - start_time) * (budget.get_spare_bytes() > 0 ? 4 : 2);
  }
  if (status.ok() || database_.is_closing) {
    return retry_delay_ = 0s;
  }
  spdlog::warn("a compaction of the record store has failed, and will be repeated: {}",
               status.ToString());
  planner_.cancel_merge();
  return retry_delay_ = std::clamp<SteadyClock::duration>(2 * retry_delay_, 200ms, 10s);
}

TableLevels Compactor::list_table_files() const {
  rocksdb::DB& handle = *database_.handle;
  rocksdb::ColumnFamilyMetaData metadata;
  handle.GetColumnFamilyMetaData(&family_, &metadata);
  // The counts only refine the plan, so it does without those of an unreadable file.
  rocksdb::TablePropertiesCollection tables;
  handle.GetPropertiesOfAllTables(&family_, &tables).PermitUncheckedError();
  std::uint64_t snapshot_count = 0;
  handle.GetIntProperty(rocksdb::DB::Properties::kNumSnapshots, &snapshot_count);
  TableLevels levels;
  for (std::size_t level = 0; level <= last_level; ++level) {
    for (const rocksdb::SstFileMetaData& stored : metadata.levels.at(level).files) {
      TableFile& file = levels[level].emplace_back(
          TableFile{stored.name, stored.smallestkey, stored.largestkey, stored.size});
      if (const auto table = tables.find(stored.db_path + stored.name); table != tables.end()) {
        const rocksdb::TableProperties& properties = *table->second;
        // CompactionLimits has the size of the deleted ranges, which may be empty.
        const std::uint64_t range_count = level < last_level ? properties.num_range_deletions : 0;
        file.value_count = properties.num_entries - properties.num_deletions;
        file.deletion_count =
            snapshot_count == 0 || level < last_level ? properties.num_deletions - range_count : 0;
      }
    }
  }
  return levels;
}

}  // namespace tandemkv

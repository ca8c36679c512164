#pragma once

#include <rocksdb/db.h>
#include <rocksdb/sst_partitioner.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "store/compaction_planner.h"
#include "store/posix/database_state.h"

namespace tandemkv {

// Splits the output of a compaction at CompactionStep::split_keys.
std::shared_ptr<rocksdb::SstPartitionerFactory> make_step_partitioner();

// Runs the steps of a CompactionPlanner on one column family, in a thread of its own. RocksDB's
// universal compaction would need as much free space as the whole store.
class Compactor {
 public:
  // Both arguments must outlive it. Destruction waits for the step in progress.
  Compactor(RocksdbDatabase& database, rocksdb::ColumnFamilyHandle& family);

  // Call after each batch. deleted_range_bytes is the size of the ranges that it deletes.
  void handle_batch(std::uint64_t deleted_range_bytes);
  // No further step starts.
  void request_stop() { thread_.request_stop(); }
  // False if no step is due, or the last one has failed.
  [[nodiscard]] bool is_making_progress() const { return is_making_progress_; }

 private:
  using SteadyClock = std::chrono::steady_clock;

  void run_steps(const std::stop_token& stop);
  // Returns the time until the next attempt, unless a batch arrives.
  SteadyClock::duration run_step();
  [[nodiscard]] TableLevels list_table_files() const;

  RocksdbDatabase& database_;
  rocksdb::ColumnFamilyHandle& family_;
  // Of the thread.
  CompactionPlanner planner_;
  SteadyClock::time_point next_reclaim_time_;
  SteadyClock::duration retry_delay_{};

  std::atomic<std::uint64_t> deleted_range_bytes_ = 0;
  std::atomic<bool> is_making_progress_ = false;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool has_new_batch_ = false;  // Guarded by mutex_.
  std::jthread thread_;         // Last, so that it ends first.
};

}  // namespace tandemkv

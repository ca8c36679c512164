#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <set>
#include <string>
#include <thread>

#include "runtime/background_gate.h"
#include "store/posix/congestion_pause.h"
#include "store/tables/batch_writer.h"
#include "store/tables/table_merger.h"

namespace tandemkv {

// One thread writes the batches of a store in order, and another merges tables and deletes files.
// Both spread their requests over time, since the WAL's syncs queue behind any burst. Merges follow
// the rate of the batches and their own pressure, and run at full speed only while a batch waits.
class WriteThreads {
 public:
  using DamageCallback = std::function<void(const std::string& group, const Status& error)>;

  // handle_damage is called in a thread, after a merge could not read a table.
  WriteThreads(OpenedStore& store, BackgroundGate& gate, DamageCallback handle_damage);
  // Interrupts the work in progress, and drops the rest.
  ~WriteThreads();

  // callback is called in a thread, once batch is durable and before the next one starts.
  void submit_batch(StoreBatch batch, std::function<void()> callback);
  // See RecordStore::rewrite_files. callback is called in a thread.
  void rewrite_files(std::function<void()> callback);
  // See RecordStore::set_urgent.
  void set_urgent(bool is_urgent);

 private:
  using Time = std::chrono::steady_clock::time_point;
  using Seconds = std::chrono::duration<double>;

  struct Job {
    bool is_awaited = false;
    StoreBatch batch;
    std::function<void()> callback;
  };

  void run_batches();
  // Returns null if the store is closing.
  Job* wait_for_job();
  void wait_for_merges();
  // Spreads the writes until end_time. Returns false if the store is closing.
  bool write_batch(const StoreBatch& batch, Time end_time);
  void pace_batch(std::size_t byte_count);

  void run_merges();
  bool should_merge(const MergePlan& plan);
  // Returns true if more remain.
  bool delete_unused_files(std::uint64_t store_bytes);
  void continue_rewrite();
  void run_merge_step(MergePlan plan);
  void pace_merge(std::size_t byte_count, double min_pressure, Seconds min_pause);

  // Precondition of these four: mutex_ is locked.
  void record_batch(std::size_t byte_count);
  [[nodiscard]] double get_batch_bytes_per_second() const;
  void set_batch_waiting(bool is_waiting);
  void sleep_for(std::unique_lock<std::mutex>& lock, Seconds duration, const auto& is_hurried);

  OpenedStore& store_;
  BackgroundGate& gate_;
  const DamageCallback handle_damage_;
  BatchWriter batch_writer_;
  TableMerger merger_;
  // Of the batch thread.
  Time batch_end_time_;
  ThreadClocks batch_clocks_;  // At the start of its current transfer.
  std::size_t unwritten_batch_bytes_ = 0;
  std::size_t written_batch_bytes_ = 0;
  // Of the merge thread.
  ThreadClocks merge_clocks_;
  double relaxed_bytes_per_second_ = 0;  // Without pressure.
  std::uint64_t step_bytes_ = 0;         // What the current step has transferred.
  Time merge_due_time_;                  // Of its next transfer.
  // When merges try unreadable runs again. The delay doubles with each try.
  Time damage_retry_time_ = Time::max();
  std::chrono::seconds damage_retry_delay_{1};
  std::set<std::string> reported_errors_;
  std::function<void()> rewrite_callback_;  // Null unless a rewrite is in progress.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::deque<Job> jobs_;           // The first is being written.
  Time batch_time_;                // When the last one ended.
  Time write_time_;                // When the last batch or merge step ended.
  double recent_batch_bytes_ = 0;  // At batch_time_. It decays exponentially.
  double merge_pressure_ = 0;      // Of the latest plan.
  // What merges have transferred beyond the need of batches. Under pressure, those wait for 0.
  std::int64_t merge_credit_bytes_ = 0;
  std::uint64_t last_step_bytes_ = 0;
  Time merge_retry_time_;          // After a merge has found the disk full.
  bool is_batch_waiting_ = false;  // For merges or for space.
  bool is_batch_out_of_space_ = false;
  bool is_urgent_ = false;
  bool has_new_work_ = false;                    // For the merge thread.
  std::size_t queued_rewrite_count_ = 0;         // Those that wait for the batches before them.
  std::function<void()> next_rewrite_callback_;  // Of the last that has left that queue.
  std::thread batch_thread_;
  std::thread merge_thread_;
};

}  // namespace tandemkv

#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "store/posix/opened_store.h"

namespace tandemkv {

// Writes the batches of a store in order, and merges tables and deletes files in between.
class WriteThread {
 public:
  using DamageCallback = std::function<void(const std::string& first_key, const Status& error)>;

  // handle_damage is called in the thread, after a merge could not read a partition.
  WriteThread(OpenedStore& store, DamageCallback handle_damage);
  // Interrupts the work in progress, and drops the rest.
  ~WriteThread();

  // callback is called in the thread, once batch is durable and before the next one starts.
  void submit_batch(StoreBatch batch, std::function<void()> callback);

 private:
  struct Job {
    StoreBatch batch;
    std::function<void()> callback;
  };

  void run_jobs();
  // Returns null if there is none. Only the thread removes it.
  Job* get_next_job();
  [[nodiscard]] std::uint64_t get_max_spare_bytes(const DiskBudget& disk) const;
  // These two return false if the disk is full.
  bool write_batch(Job& job);
  bool merge_tables(const MergePlan& plan);
  void wait_for_work(std::chrono::milliseconds timeout, bool wakes_for_job);

  OpenedStore& store_;
  const DamageCallback handle_damage_;
  // Of the thread. Merges of this many bytes precede the next batch, so that they keep up.
  std::uint64_t merge_credit_bytes_ = 0;
  std::chrono::steady_clock::time_point batch_time_;       // Of the last one.
  std::chrono::steady_clock::time_point next_merge_time_;  // After a merge found the disk full.

  std::mutex mutex_;  // Guards jobs_.
  std::condition_variable condition_;
  std::deque<Job> jobs_;
  std::thread thread_;
};

}  // namespace tandemkv

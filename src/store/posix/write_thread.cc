#include "store/posix/write_thread.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "runtime/worker_pool.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t merged_bytes_per_batch_byte = 4;

}  // namespace

WriteThread::WriteThread(OpenedStore& store, DamageCallback handle_damage)
    : store_(store), handle_damage_(std::move(handle_damage)), thread_([this] { run_jobs(); }) {}

WriteThread::~WriteThread() {
  {
    const std::lock_guard lock(mutex_);
    store_.is_closing = true;
  }
  condition_.notify_one();
  thread_.join();
}

void WriteThread::submit_batch(StoreBatch batch, std::function<void()> callback) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({std::move(batch), std::move(callback)});
  }
  condition_.notify_one();
}

WriteThread::Job* WriteThread::get_next_job() {
  const std::lock_guard lock(mutex_);
  return jobs_.empty() ? nullptr : &jobs_.front();
}

void WriteThread::run_jobs() {
  pthread_setname_np(pthread_self(), "store-write");
  set_thread_nice_value(background_nice_value);
  bool is_batch_blocked = false;
  while (!store_.is_closing) {
    const DiskBudget disk = store_.directory.get_disk_budget();
    if (store_.writer.delete_unused_files(is_batch_blocked ? 0 : get_max_spare_bytes(disk))) {
      continue;
    }
    const std::optional<MergePlan> plan = std::chrono::steady_clock::now() >= next_merge_time_
                                              ? store_.writer.plan_merge()
                                              : std::nullopt;
    Job* const job = get_next_job();
    // On a nearly full disk, a batch could take the space that the merges need to free more.
    if (plan && (job == nullptr || plan->is_urgent || merge_credit_bytes_ > 0 || is_batch_blocked ||
                 disk.is_critical())) {
      next_merge_time_ = std::chrono::steady_clock::now() + (merge_tables(*plan) ? 0s : 1s);
    } else if (job == nullptr) {
      const bool expects_change =
          store_.catalog.has_retired_partitions() || disk.get_condition() != DiskCondition::Ample;
      wait_for_work(expects_change ? 200ms : 2s, /*wakes_for_job=*/true);
    } else if (is_batch_blocked = !write_batch(*job); is_batch_blocked) {
      wait_for_work(200ms, /*wakes_for_job=*/false);
    }
  }
}

// Spare files serve only a store that is being written.
std::uint64_t WriteThread::get_max_spare_bytes(const DiskBudget& disk) const {
  return disk.get_condition() == DiskCondition::Ample &&
                 std::chrono::steady_clock::now() < batch_time_ + 2s
             ? std::min<std::uint64_t>(disk.get_unit_bytes(), 128 * mebibyte)
             : 0;
}

bool WriteThread::write_batch(Job& job) {
  if (!store_.writer.write_batch(job.batch)) {
    return false;
  }
  merge_credit_bytes_ = merged_bytes_per_batch_byte * job.batch.pairs.get_size();
  if (job.batch.returned_buffer) {
    *job.batch.returned_buffer = std::move(job.batch.pairs);
  }
  batch_time_ = std::chrono::steady_clock::now();
  job.batch = {};
  job.callback();
  const std::lock_guard lock(mutex_);
  jobs_.pop_front();
  return true;
}

bool WriteThread::merge_tables(const MergePlan& plan) {
  merge_credit_bytes_ -= std::min(merge_credit_bytes_, plan.input_bytes);
  const StoreWriter::MergeResult result = store_.writer.merge_tables(plan);
  if (!result.read_error.is_ok()) {
    handle_damage_(plan.partition->first_key, result.read_error);
  }
  return result.is_committed;
}

void WriteThread::wait_for_work(std::chrono::milliseconds timeout, bool wakes_for_job) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, timeout,
                      [&] { return store_.is_closing || (wakes_for_job && !jobs_.empty()); });
}

}  // namespace tandemkv

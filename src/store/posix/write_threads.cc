#include "store/posix/write_threads.h"

#include <pthread.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "store/posix/store_options.h"
#include "store/tables/index_preloader.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// What merges read and write at a pressure of 1. Random overwrites of a large replica need about 6
// bytes per byte of batches, and 11 on a disk that is more than half full.
constexpr std::uint64_t merge_bytes_per_batch_byte = 16;
constexpr std::uint64_t max_batches_per_step = 16;  // However small, each adds a run.
constexpr double base_merge_bytes_per_second = 64 * mebibyte;
// The rate is the higher of these two, plus a part that is proportional to the pressure.
constexpr double min_merge_bytes_per_second = 4 * mebibyte;
constexpr double min_store_share_per_second = 1.0 / 7200;
constexpr double max_pressure = 8;
// A deleted byte counts as a transferred one at this pressure.
constexpr double deletion_pressure = 2;
constexpr std::uint64_t max_deletion_steps_per_merge_step = 64;
constexpr std::chrono::duration<double> batch_rate_period = 8s;
constexpr auto min_sleep_time = 1ms;  // Each wake-up costs as much CPU time as a request.
// Spare files serve only a store that is being written.
constexpr auto spare_file_lifetime = 3s;
constexpr std::uint64_t min_spare_limit_bytes = 64 * mebibyte;
constexpr std::chrono::seconds max_damage_retry_delay = 10min;

}  // namespace

WriteThreads::WriteThreads(OpenedStore& store, BackgroundGate& gate, DamageCallback handle_damage)
    : store_(store),
      gate_(gate),
      handle_damage_(std::move(handle_damage)),
      batch_writer_(store, [this](std::size_t byte_count) { pace_batch(byte_count); }),
      merger_(store,
              [this](std::size_t byte_count) {
                step_bytes_ += byte_count;
                pace_merge(byte_count, 0,
                           compute_congestion_pause(merge_clocks_, ThreadClocks::read_clocks()));
                merge_clocks_ = ThreadClocks::read_clocks();
              }),
      batch_thread_([this] { run_batches(); }),
      merge_thread_([this] { run_merges(); }) {}

WriteThreads::~WriteThreads() {
  {
    const std::lock_guard lock(mutex_);
    store_.files.is_closing = true;
  }
  condition_.notify_all();
  batch_thread_.join();
  merge_thread_.join();
}

void WriteThreads::submit_batch(StoreBatch batch, std::function<void()> callback) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back({batch.write_duration == Duration(0), std::move(batch), std::move(callback)});
  }
  condition_.notify_all();
}

// A batch that has already taken a spare file ends before the rewrite lists the tables.
void WriteThreads::rewrite_files(std::function<void()> callback) {
  {
    const std::lock_guard lock(mutex_);
    ++queued_rewrite_count_;
    store_.files.spare_files.set_reusable(false);
  }
  submit_batch({}, [this, callback = std::move(callback)]() mutable {
    const std::lock_guard lock(mutex_);
    --queued_rewrite_count_;
    next_rewrite_callback_ = std::move(callback);
    has_new_work_ = true;
    condition_.notify_all();
  });
}

void WriteThreads::run_batches() {
  pthread_setname_np(pthread_self(), store_batch_thread_name);
  gate_.attach_thread();
  while (Job* const job = wait_for_job()) {
    StoreBatch& batch = job->batch;
    const Time end_time = steady_clock::now() + batch.write_duration;
    for (bool is_complete = false; !is_complete; batch.pairs.clear_contents()) {
      is_complete = !batch.complete_pairs || batch.complete_pairs(batch.pairs);
      const Time now = steady_clock::now();
      if (!write_batch(batch, is_complete ? end_time : now + (end_time - now) / 2)) {
        return;
      }
    }
    if (batch.returned_buffer) {
      *batch.returned_buffer = std::move(batch.pairs);
    }
    batch = {};
    std::exchange(job->callback, nullptr)();
    const std::lock_guard lock(mutex_);
    jobs_.pop_front();
  }
}

WriteThreads::Job* WriteThreads::wait_for_job() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [&] { return store_.files.is_closing || !jobs_.empty(); });
  return store_.files.is_closing ? nullptr : &jobs_.front();
}

void WriteThreads::wait_for_merges() {
  while (true) {
    std::optional<double> pressure;
    if (const std::optional<MergePlan> plan = store_.plan_merge()) {
      pressure = plan->pressure;
    }
    // On a nearly full disk, a batch could take the space that the merges need to free more.
    const bool is_disk_critical = store_.files.directory->get_disk_budget().is_critical();
    std::unique_lock lock(mutex_);
    merge_pressure_ = pressure.value_or(0);
    set_batch_waiting(pressure && !store_.files.is_closing &&
                      steady_clock::now() >= merge_retry_time_ &&
                      (is_disk_critical || is_batch_out_of_space_ ||
                       (*pressure >= 1 && merge_credit_bytes_ < 0)));
    if (!is_batch_waiting_) {
      return;
    }
    condition_.wait_for(lock, 100ms);
  }
}

bool WriteThreads::write_batch(const StoreBatch& batch, Time end_time) {
  while (!store_.files.is_closing) {
    if (!batch.pairs.is_empty()) {
      wait_for_merges();
    }
    batch_end_time_ = end_time;
    unwritten_batch_bytes_ = batch.pairs.get_size();
    written_batch_bytes_ = 0;
    batch_clocks_ = ThreadClocks::read_clocks();
    const bool is_written = batch_writer_.write_batch(batch);
    std::unique_lock lock(mutex_);
    if (is_batch_out_of_space_ = !is_written; is_written) {
      record_batch(written_batch_bytes_);
      return true;
    }
    set_batch_waiting(true);
    condition_.wait_for(lock, 200ms, [&] { return store_.files.is_closing.load(); });
  }
  return false;
}

void WriteThreads::record_batch(std::size_t byte_count) {
  if (byte_count > 0) {
    recent_batch_bytes_ =
        get_batch_bytes_per_second() * batch_rate_period.count() + static_cast<double>(byte_count);
    write_time_ = batch_time_ = steady_clock::now();
    merge_credit_bytes_ =
        std::max<std::int64_t>(merge_credit_bytes_, 0) -
        static_cast<std::int64_t>(std::max(merge_bytes_per_batch_byte * byte_count,
                                           last_step_bytes_ / max_batches_per_step));
  }
  has_new_work_ = true;
  condition_.notify_all();
}

void WriteThreads::set_batch_waiting(bool is_waiting) {
  if (!std::exchange(is_batch_waiting_, is_waiting) && is_waiting) {
    has_new_work_ = true;
    condition_.notify_all();
  }
}

void WriteThreads::sleep_for(std::unique_lock<std::mutex>& lock, Seconds duration,
                             const auto& is_hurried) {
  condition_.wait_for(lock, duration, [&] { return store_.files.is_closing || is_hurried(); });
}

void WriteThreads::set_urgent(bool is_urgent) {
  {
    const std::lock_guard lock(mutex_);
    is_urgent_ = is_urgent;
  }
  if (is_urgent) {
    condition_.notify_all();
  }
}

void WriteThreads::pace_batch(std::size_t byte_count) {
  written_batch_bytes_ += byte_count;
  unwritten_batch_bytes_ -= std::min(unwritten_batch_bytes_, byte_count);
  if (unwritten_batch_bytes_ <= max_transfer_bytes) {
    return;
  }
  const Seconds remaining_time = batch_end_time_ - steady_clock::now();
  const Seconds pause =
      std::max<Seconds>(remaining_time * byte_count / (byte_count + unwritten_batch_bytes_),
                        compute_congestion_pause(batch_clocks_, ThreadClocks::read_clocks()));
  if (pause > 0s) {
    std::unique_lock lock(mutex_);
    sleep_for(lock, pause,
              [&] { return is_urgent_ || std::ranges::any_of(jobs_, &Job::is_awaited); });
  }
  batch_clocks_ = ThreadClocks::read_clocks();
}

double WriteThreads::get_batch_bytes_per_second() const {
  return recent_batch_bytes_ * std::exp((batch_time_ - steady_clock::now()) / batch_rate_period) /
         batch_rate_period.count();
}

void WriteThreads::pace_merge(std::size_t byte_count, double min_pressure, Seconds min_pause) {
  std::unique_lock lock(mutex_);
  const double bytes_per_second =
      relaxed_bytes_per_second_ +
      (base_merge_bytes_per_second + merge_bytes_per_batch_byte * get_batch_bytes_per_second()) *
          std::clamp(merge_pressure_, min_pressure, max_pressure);
  const Time now = steady_clock::now();
  merge_due_time_ = std::max(merge_due_time_, now - min_sleep_time) +
                    duration_cast<steady_clock::duration>(std::max(
                        min_pause, Seconds(static_cast<double>(byte_count) / bytes_per_second)));
  if (merge_due_time_ > now + min_sleep_time) {
    sleep_for(lock, merge_due_time_ - now, [&] { return is_batch_waiting_; });
    merge_due_time_ = std::min(merge_due_time_, steady_clock::now());
  }
}

void WriteThreads::run_merges() {
  pthread_setname_np(pthread_self(), store_merge_thread_name);
  gate_.attach_thread();
  IndexPreloader preloader(store_);
  while (!store_.files.is_closing) {
    const std::uint64_t store_bytes = count_store_bytes(*store_.catalog.get_groups());
    relaxed_bytes_per_second_ = std::max(
        min_merge_bytes_per_second, min_store_share_per_second * static_cast<double>(store_bytes));
    const bool has_more_files = delete_unused_files(store_bytes);
    continue_rewrite();
    const bool has_more_indexes = preloader.preload_tables();
    if (steady_clock::now() >= damage_retry_time_) {
      damage_retry_time_ = Time::max();
      damage_retry_delay_ = std::min(2 * damage_retry_delay_, max_damage_retry_delay);
      const auto lock = store_.catalog.lock_changes();
      store_.planner.retry_damaged_runs();
    }
    if (std::optional<MergePlan> plan = store_.plan_merge(); plan && should_merge(*plan)) {
      run_merge_step(std::move(*plan));
    } else if (!has_more_files && !has_more_indexes) {
      const bool expects_change =
          store_.catalog.get_pinned_bytes() > 0 ||
          store_.files.directory->get_disk_budget().get_condition() != DiskCondition::Ample;
      std::unique_lock lock(mutex_);
      condition_.wait_for(lock, expects_change ? 200ms : 2s, [&] {
        return store_.files.is_closing || std::exchange(has_new_work_, false);
      });
    }
  }
}

bool WriteThreads::should_merge(const MergePlan& plan) {
  // If sweeps without pressure cannot keep up with the batches, the pressure rises anyway, and then
  // the same work frees more.
  const std::lock_guard lock(mutex_);
  const bool is_premature = plan.kind == MergeKind::Sweep && plan.pressure == 0 &&
                            !is_batch_waiting_ &&
                            get_batch_bytes_per_second() > relaxed_bytes_per_second_ / 4;
  return !is_premature && steady_clock::now() >= merge_retry_time_;
}

bool WriteThreads::delete_unused_files(std::uint64_t store_bytes) {
  {
    const auto lock = store_.catalog.lock_changes();
    store_.catalog.release_unused_files();
  }
  const DiskBudget disk = store_.files.directory->get_disk_budget();
  const bool has_space = disk.get_condition() == DiskCondition::Ample;
  std::unique_lock lock(mutex_);
  const bool keeps_spares = has_space && !is_batch_out_of_space_ &&
                            store_.files.spare_files.is_reusable() &&
                            steady_clock::now() < write_time_ + spare_file_lifetime;
  lock.unlock();
  const std::uint64_t max_spare_bytes =
      std::max(store_bytes / store_bytes_per_spare_byte, min_spare_limit_bytes);
  for (std::uint64_t step = 0; step < max_deletion_steps_per_merge_step; ++step) {
    const std::uint64_t byte_count = store_.files.spare_files.delete_excess(
        keeps_spares ? std::min(disk.get_unit_bytes(), max_spare_bytes) : 0);
    if (byte_count == 0 || store_.files.is_closing) {
      return false;
    }
    pace_merge(byte_count, has_space ? deletion_pressure : max_pressure, 0s);
  }
  return true;
}

void WriteThreads::continue_rewrite() {
  std::unique_lock lock(mutex_);
  std::function<void()> new_callback = std::exchange(next_rewrite_callback_, nullptr);
  lock.unlock();
  if (new_callback) {
    rewrite_callback_ = std::move(new_callback);
    store_.start_rewrite();
  }
  if (rewrite_callback_ && store_.finish_rewrite()) {
    lock.lock();
    store_.files.spare_files.set_reusable(queued_rewrite_count_ == 0 && !next_rewrite_callback_);
    lock.unlock();
    std::exchange(rewrite_callback_, nullptr)();
  }
}

void WriteThreads::run_merge_step(MergePlan plan) {
  {
    const std::lock_guard lock(mutex_);
    merge_pressure_ = plan.pressure;
  }
  step_bytes_ = 0;
  merge_clocks_ = ThreadClocks::read_clocks();
  const MergeStep step = merger_.write_step(std::move(plan));
  merger_.commit_step(step);
  if (!step.read_error.is_ok()) {
    damage_retry_time_ = std::min(damage_retry_time_, steady_clock::now() + damage_retry_delay_);
    if (reported_errors_.insert(step.read_error.message).second) {
      handle_damage_(step.plan.region.group, step.read_error);
    }
  }
  {
    const std::lock_guard lock(mutex_);
    merge_credit_bytes_ =
        std::min<std::int64_t>(merge_credit_bytes_, 0) + static_cast<std::int64_t>(step_bytes_);
    last_step_bytes_ = step_bytes_;
    write_time_ = steady_clock::now();
    merge_retry_time_ = step.is_out_of_space ? write_time_ + 1s : Time();
  }
  condition_.notify_all();
}

}  // namespace tandemkv

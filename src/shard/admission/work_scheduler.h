#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <set>
#include <utility>

#include "common/config.h"
#include "common/shard_queue.h"
#include "data/work_units.h"
#include "store/cell_cache.h"

namespace tandemkv {

// Background work that has a rate. The comments name the units.
enum class Activity : std::uint8_t {
  Snapshot,    // Sent bytes.
  Reception,   // Of snapshots that are not urgent. An urgent one pauses it (B3).
  WalCatchUp,  // Bytes gained on the end of the WAL.
  Scrub,       // Hashed bytes.
  IdleScan,    // Microseconds of the pause after scans that found few expired records.
  Expiry,      // Deleted records. This and the later ones compete with loads.
  Backup,      // Microseconds of its reads.
  Warming,     // Not charged. Must be the last.
};

// U1: decides when the shards of a worker may do anything but a small request. It bounds such work
// per loop iteration, so that new requests and heartbeats wait for at most that, and background
// work also per second. The shards take turns.
class WorkScheduler {
 public:
  // Held by an unfinished evaluation or snapshot transfer.
  using Permit = std::shared_ptr<const bool>;

  WorkScheduler(const ClusterConfig& config, const Clock& clock, const CacheAccount& cache)
      : settings_(config.settings),
        clock_(clock),
        cache_(cache),
        slice_work_(2 * config.settings.slice_cell_count) {}

  [[nodiscard]] std::size_t get_slice_work() const { return slice_work_; }

  // These two return null while too many permits of their kind exist. Each evaluation may hold a
  // result of max_reply_bytes.
  [[nodiscard]] Permit acquire_evaluation_permit() const { return copy_permit(evaluations_, 2); }
  // V6: a transfer is urgent if its shard cannot commit until it ends.
  [[nodiscard]] Permit acquire_snapshot_permit(NodeId receiver, bool is_urgent) const {
    return copy_permit(snapshots_, (is_urgent ? 8 : 2) - stalled_receivers_.count(receiver));
  }
  [[nodiscard]] bool is_sending_snapshot() const { return snapshots_.use_count() > 1; }
  // W6: a receiver whose last transfer timed out does not get the last permit.
  void record_transfer_timeout(NodeId receiver) { stalled_receivers_.insert(receiver); }
  void record_transfer_delivery(NodeId receiver) { stalled_receivers_.erase(receiver); }

  void schedule_waiters(ShardId shard) { waiter_shards_.push_shard(shard); }
  void schedule_slice(ShardId shard) { slice_shards_.push_shard(shard); }

  // The work that a request may do at once. Larger ones share a quota per iteration.
  [[nodiscard]] std::size_t get_immediate_work_limit(const Record* first_record) const {
    // In a burst of large requests for one record, each would waste the work of a small one.
    return first_record == sliced_record_ ? slice_work_ / 64
                                          : std::clamp(quota_work_, slice_work_ / 8, slice_work_);
  }
  // A waiter pins the records that it has loaded, so a queue of requests that each load many would
  // exceed the cache's limit.
  [[nodiscard]] bool may_load_at_once(std::size_t record_count) const {
    return record_count <= std::min(2 * RecordStore::load_concurrency, settings_.slice_cell_count);
  }
  void record_immediate_work(std::size_t work) { charge_quota(work > slice_work_ / 8 ? work : 0); }
  void record_sliced_request(const Record* first_record) { sliced_record_ = first_record; }
  [[nodiscard]] bool has_quota() const { return quota_work_ > 0; }
  void charge_quota(std::size_t work) { quota_work_ -= std::min(work, quota_work_); }

  // A tick resumes a paused activity, so it may run that far ahead of its rate. Urgent work may run
  // further, which leaves nothing to the rest. Players keep most of the store's reads.
  [[nodiscard]] bool may_run(Activity activity, bool is_urgent = false) const {
    const Instant now = clock_.get_time();
    return end_times_[to_integer(activity)] <=
               now + (is_urgent ? 3 : 1) * settings_.tick_interval &&
           (activity < Activity::Expiry || cache_.load_start_times.empty() ||
            now - cache_.load_start_times.front() <= settings_.heartbeat_interval);
  }
  // Returns the time for which the activity is ahead of its rate. A negative amount is a credit.
  Duration charge_activity(Activity activity, std::int64_t amount) {
    const Instant now = clock_.get_time();
    Instant& end_time = end_times_[to_integer(activity)];
    end_time = std::max(end_time, now - (activity == Activity::Expiry ? max_credit : Duration())) +
               Duration(amount * std::micro::den / static_cast<std::int64_t>(get_rate(activity)));
    return end_time - now;
  }
  // Replaces all earlier charges.
  void pause_activity(Activity activity, Duration duration) {
    end_times_[to_integer(activity)] = clock_.get_time() + duration + settings_.tick_interval;
  }

  [[nodiscard]] bool may_resume_waiter() const { return resumed_work_ < max_resumed_work_; }
  void record_resumption(std::size_t work) { resumed_work_ += work; }

  // Starts an iteration, and calls resume_waiters(shard) for the scheduled shards.
  void run_waiters(Instant now, const auto& resume_waiters) {
    iteration_work_ =
        (now - std::exchange(iteration_start_, now)).count() * 1000 / nanoseconds_per_work_unit;
    // Waiting requests get as much of a long iteration as new ones, up to about 7 ms.
    max_resumed_work_ = std::clamp(iteration_work_ / 2, 8 * slice_work_, 128 * slice_work_);
    resumed_work_ = 0;
    quota_work_ = std::clamp(iteration_work_ / 4, slice_work_, 32 * slice_work_);
    sliced_record_ = nullptr;
    while (waiter_shards_.get_size() > 0 && may_resume_waiter()) {
      resume_waiters(waiter_shards_.pop_shard());
    }
  }

  // Call once per iteration. run_turn(shard, max_work) returns the work that it has done.
  void run_slice(const auto& run_turn) {
    const bool was_busy = std::exchange(is_busy_, slice_shards_.get_size() > 0);
    if (!is_busy_ || iteration_start_ < next_slice_time_) {
      return;
    }
    // When small requests make the iterations long, large ones still get an eighth of the time.
    const std::size_t max_work =
        std::clamp(was_busy ? iteration_work_ / 8 : 0, slice_work_, 8 * slice_work_);
    std::size_t work = 0;
    for (std::size_t count = slice_shards_.get_size(); count > 0 && work < max_work; --count) {
      work += run_turn(slice_shards_.pop_shard(), max_work - work);
    }
    is_busy_ = slice_shards_.get_size() > 0;
    next_slice_time_ = iteration_start_ + min_slice_interval;
  }

  // The latest time for the next iteration.
  [[nodiscard]] Instant get_deadline() const {
    if (waiter_shards_.get_size() > 0) {
      return iteration_start_;
    }
    return slice_shards_.get_size() > 0 ? next_slice_time_ : Instant::max();
  }

 private:
  // Less than a full slice takes. It lets simulated time pass, and paces a shard without a permit.
  static constexpr Duration min_slice_interval = std::chrono::microseconds(25);

  // The unused rate that Expiry may save, since deadlines are set and found in bursts.
  static constexpr Duration max_credit = std::chrono::milliseconds(400);

  static Permit copy_permit(const Permit& permit, std::size_t max_copy_count) {
    return std::cmp_less_equal(permit.use_count(), max_copy_count) ? permit : nullptr;
  }

  [[nodiscard]] std::size_t get_rate(Activity activity) const {
    switch (activity) {
      case Activity::Snapshot:
      case Activity::WalCatchUp:
        return settings_.snapshot_bytes_per_second;
      case Activity::Scrub:
        return settings_.scrub_bytes_per_second;
      case Activity::Expiry:
        return 10'000;
      case Activity::Backup:
        return std::micro::den / 4;
      case Activity::Reception:
      case Activity::IdleScan:
      case Activity::Warming:
        break;
    }
    return std::micro::den;
  }

  const Settings& settings_;
  const Clock& clock_;
  const CacheAccount& cache_;
  const std::size_t slice_work_;
  std::array<Instant, to_integer(Activity::Warming) + 1> end_times_{};  // Of the charged work.
  std::size_t quota_work_ = slice_work_;   // What remains in this iteration.
  const Record* sliced_record_ = nullptr;  // Of its last sliced request. Only compared.
  Instant iteration_start_;
  std::size_t iteration_work_ = 0;  // The duration of the previous iteration.
  std::size_t resumed_work_ = 0;
  std::size_t max_resumed_work_ = 0;
  Instant next_slice_time_;
  bool is_busy_ = false;
  const Permit evaluations_ = std::make_shared<bool>();
  const Permit snapshots_ = std::make_shared<bool>();
  std::set<NodeId> stalled_receivers_;
  ShardQueue waiter_shards_;
  ShardQueue slice_shards_;
};

}  // namespace tandemkv

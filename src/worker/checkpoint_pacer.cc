#include "worker/checkpoint_pacer.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

namespace tandemkv {
namespace {

double get_ratio(auto part, auto whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

// Checkpoints that keep up stay below these backlog ratios, with their batches in progress.
constexpr double max_paced_ratio = 0.6;
constexpr double max_unlimited_ratio = 0.625;

// Leaders do not wait for a minority, so their entries could take all the room of a node's own.
double get_max_ratio(ReplicaRole role) { return role == ReplicaRole::Leader ? 1 : 0.9; }

// The rate falls continuously from infinity to 0 at max_ratio, so it meets the store's speed
// without an estimate of that. The square keeps it above 0 for a long time behind a store that has
// stalled, which lets small writers continue.
std::uint64_t compute_write_rate(double backlog_ratio, double max_ratio, std::uint64_t max_bytes) {
  const double limited_share = max_ratio - max_unlimited_ratio;
  const double free_share = std::max(0.0, max_ratio - backlog_ratio) / limited_share;
  if (free_share >= 0.999) {
    return unlimited_write_rate;
  }
  return static_cast<std::uint64_t>(limited_share * static_cast<double>(max_bytes) / 2 *
                                    free_share * free_share / (1 - free_share));
}

}  // namespace

CheckpointPacer::CheckpointPacer(const ShardEnvironment& environment, Wal& wal,
                                 const ReplicaSet& replicas)
    : settings_(environment.settings),
      clock_(environment.clock),
      cache_(environment.cache_account),
      memory_budget_(environment.memory_budget),
      wal_(wal),
      replicas_(replicas),
      store_(environment.store),
      start_time_(clock_.get_time()),
      end_time_(start_time_),
      // The nodes of a group fill their WALs at one rate, and should not checkpoint at one time.
      cycle_wal_bytes_(settings_.checkpoint_wal_bytes / 16 *
                       (8 + environment.random.draw_bits() % 9)) {}

// Deletions add little to the WAL, and free no space before their checkpoint. The condition ends
// before the last of them do.
void CheckpointPacer::set_disk_limits(DiskCondition condition, std::uint64_t max_wal_bytes) {
  max_wal_bytes_ = max_wal_bytes;
  interval_ = settings_.checkpoint_interval;
  if (condition != DiskCondition::Ample) {
    short_interval_end_ = clock_.get_time() + std::chrono::minutes(1);
  }
  if (clock_.get_time() < short_interval_end_) {
    interval_ = std::min<Duration>(interval_,
                                   std::chrono::seconds(condition >= DiskCondition::Full ? 1 : 7));
  }
}

void CheckpointPacer::run_timers() {
  cache_.check_consistency();
  store_.set_backlog_ratio(
      std::max(is_store_urgent_ ? 1.0 : 0.0, get_lag_ratio() / max_paced_ratio));
  // Below a fifth of the cache, no share would have an effect.
  if (std::cmp_less_equal(cache_.replay_bytes, memory_budget_.get_cache_limit() / 5)) {
    largest_replica_share_ = 1;
    return;
  }
  std::int64_t total_bytes = 0;
  std::int64_t largest_bytes = 0;
  for (const Replica* replica : replicas_.get_replicas()) {
    const std::int64_t byte_count = replica->get_state().get_cells().get_replay_bytes();
    total_bytes += byte_count;
    largest_bytes = std::max(largest_bytes, byte_count);
  }
  CHECK_INVARIANT(total_bytes == cache_.replay_bytes,
                  "the replicas have {} replay bytes, but the account has replay_bytes={}",
                  total_bytes, cache_.replay_bytes);
  largest_replica_share_ = get_ratio(largest_bytes, total_bytes);
}

// A checkpoint that is merely late catches up by take_write_duration, since a burst would delay the
// WAL. A full cache or a small disk (W5) has no room for that.
void CheckpointPacer::update_store_urgency(bool is_store_awaited, bool can_submit) {
  const bool is_urgent =
      is_store_awaited || (!can_submit && (!is_keeping_up() || needs_memory() ||
                                           max_wal_bytes_ < settings_.checkpoint_wal_bytes));
  if (std::exchange(is_store_urgent_, is_urgent) != is_urgent) {
    store_.set_urgent(is_urgent);
  }
}

void CheckpointPacer::start_checkpoint() {
  is_running_ = true;
  start_time_ = batch_time_ = clock_.get_time();
  start_wal_bytes_ = wal_.get_live_bytes();
  progress_ = 0;
}

void CheckpointPacer::record_progress(double share, std::int64_t replay_bytes) {
  progress_ = share;
  written_replay_bytes_ += replay_bytes;
}

void CheckpointPacer::record_durable_batch(std::int64_t written_replay_bytes) {
  CHECK_INVARIANT(written_replay_bytes >= durable_replay_bytes_,
                  "a batch with written_replay_bytes={} follows one with {}", written_replay_bytes,
                  durable_replay_bytes_);
  durable_replay_bytes_ = written_replay_bytes;
}

void CheckpointPacer::record_replay_release(std::int64_t byte_count) {
  released_replay_bytes_ += byte_count;
  CHECK_INVARIANT(released_replay_bytes_ <= durable_replay_bytes_,
                  "metadata precedes its cells: released_replay_bytes={}, durable_replay_bytes={}",
                  released_replay_bytes_, durable_replay_bytes_);
}

void CheckpointPacer::finish_checkpoint() {
  CHECK_INVARIANT(released_replay_bytes_ == written_replay_bytes_,
                  "a checkpoint ends with released_replay_bytes={} and written_replay_bytes={}",
                  released_replay_bytes_, written_replay_bytes_);
  is_running_ = false;
  end_time_ = clock_.get_time();
  cycle_wal_bytes_ = settings_.checkpoint_wal_bytes;
}

// A restart replays about one cycle of WAL, and a shorter cycle costs more per write. So only a
// load that writes full_bytes within an eighth of checkpoint_interval gets a cycle of that size.
double CheckpointPacer::get_cycle_share(std::uint64_t wal_bytes, std::uint64_t full_bytes) const {
  constexpr double min_cycle_share = 0.375;
  const Duration elapsed_time = clock_.get_time() - start_time_;
  const double byte_share = get_ratio(wal_bytes, full_bytes);
  const double time_share =
      8 * get_ratio(elapsed_time.count(), settings_.checkpoint_interval.count());
  return std::max(get_ratio(wal_bytes, max_wal_bytes_),
                  std::clamp(time_share, byte_share, byte_share / min_cycle_share));
}

// A replay repeats all of a replica's entries until the whole replica is stored. Meanwhile the
// writes add as much again.
double CheckpointPacer::project_replay_bytes(std::int64_t passed_replay_bytes) const {
  return static_cast<double>(cache_.replay_bytes - (passed_replay_bytes - released_replay_bytes_)) *
         (1 + largest_replica_share_);
}

bool CheckpointPacer::needs_memory() const {
  const std::size_t limit = memory_budget_.get_cache_limit();
  const std::size_t free_bytes = limit - std::min(limit, cache_.total_bytes);
  return cache_.dirty_bytes > limit / 2 + free_bytes / 4 ||
         get_ratio(project_replay_bytes(written_replay_bytes_), limit) > 0.5 ||
         get_memory_ratio() > max_unlimited_ratio;
}

bool CheckpointPacer::is_checkpoint_due(BatchNumber last_wal_batch) const {
  const Duration idle_time = clock_.get_time() - end_time_;
  if (idle_time < settings_.tick_interval) {
    return false;
  }
  const auto has_stale_generation = [](const Replica* replica) {
    return replica->get_state().has_stale_generation();
  };
  // Before that, the WAL may be an old copy, and a new cursor would tie the store to it.
  const auto is_verified = [](const Replica* replica) {
    return replica->get_raft_state().get_trust() == Trust::Verified;
  };
  return (get_cycle_share(wal_.get_live_bytes(), cycle_wal_bytes_) >= 1 &&
          wal_.get_durable_batch() > last_wal_batch) ||
         needs_memory() ||
         (idle_time >= interval_ &&
          ((cache_.dirty_bytes > 0 && absl::c_any_of(replicas_.get_replicas(), is_verified)) ||
           absl::c_any_of(replicas_.get_replicas(), has_stale_generation)));
}

// A checkpoint takes most of the WAL that is written until the next one, or less on a small disk.
double CheckpointPacer::get_scheduled_share() const {
  const std::uint64_t wal_bytes = wal_.get_live_bytes() - start_wal_bytes_;
  return std::max({1.125 * get_cycle_share(wal_bytes, settings_.checkpoint_wal_bytes),
                   1.5 * get_ratio(wal_bytes, max_wal_bytes_),
                   2 * get_ratio((clock_.get_time() - start_time_).count(), interval_.count())});
}

bool CheckpointPacer::is_ahead_of_schedule() const {
  return progress_ > get_scheduled_share() && !needs_memory();
}

std::size_t CheckpointPacer::scale_slice(std::size_t record_count) const {
  constexpr double full_slice_lateness = 1.0 / 16;
  const double share =
      std::clamp((get_scheduled_share() - progress_) / full_slice_lateness, 0.0, 1.0);
  return needs_memory() ? record_count
                        : static_cast<std::size_t>(share * static_cast<double>(record_count));
}

bool CheckpointPacer::is_batch_due() const {
  return std::cmp_greater(written_replay_bytes_ - durable_replay_bytes_,
                          memory_budget_.get_cache_limit() / 16);
}

// The next batch takes about as long to fill as this one has. The rest is slack. While the
// checkpoint is late, the store sets that time, so each batch is faster than the last.
Duration CheckpointPacer::take_write_duration() {
  constexpr Duration max_duration = std::chrono::seconds(1);
  const Instant now = clock_.get_time();
  const Duration fill_time = now - std::exchange(batch_time_, now);
  return is_keeping_up() ? std::min(fill_time * 3 / 4, max_duration) : Duration(0);
}

std::size_t CheckpointPacer::get_max_memory_bytes() const {
  return memory_budget_.get_cache_limit() + settings_.checkpoint_batch_bytes;
}

// Recovery cannot evict, so what it would replay has to fit in the cache. A small write makes a
// whole cached record dirty without adding memory, so dirty memory limits writers only near its own
// limit.
double CheckpointPacer::get_memory_ratio() const {
  constexpr double max_unlimited_dirty_ratio = 0.875;
  const double free_ratio = 1 - get_ratio(cache_.dirty_bytes, get_max_memory_bytes());
  const double replay_bytes = std::max(static_cast<double>(cache_.replay_bytes),
                                       project_replay_bytes(durable_replay_bytes_));
  return std::max(get_ratio(replay_bytes, get_max_memory_bytes()),
                  1 - free_ratio * (1 - max_unlimited_ratio) / (1 - max_unlimited_dirty_ratio));
}

double CheckpointPacer::get_lag_ratio() const {
  return std::max({get_backlog_ratio(), get_ratio(cache_.dirty_bytes, get_max_memory_bytes()),
                   get_ratio(get_wal_lag_bytes(), get_max_cycle_bytes())});
}

bool CheckpointPacer::is_keeping_up() const { return get_lag_ratio() < max_paced_ratio; }

// A checkpoint itself repeats the pending entries in the WAL.
std::uint64_t CheckpointPacer::get_max_wal_lag_bytes() const {
  return std::min<std::uint64_t>(settings_.checkpoint_wal_bytes / 2 + settings_.max_pending_bytes,
                                 max_wal_bytes_);
}

std::uint64_t CheckpointPacer::get_max_cycle_bytes() const {
  return std::min<std::uint64_t>(settings_.checkpoint_wal_bytes, max_wal_bytes_);
}

double CheckpointPacer::get_wal_lag_bytes() const {
  if (!is_running_) {
    return 0;
  }
  return static_cast<double>(wal_.get_live_bytes() - start_wal_bytes_) -
         progress_ * static_cast<double>(get_max_cycle_bytes());
}

double CheckpointPacer::get_wal_lag_ratio() const {
  return get_ratio(get_wal_lag_bytes(), get_max_wal_lag_bytes());
}

double CheckpointPacer::get_backlog_ratio() const {
  return std::max(get_memory_ratio(), get_wal_lag_ratio());
}

// Between two checkpoints the node takes entries in any case. A write to a record above the limit
// could otherwise never end, since its evaluation makes the record dirty.
bool CheckpointPacer::is_at_limit(ReplicaRole role) const {
  return is_running_ && get_backlog_ratio() > get_max_ratio(role);
}

std::uint64_t CheckpointPacer::get_write_rate(ReplicaRole role) const {
  const double max_ratio = get_max_ratio(role);
  return std::min(compute_write_rate(get_memory_ratio(), max_ratio, get_max_memory_bytes()),
                  compute_write_rate(get_wal_lag_ratio(), max_ratio, get_max_wal_lag_bytes()));
}

}  // namespace tandemkv

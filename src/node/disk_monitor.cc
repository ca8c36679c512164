#include "node/disk_monitor.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "raft/wal_records.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// Replicas on one overloaded disk differ by less (journal/network/fitness-to-lead.md).
constexpr int min_slowness_factor = 8;

}  // namespace

void StallGauge::add_sample(std::span<const std::uint64_t> running_ids, Duration elapsed) {
  const auto previous_operations = std::exchange(operations_, {});
  Duration delay{};
  for (const std::uint64_t id : running_ids) {
    const auto previous = std::ranges::find(previous_operations, id, &RunningOperation::id);
    operations_.push_back(
        {id, previous == previous_operations.end() ? Duration(0) : previous->age + elapsed});
    delay = std::max(delay, operations_.back().age);
  }
  period_time_ += elapsed;
  if (period_time_ >= settings_.get_shard_timeout() / 2) {
    period_time_ = {};
    previous_peak_delay_ = std::exchange(peak_delay_, {});
  }
  peak_delay_ = std::max(peak_delay_, delay);
  const Duration max_stall_time = settings_.get_idle_interval();
  stall_time_ = std::clamp(stall_time_ + (delay > Duration(0) ? elapsed : -elapsed), Duration(0),
                           max_stall_time);
  is_stalled_ = is_stalled_ ? stall_time_ > Duration(0) : stall_time_ == max_stall_time;
}

Duration DiskMonitor::get_delay() const {
  return std::max({wal_gauge_.get_delay(), read_gauge_.get_delay(), checkpoint_gauge_.get_delay()});
}

void DiskMonitor::sample_operations(Duration elapsed) {
  const std::uint64_t wal_batch = environment_.group_commit.get_open_batch();
  wal_gauge_.add_sample({&wal_batch, environment_.group_commit.is_writing() ? 1U : 0U}, elapsed);

  std::vector<std::uint64_t> read_ids = environment_.store.list_running_loads();
  if (is_reading_probe_) {
    read_ids.push_back(~probe_count_);
  }
  read_gauge_.add_sample(read_ids, elapsed);

  // A batch of the store is large, and delays no request until the write rate is low (B8).
  const bool is_awaited = worker_.get_checkpoint_pacer().get_backlog_ratio() > 0.75;
  const std::uint64_t store_batch = worker_.get_cache_account().durable_store_batch;
  checkpoint_gauge_.add_sample({&store_batch, is_awaited ? 1U : 0U},
                               is_awaited ? elapsed / 3 : elapsed);
}

void DiskMonitor::run_timers(Duration lateness, PeerDelays peer_delays) {
  const Instant now = environment_.clock.get_time();
  const Duration elapsed = now - std::exchange(sample_time_, now);
  // A process that was paused or had no CPU could not complete its operations on any disk.
  const bool was_stalled = lateness > settings_.tick_interval * 3 / 4;
  sample_operations(was_stalled ? settings_.tick_interval / 4 : elapsed);

  const Duration min_delay = settings_.failure_timeout / 4;
  const Duration peer_delay = peer_delays.median;
  const Fitness previous_fitness = std::exchange(fitness_, Fitness::Fit);
  // SlowWal is last, so that it prevails: it makes a handover depend on more followers.
  for (const auto& [gauge, fitness] : {std::pair(&checkpoint_gauge_, Fitness::SlowCheckpoint),
                                       {&read_gauge_, Fitness::SlowReads},
                                       {&wal_gauge_, Fitness::SlowWal}}) {
    // Under overload a batch takes seconds, and chance decides whose cache fills first.
    const bool is_usual = fitness == Fitness::SlowCheckpoint &&
                          gauge->get_delay() < 2 * settings_.get_idle_interval();
    if (gauge->is_stalled() && !is_usual &&
        gauge->get_delay() >= (fitness == previous_fitness
                                   ? min_delay
                                   : std::max(min_delay, min_slowness_factor * peer_delay))) {
      fitness_ = fitness;
    }
  }
  if ((fitness_ != Fitness::Fit || peer_delays.maximum >= min_delay ||
       worker_.has_hung_snapshot_read()) &&
      now >= next_probe_time_) {
    next_probe_time_ = now + min_delay;
    probe_disk();
  }
}

// A disk without work would seem fast: that of a follower, which reads nothing, and that of a node
// which has handed over its leaderships.
void DiskMonitor::probe_disk() {
  COVER_BRANCH("H2_disk_probed");
  if (!environment_.group_commit.is_writing()) {
    environment_.group_commit.append_record(WalCheckpoint{});
  }
  const std::vector<Replica*>& replicas = worker_.get_replica_set().get_replicas();
  if (replicas.empty() || std::exchange(is_reading_probe_, true)) {
    return;
  }
  const Replica& replica = *replicas[++probe_count_ % replicas.size()];
  environment_.store.scan_range(
      get_prefix_range(replica.get_state().get_cache().get_generation_prefix()), 1, nullptr,
      [this](const Result<ScanResult>& /*result*/) { is_reading_probe_ = false; });
}

}  // namespace tandemkv

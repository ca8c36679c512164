#pragma once

#include <span>
#include <vector>

#include "common/fitness.h"
#include "worker/worker.h"

namespace tandemkv {

// Measures how long one kind of disk operation takes, from one sample per tick, so that an
// operation itself costs nothing.
class StallGauge {
 public:
  explicit StallGauge(const Settings& settings) : settings_(settings) {}

  // running_ids names the operations that the disk is serving, without those that only queue.
  void add_sample(std::span<const std::uint64_t> running_ids, Duration elapsed);

  // Of the slowest recent operation.
  [[nodiscard]] Duration get_delay() const { return std::max(peak_delay_, previous_peak_delay_); }
  // True from when operations have mostly outlasted ticks for twice failure_timeout, until they
  // have mostly not for as long.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  struct RunningOperation {
    std::uint64_t id = 0;
    Duration age{};
  };

  const Settings& settings_;
  std::vector<RunningOperation> operations_;
  Duration stall_time_{};
  Duration period_time_{};
  Duration peak_delay_{};  // In this period.
  Duration previous_peak_delay_{};
  bool is_stalled_ = false;
};

// H2: finds out whether this node's disk is much slower than those of its peers.
class DiskMonitor {
 public:
  // The delays in the heartbeats of the live peers.
  struct PeerDelays {
    Duration median{};
    Duration maximum{};
  };

  DiskMonitor(const WorkerEnvironment& environment, const Worker& worker)
      : environment_(environment),
        settings_(environment.config.settings),
        worker_(worker),
        wal_gauge_(settings_),
        read_gauge_(settings_),
        checkpoint_gauge_(settings_),
        sample_time_(environment.clock.get_time()) {}

  // Call once per tick. lateness is the time since the tick was due.
  void run_timers(Duration lateness, PeerDelays peer_delays);

  [[nodiscard]] Fitness get_fitness() const { return fitness_; }
  [[nodiscard]] Duration get_delay() const;

 private:
  void sample_operations(Duration elapsed);
  void probe_disk();

  const WorkerEnvironment& environment_;
  const Settings& settings_;
  const Worker& worker_;
  StallGauge wal_gauge_;
  StallGauge read_gauge_;
  StallGauge checkpoint_gauge_;
  Fitness fitness_ = Fitness::Fit;
  std::uint64_t probe_count_ = 0;
  bool is_reading_probe_ = false;
  Instant sample_time_;
  Instant next_probe_time_;
};

}  // namespace tandemkv

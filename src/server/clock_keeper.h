#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <utility>

#include "shard/cluster_clock.h"

namespace tandemkv {

// X1: protects the only node of a cluster from a wall clock that is wrong at its start.
//
// Within one boot, the steady time continues from a file in the runtime directory. After a boot, it
// has no bounds until NTP has had synchronization_timeout to set the wall clock.
class ClockKeeper {
 public:
  static constexpr Duration synchronization_timeout = std::chrono::minutes(1);

  // read_uptime returns the time since the boot, suspensions included.
  ClockKeeper(std::filesystem::path path, ClusterClock& cluster_clock, const Clock& clock,
              std::function<Duration()> read_uptime)
      : path_(std::move(path)),
        cluster_clock_(cluster_clock),
        clock_(clock),
        read_uptime_(std::move(read_uptime)) {}

  // Call before the first request, unless the node is empty.
  void recover_time();
  void run_pending_work();

 private:
  const std::filesystem::path path_;
  ClusterClock& cluster_clock_;
  const Clock& clock_;
  const std::function<Duration()> read_uptime_;
  Instant next_check_time_;
  // The uptime minus the monotonic time, when the wall clock last agreed with the steady time.
  std::optional<Duration> counted_suspension_;
  bool is_synchronization_pending_ = false;
  bool has_write_error_ = false;
};

}  // namespace tandemkv

#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <optional>
#include <string>
#include <utility>

#include "shard/cluster_clock.h"
#include "tandemkv/status.h"

namespace tandemkv {

// X1: protects the only node of a cluster from a wall clock that is wrong at its start.
//
// Within one boot, the steady time continues from a file in the runtime directory. After a boot, it
// has no bounds until NTP has had synchronization_timeout to set the wall clock, nor while a wall
// clock that is not synchronized is more than max_unconfirmed_downtime ahead of the time in a file
// of the data directory.
class ClockKeeper {
 public:
  static constexpr Duration synchronization_timeout = std::chrono::minutes(1);
  static constexpr Duration max_unconfirmed_downtime = std::chrono::minutes(10);

  // read_uptime returns the time since the boot, suspensions included.
  ClockKeeper(std::filesystem::path path, std::filesystem::path durable_path,
              ClusterClock& cluster_clock, const Clock& clock,
              std::function<Duration()> read_uptime, std::function<bool()> is_clock_synchronized)
      : path_(std::move(path)),
        durable_path_(std::move(durable_path)),
        cluster_clock_(cluster_clock),
        clock_(clock),
        read_uptime_(std::move(read_uptime)),
        is_clock_synchronized_(std::move(is_clock_synchronized)) {}

  // Call before the first request, unless the node is empty.
  void recover_time();
  void run_pending_work();

 private:
  // Returns why the wall clock is not trusted after a boot, or an empty string.
  [[nodiscard]] std::string describe_synchronization_problem() const;
  void update_synchronization();
  void store_durable_time(Duration time);

  const std::filesystem::path path_;
  const std::filesystem::path durable_path_;
  ClusterClock& cluster_clock_;
  const Clock& clock_;
  const std::function<Duration()> read_uptime_;
  const std::function<bool()> is_clock_synchronized_;
  Instant next_check_time_;
  std::optional<Duration> durable_time_;  // Read from durable_path_, or last written to it.
  std::future<Status> durable_write_;
  // The uptime minus the monotonic time, when the wall clock last agreed with the steady time.
  std::optional<Duration> counted_suspension_;
  bool is_synchronization_pending_ = false;
  bool has_write_error_ = false;
};

}  // namespace tandemkv

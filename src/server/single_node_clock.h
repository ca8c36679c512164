#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <optional>
#include <string>
#include <utility>

#include "shard/time/cluster_clock.h"
#include "tandemkv/status.h"

namespace tandemkv {

// X1: protects the only node of a cluster from a wall clock that is wrong at its start.
//
// Within one boot, the steady time continues from a file in the runtime directory. After a boot, it
// has no bounds until NTP has had synchronization_timeout to set the wall clock. Nor has it any
// while a wall clock that is not synchronized contradicts the files: it has advanced less than the
// uptime, or after a boot it is behind the time in a file of the data directory, or more than
// max_unconfirmed_downtime ahead.
class SingleNodeClock {
 public:
  static constexpr Duration synchronization_timeout = std::chrono::minutes(1);
  static constexpr Duration max_unconfirmed_downtime = std::chrono::minutes(10);

  // read_uptime returns the time since the boot, suspensions included.
  SingleNodeClock(std::filesystem::path path, std::filesystem::path durable_path,
                  ClusterClock& cluster_clock, const Clock& clock,
                  std::function<Duration()> read_uptime,
                  std::function<bool()> is_clock_synchronized)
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
  struct StoredTime {
    Duration time;
    Duration uptime;
    Duration wall_time;
  };

  // Sets the steady time from stored_time_. Returns why it is not trusted, or an empty string.
  [[nodiscard]] std::string continue_stored_time();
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
  Duration start_uptime_{};
  std::optional<StoredTime> stored_time_;  // Read from path_ at the start.
  std::optional<Duration> durable_time_;   // Read from durable_path_, or last written to it.
  std::future<Status> durable_write_;
  // The uptime minus the monotonic time, when the wall clock last agreed with the steady time.
  std::optional<Duration> counted_suspension_;
  bool is_synchronization_pending_ = false;
  bool has_synchronization_check_ = false;
  bool has_write_error_ = false;
};

}  // namespace tandemkv

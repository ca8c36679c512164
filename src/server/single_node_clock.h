#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "shard/time/cluster_clock.h"

namespace tandemkv {

// X1: protects the only node of a cluster from a wall clock that is wrong at its start.
//
// Within one boot, the steady time continues from a file in the runtime directory. After a boot, a
// wrong clock looks like a downtime, so there are no bounds until the kernel reports that NTP has
// synchronized the clock, or an operator confirms it. The same holds if the wall clock has advanced
// less than the uptime, or if the node's peers leave before they have agreed with it.
class SingleNodeClock {
 public:
  // read_uptime returns the time since the boot, suspensions included.
  SingleNodeClock(std::filesystem::path path, ClusterClock& cluster_clock, const Clock& clock,
                  std::function<Duration()> read_uptime,
                  std::function<bool()> is_clock_synchronized)
      : path_(std::move(path)),
        cluster_clock_(cluster_clock),
        clock_(clock),
        read_uptime_(std::move(read_uptime)),
        is_clock_synchronized_(std::move(is_clock_synchronized)) {
    cluster_clock_.set_uptime_reader(read_uptime_);
  }

  // Call before the first request, unless the node is empty.
  void recover_time();
  // Call once the node has a cluster.
  void run_pending_work();
  // Makes the wall clock the cluster time. Precondition: the node has only its own clock.
  void confirm_wall_clock();
  // True while the node waits for the first confirmation of this boot.
  [[nodiscard]] bool is_unconfirmed_since_boot() const {
    return cluster_clock_.has_synchronization_problem() && !stored_time_;
  }

 private:
  struct StoredTime {
    Duration time;
    Duration uptime;
    Duration wall_time;
  };

  // Sets the steady time from stored_time_. Returns why it is not trusted, or an empty string.
  [[nodiscard]] std::string continue_stored_time();
  void update_synchronization();
  void store_time();

  const std::filesystem::path path_;
  ClusterClock& cluster_clock_;
  const Clock& clock_;
  const std::function<Duration()> read_uptime_;
  const std::function<bool()> is_clock_synchronized_;
  Instant next_check_time_;
  std::optional<StoredTime> stored_time_;  // Read from path_ at the start.
  bool is_recovered_ = false;
  bool has_synchronization_check_ = false;
  bool has_write_error_ = false;
};

}  // namespace tandemkv

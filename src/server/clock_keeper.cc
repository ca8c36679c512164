#include "server/clock_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/files.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr Duration check_interval = std::chrono::seconds(1);
constexpr Duration max_wall_clock_error = std::chrono::milliseconds(250);
constexpr std::size_t max_file_bytes = 64;

}  // namespace

void ClockKeeper::recover_time() {
  if (!cluster_clock_.has_only_own_clock()) {
    return;
  }
  const Result<std::string> bytes = read_file(path_, max_file_bytes);
  clock_.refresh_time();
  std::int64_t time_us = 0;
  std::int64_t uptime_us = 0;
  std::int64_t wall_time_us = 0;
  if (bytes.is_ok() && decode_fields(*bytes, time_us, uptime_us, wall_time_us)) {
    const Duration time(time_us);
    const Duration wall_time(wall_time_us);
    const Duration uptime_advance = read_uptime_() - Duration(uptime_us);
    // A wall clock that was wrong may have been corrected since, so it cannot check the uptime.
    const Duration wall_advance = abs(wall_time - time) > max_wall_clock_error
                                      ? uptime_advance
                                      : clock_.get_wall_time() - wall_time;
    cluster_clock_.set_steady_time(time + estimate_elapsed_time(uptime_advance, wall_advance));
    if (abs(cluster_clock_.get_wall_clock_error()) > max_wall_clock_error) {
      spdlog::warn("the wall clock has jumped, so the cluster time continues from {}",
                   path_.native());
    }
  } else {
    is_synchronization_pending_ = read_uptime_() < synchronization_timeout;
    cluster_clock_.set_synchronization_pending(is_synchronization_pending_);
  }
}

void ClockKeeper::run_pending_work() {
  if (clock_.get_time() < next_check_time_ &&
      clock_.get_time() >= next_check_time_ - check_interval) [[likely]] {
    return;
  }
  clock_.refresh_time();
  next_check_time_ = clock_.get_time() + check_interval;
  const Duration uptime = read_uptime_();
  is_synchronization_pending_ &= uptime < synchronization_timeout;
  cluster_clock_.set_synchronization_pending(is_synchronization_pending_);
  if (is_synchronization_pending_ || !cluster_clock_.has_only_own_clock()) {
    return;
  }
  // The steady time omits a suspension, which a restart then adds.
  const Duration suspended_time = uptime - clock_.get_time().time_since_epoch();
  if (!counted_suspension_ || abs(cluster_clock_.get_wall_clock_error()) <= max_wall_clock_error) {
    counted_suspension_ = suspended_time;
  }
  const Duration time =
      cluster_clock_.get_steady_time() +
      std::clamp(suspended_time - *counted_suspension_, Duration::zero(),
                 std::max(cluster_clock_.get_wall_clock_error(), Duration::zero()));
  const Status status = replace_file(
      path_, encode_to_string(time.count(), uptime.count(), clock_.get_wall_time().count()), 0600);
  if (!std::exchange(has_write_error_, !status.is_ok()) && has_write_error_) {
    spdlog::warn("{}", status.message);
  }
}

}  // namespace tandemkv

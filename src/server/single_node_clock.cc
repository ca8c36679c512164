#include "server/single_node_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/files.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr Duration check_interval = std::chrono::seconds(1);
constexpr Duration durable_write_interval = std::chrono::minutes(1);
constexpr Duration max_wall_clock_error = std::chrono::milliseconds(250);
// A hardware clock has a resolution of 1 s.
constexpr Duration max_backward_error = std::chrono::seconds(1);
constexpr std::size_t max_file_bytes = 64;

// An unreadable file yields 0, so that the wall clock needs a confirmation.
std::optional<Duration> read_durable_time(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return std::nullopt;
  }
  const Result<std::string> bytes = read_file(path, max_file_bytes);
  std::int64_t time_us = 0;
  return Duration(bytes.is_ok() && decode_fields(*bytes, time_us) ? time_us : 0);
}

}  // namespace

void SingleNodeClock::recover_time() {
  if (!cluster_clock_.has_only_own_clock()) {
    return;
  }
  const Result<std::string> bytes = read_file(path_, max_file_bytes);
  clock_.refresh_time();
  start_uptime_ = read_uptime_();
  std::int64_t time_us = 0;
  std::int64_t uptime_us = 0;
  std::int64_t wall_time_us = 0;
  if (bytes.is_ok() && decode_fields(*bytes, time_us, uptime_us, wall_time_us)) {
    stored_time_ = StoredTime{Duration(time_us), Duration(uptime_us), Duration(wall_time_us)};
  } else {
    durable_time_ = read_durable_time(durable_path_);
  }
  update_synchronization();
  if (is_synchronization_pending_) {
    spdlog::warn("the node answers no request that depends on the time: {}",
                 cluster_clock_.describe_problem());
  } else if (abs(cluster_clock_.get_wall_clock_error()) > max_wall_clock_error) {
    spdlog::warn("the wall clock has jumped, so the cluster time continues from {}",
                 path_.native());
  }
}

std::string SingleNodeClock::continue_stored_time() {
  const Duration uptime_advance = read_uptime_() - stored_time_->uptime;
  // A wall clock that was wrong may have been corrected since, so it cannot check the uptime.
  const Duration wall_advance =
      abs(stored_time_->wall_time - stored_time_->time) > max_wall_clock_error
          ? uptime_advance
          : clock_.get_wall_time() - stored_time_->wall_time;
  const Duration elapsed_time = estimate_elapsed_time(uptime_advance, wall_advance);
  cluster_clock_.set_steady_time(stored_time_->time + elapsed_time);
  // A backward jump of the wall clock and a forward jump of the uptime give the same readings.
  if (elapsed_time < uptime_advance && !is_clock_synchronized_()) {
    return fmt::format(
        "its clock has advanced {} ms less than the uptime since it last ran, and NTP has not "
        "synchronized it; correct the clock, or if it is correct, delete {} and {} and restart the "
        "node",
        std::chrono::floor<std::chrono::milliseconds>(uptime_advance - elapsed_time).count(),
        path_.native(), durable_path_.native());
  }
  return "";
}

std::string SingleNodeClock::describe_synchronization_problem() const {
  if (durable_time_ && clock_.get_wall_time() - *durable_time_ > max_unconfirmed_downtime &&
      !is_clock_synchronized_()) {
    return fmt::format(
        "its clock is {} minutes ahead of the time at which it last ran, and NTP has not "
        "synchronized it; correct the clock, or if it is correct, delete {} and restart the node",
        std::chrono::floor<std::chrono::minutes>(clock_.get_wall_time() - *durable_time_).count(),
        durable_path_.native());
  }
  // The clock stays wrong when it passes durable_time_, so its reading at the start counts.
  if (const Duration start_time = clock_.get_wall_time() - (read_uptime_() - start_uptime_);
      durable_time_ && *durable_time_ - start_time > max_backward_error &&
      !is_clock_synchronized_()) {
    return fmt::format(
        "its clock was {} s behind the time at which it last ran, and NTP has not synchronized it; "
        "correct the clock, or if it is correct, delete {} and restart the node",
        std::chrono::floor<std::chrono::seconds>(*durable_time_ - start_time).count(),
        durable_path_.native());
  }
  return read_uptime_() < synchronization_timeout
             ? "it waits for NTP to set its clock, in the first minute after the boot"
             : "";
}

void SingleNodeClock::update_synchronization() {
  std::string problem;
  if (cluster_clock_.has_only_own_clock() && stored_time_) {
    problem = continue_stored_time();
  } else if (cluster_clock_.has_only_own_clock()) {
    problem = describe_synchronization_problem();
    // The wall clock may have been corrected since the last tick.
    cluster_clock_.set_steady_time(clock_.get_wall_time());
  }
  is_synchronization_pending_ = !problem.empty();
  cluster_clock_.set_synchronization_problem(std::move(problem));
}

// The write has a thread of its own, since the event loop must not wait for the disk.
void SingleNodeClock::store_durable_time(Duration time) {
  if (durable_write_.valid()) {
    if (durable_write_.wait_for(Duration::zero()) == std::future_status::timeout) {
      return;
    }
    if (const Status status = durable_write_.get(); !status.is_ok()) {
      spdlog::warn("{}", status.message);
    }
  }
  if (!durable_time_ || abs(time - *durable_time_) >= durable_write_interval) {
    durable_time_ = time;
    durable_write_ = std::async([path = durable_path_, bytes = encode_to_string(time.count())] {
      return replace_file(path, bytes, 0600);
    });
  }
}

void SingleNodeClock::run_pending_work() {
  if (clock_.get_time() < next_check_time_ &&
      clock_.get_time() >= next_check_time_ - check_interval) [[likely]] {
    return;
  }
  clock_.refresh_time();
  next_check_time_ = clock_.get_time() + check_interval;
  const Duration uptime = read_uptime_();
  if (is_synchronization_pending_) {
    update_synchronization();
  }
  if (!std::exchange(has_synchronization_check_, true)) {
    cluster_clock_.set_synchronization_check(is_clock_synchronized_);
  }
  if (is_synchronization_pending_ || !cluster_clock_.has_only_own_clock() ||
      cluster_clock_.is_elapsed_time_ambiguous()) {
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
  store_durable_time(time);
  const Status status = replace_file(
      path_, encode_to_string(time.count(), uptime.count(), clock_.get_wall_time().count()), 0600);
  if (!std::exchange(has_write_error_, !status.is_ok()) && has_write_error_) {
    spdlog::warn("{}", status.message);
  }
}

}  // namespace tandemkv

#include "server/single_node_clock.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr Duration check_interval = std::chrono::seconds(1);
constexpr Duration max_wall_clock_error = std::chrono::milliseconds(250);
constexpr std::size_t max_file_bytes = 64;

constexpr const char* unconfirmed_problem = "no other node can check its clock after the boot";

}  // namespace

void SingleNodeClock::recover_time() {
  is_recovered_ = true;
  cluster_clock_.set_synchronization_problem(unconfirmed_problem);
  if (!cluster_clock_.has_only_own_clock()) {
    return;
  }
  const Result<std::string> bytes = read_file(path_, max_file_bytes);
  clock_.refresh_time();
  std::int64_t time_us = 0;
  std::int64_t uptime_us = 0;
  std::int64_t wall_time_us = 0;
  if (bytes.is_ok() && decode_fields(*bytes, time_us, uptime_us, wall_time_us)) {
    stored_time_ = StoredTime{Duration(time_us), Duration(uptime_us), Duration(wall_time_us)};
  }
  update_synchronization();
  if (cluster_clock_.has_synchronization_problem()) {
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
        "its clock has advanced {} ms less than the uptime since it last ran",
        std::chrono::floor<std::chrono::milliseconds>(uptime_advance - elapsed_time).count());
  }
  return "";
}

void SingleNodeClock::update_synchronization() {
  if (stored_time_) {
    cluster_clock_.set_synchronization_problem(continue_stored_time());
  } else if (is_clock_synchronized_()) {
    confirm_wall_clock();
  }
}

void SingleNodeClock::confirm_wall_clock() {
  clock_.refresh_time();  // The wall clock may have been corrected since the last reading.
  cluster_clock_.set_synchronization_problem("");
  cluster_clock_.set_steady_time(clock_.get_wall_time());
  cluster_clock_.update_bounds();
  store_time();
}

void SingleNodeClock::run_pending_work() {
  if (clock_.get_time() < next_check_time_ &&
      clock_.get_time() >= next_check_time_ - check_interval) [[likely]] {
    return;
  }
  clock_.refresh_time();
  next_check_time_ = clock_.get_time() + check_interval;
  // A node that was empty and is alone has no record. One with peers may receive some.
  if (!std::exchange(is_recovered_, true) && !cluster_clock_.has_only_own_clock()) {
    cluster_clock_.set_synchronization_problem(unconfirmed_problem);
  }
  if (cluster_clock_.has_only_own_clock() && cluster_clock_.has_synchronization_problem()) {
    update_synchronization();
  }
  if (!std::exchange(has_synchronization_check_, true)) {
    cluster_clock_.set_synchronization_check(is_clock_synchronized_);
  }
  if (cluster_clock_.has_only_own_clock() && !cluster_clock_.needs_confirmation()) {
    store_time();
  }
}

void SingleNodeClock::store_time() {
  const std::string bytes =
      encode_to_string(cluster_clock_.get_steady_time().count(), read_uptime_().count(),
                       clock_.get_wall_time().count());
  const Status status = replace_file(path_, bytes, 0600);
  if (!std::exchange(has_write_error_, !status.is_ok()) && has_write_error_) {
    spdlog::warn("{}", status.message);
  }
}

}  // namespace tandemkv

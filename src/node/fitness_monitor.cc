#include "node/fitness_monitor.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/leader_placement.h"

namespace tandemkv {

FitnessMonitor::FitnessMonitor(const WorkerEnvironment& environment, const Worker& worker,
                               PeerLinks& links)
    : environment_(environment),
      replicas_(worker.get_replica_set()),
      links_(links),
      disk_(environment, worker),
      reachability_(environment.config.settings, environment.clock, environment.transport) {}

Fitness FitnessMonitor::find_fault() const {
  if (disk_.get_fitness() != Fitness::Fit) {
    return disk_.get_fitness();
  }
  if (reachability_.is_unreachable()) {
    return Fitness::Unreachable;
  }
  if (clock_quorum_loss_time_ && environment_.clock.get_time() - *clock_quorum_loss_time_ >=
                                     environment_.config.settings.get_shard_timeout()) {
    return Fitness::NoClockQuorum;
  }
  return is_short_of_cpu() ? Fitness::ShortOfCpu : Fitness::Fit;
}

void FitnessMonitor::set_loop_time_source(std::function<LoopTimes()> source) {
  loop_time_source_ = std::move(source);
  loop_times_ = loop_time_source_();
  loop_sample_time_ = environment_.clock.get_time();
}

// Each sample has the same weight, so a single pause of any length changes little.
void FitnessMonitor::measure_loop() {
  const Duration elapsed = environment_.clock.get_time() - loop_sample_time_;
  if (!loop_time_source_ || elapsed < environment_.config.settings.failure_timeout) {
    return;
  }
  loop_sample_time_ += elapsed;
  const LoopTimes previous = std::exchange(loop_times_, loop_time_source_());
  const Duration busy_time = elapsed - (loop_times_.idle_time - previous.idle_time);
  const auto add_sample = [&](double& share, std::chrono::duration<double> time) {
    share += (std::clamp(time / elapsed, 0.0, 1.0) - share) / 4;
    return static_cast<std::uint32_t>(std::lround(100 * share));
  };
  NodeLoad& load = links_.get_own_load();
  load.busy_percent = add_sample(busy_share_, busy_time);
  load.cpu_wait_percent =
      add_sample(cpu_wait_share_, busy_time - (loop_times_.cpu_time - previous.cpu_time));
  load.stolen_percent = add_sample(stolen_share_, elapsed * loop_times_.stolen_share);
  // An idle loop never waits, so peers compare themselves with what this one has met under load.
  peak_cpu_wait_share_ = std::max(cpu_wait_share_, peak_cpu_wait_share_ * 0.995);
  load.peak_cpu_wait_percent = static_cast<std::uint32_t>(100 * peak_cpu_wait_share_);
}

// H2. journal/network/leader-placement.md has the reasons for the limits.
bool FitnessMonitor::is_short_of_cpu() const {
  constexpr double min_wait_percent = 45;
  constexpr double min_stolen_percent = 30;
  constexpr std::uint32_t max_peer_busy_percent = 60;
  constexpr double min_peer_cpu_percent = 5;
  const NodeLoad& load = links_.get_own_state().load;
  // More work causes longer waits on an equal machine, and they would move with the shards.
  const double work_ratio =
      std::max(load.get_cpu_percent() / std::max<double>(peers_.cpu_percent, min_peer_cpu_percent),
               static_cast<double>(load.request_rate) /
                   static_cast<double>(std::max(peers_.request_rate, min_shard_load)));
  const bool is_reported = get_fitness() == Fitness::ShortOfCpu;
  const auto reaches_limit = [&](std::uint32_t percent, std::uint32_t peer_percent,
                                 double min_percent) {
    const double limit = std::max(min_percent, std::max(3.0, 2 * work_ratio) * peer_percent);
    return percent >= (is_reported ? limit / 2 : limit);
  };
  // While a hypervisor takes the cores, packets queue before they wake the loop, which seems idle.
  return (reaches_limit(load.cpu_wait_percent, peers_.peak_cpu_wait_percent, min_wait_percent) ||
          reaches_limit(load.stolen_percent, peers_.stolen_percent, min_stolen_percent)) &&
         (is_reported ||
          (peers_.live_peer_count > 0 && peers_.busy_percent <= max_peer_busy_percent));
}

// H10: with a further leadership, requests would wait behind these handshakes until they time out.
bool FitnessMonitor::check_handshakes() {
  constexpr std::size_t max_handshake_count = 64;  // At most 200 ms of one core.
  const Instant now = environment_.clock.get_time();
  if (environment_.transport.get_handshake_count() > max_handshake_count) {
    backlog_end_time_ = now + 2 * environment_.config.settings.failure_timeout;
  }
  return now < backlog_end_time_;
}

void FitnessMonitor::run_timers(Duration lateness) {
  peers_ = links_.summarize_peers();
  if (environment_.cluster_clock.has_quorum() || !peers_.has_clock_quorum) {
    clock_quorum_loss_time_.reset();
  } else if (!clock_quorum_loss_time_) {
    clock_quorum_loss_time_ = environment_.clock.get_time();
  }
  measure_loop();
  disk_.run_timers(lateness, {peers_.median_disk_delay, peers_.max_disk_delay});
  reachability_.run_timers(peers_.client_report_time, peers_.timeout_extension,
                           absl::c_any_of(replicas_.get_replicas(), [](const Replica* replica) {
                             return replica->get_leader() != nullptr;
                           }));
  const bool has_backlog = check_handshakes();
  Fitness fitness = find_fault();
  if (fitness == Fitness::Fit && (has_backlog || peers_.leader_backoff_time > Duration(0))) {
    fitness = Fitness::Unstable;
  }
  const bool has_changed = fitness != get_fitness();
  links_.announce_fitness(fitness, disk_.get_delay());
  if (has_changed && fitness == Fitness::Fit) {
    spdlog::info("node {} is fit to lead again", environment_.node_id);
  } else if (has_changed) {
    spdlog::warn("node {} avoids leaderships: {}", environment_.node_id, describe_problem());
  }
}

std::string FitnessMonitor::describe_problem() const {
  const auto describe_disk = [&](std::string_view operations) {
    return fmt::format("its {} hang or are slow: {} ms, against {} ms at its peers", operations,
                       disk_.get_delay().count() / 1000, peers_.median_disk_delay.count() / 1000);
  };
  switch (get_fitness()) {
    case Fitness::Fit:
      break;
    case Fitness::Unstable:
      if (peers_.leader_backoff_time <= Duration(0)) {
        return "many new connections wait for their handshakes";
      }
      return fmt::format(
          "it must be stable for {} s more after a fault, a pause or a crash",
          std::chrono::ceil<std::chrono::seconds>(peers_.leader_backoff_time).count());
    case Fitness::Unreachable:
      return unreachable_node_message;
    case Fitness::SlowWal:
      return describe_disk("WAL writes");
    case Fitness::SlowReads:
      return describe_disk("disk reads");
    case Fitness::SlowCheckpoint:
      return "its checkpoint's disk writes hang, and its cache is full";
    case Fitness::NoClockQuorum:
      return "it reaches too few nodes to check its clock, although a peer reaches enough";
    case Fitness::ShortOfCpu:
      return fmt::format(
          "its event loop waits for a CPU {}% of the time, against {}% at its peers, and its host "
          "takes {}% of the CPU time, against {}%",
          links_.get_own_state().load.cpu_wait_percent, peers_.peak_cpu_wait_percent,
          links_.get_own_state().load.stolen_percent, peers_.stolen_percent);
  }
  return {};
}

std::string FitnessMonitor::describe_saturation() const {
  const NodeLoad& load = links_.get_own_state().load;
  return load.is_saturated() ? fmt::format(
                                   "its event loop is saturated: it has work {}% of the time, "
                                   "waits for a CPU {}% of the time, and leads {} requests/s",
                                   load.busy_percent, load.cpu_wait_percent, load.request_rate)
                             : std::string();
}

}  // namespace tandemkv

#include "node/fitness_monitor.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

namespace tandemkv {

FitnessMonitor::FitnessMonitor(const WorkerEnvironment& environment, const Worker& worker,
                               PeerLinks& links)
    : environment_(environment),
      replicas_(worker.get_replica_set()),
      links_(links),
      disk_(environment, worker),
      reachability_(environment.config.settings, environment.clock, environment.transport),
      probation_(environment.config.settings) {}

Fitness FitnessMonitor::find_fault() const {
  if (disk_.get_fitness() != Fitness::Fit) {
    return disk_.get_fitness();
  }
  return reachability_.is_unreachable() ? Fitness::Unreachable : Fitness::Fit;
}

Duration FitnessMonitor::get_probation_time() const {
  return std::max(peers_.probation_time,
                  probation_.get_remaining_time(environment_.clock.get_time()));
}

void FitnessMonitor::run_timers(Duration lateness) {
  peers_ = links_.summarize_peers();
  disk_.run_timers(lateness, {peers_.median_disk_delay, peers_.max_disk_delay});
  reachability_.run_timers(peers_.client_report_time, peers_.timeout_extension,
                           absl::c_any_of(replicas_.get_replicas(), [](const Replica* replica) {
                             return replica->get_leader() != nullptr;
                           }));
  Fitness fitness = find_fault();
  if (fitness != Fitness::Fit) {
    probation_.record_fault(environment_.clock.get_time());
  } else if (get_probation_time() > Duration(0)) {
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
      return fmt::format("it must be stable for {} s more after {}",
                         std::chrono::ceil<std::chrono::seconds>(get_probation_time()).count(),
                         peers_.probation_time > Duration(0)
                             ? "a pause, a crash or a failure of its links"
                             : "a fault of its disk or of its clients' connections");
    case Fitness::Unreachable:
      return unreachable_node_message;
    case Fitness::SlowWal:
      return describe_disk("WAL writes");
    case Fitness::SlowReads:
      return describe_disk("disk reads");
    case Fitness::SlowCheckpoint:
      return "its checkpoint's disk writes hang, and its cache is full";
  }
  return {};
}

}  // namespace tandemkv

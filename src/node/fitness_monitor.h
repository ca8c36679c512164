#pragma once

#include <string>

#include "node/disk_monitor.h"
#include "node/peer_links.h"
#include "node/probation.h"
#include "node/reachability_monitor.h"

namespace tandemkv {

// H1: decides whether this node is fit to lead, and publishes that to its replicas and its peers.
class FitnessMonitor {
 public:
  FitnessMonitor(const WorkerEnvironment& environment, const Worker& worker, PeerLinks& links);

  // Call once per tick. lateness is the time since the tick was due.
  void run_timers(Duration lateness);

  [[nodiscard]] Fitness get_fitness() const { return links_.get_own_state().fitness; }
  // Returns why the node avoids leaderships, or an empty string.
  [[nodiscard]] std::string describe_problem() const;
  [[nodiscard]] ReachabilityMonitor& get_reachability() { return reachability_; }

 private:
  [[nodiscard]] Fitness find_fault() const;
  [[nodiscard]] Duration get_probation_time() const;

  const WorkerEnvironment& environment_;
  const ReplicaSet& replicas_;
  PeerLinks& links_;
  DiskMonitor disk_;
  ReachabilityMonitor reachability_;
  Probation probation_;  // After the faults that this node has found itself.
  PeerSummary peers_;
};

}  // namespace tandemkv

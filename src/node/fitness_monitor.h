#pragma once

#include <functional>
#include <optional>
#include <string>

#include "node/disk_monitor.h"
#include "node/peer_links.h"
#include "node/reachability_monitor.h"

namespace tandemkv {

// Totals of an event loop.
struct LoopTimes {
  Duration idle_time{};  // In which it had nothing to do.
  Duration cpu_time{};
  double stolen_share = 0;       // No total: what a hypervisor now takes of the node's cores.
  bool is_core_crowded = false;  // Likewise; see CoreChoice.
};

// H1: decides whether this node is fit to lead, and publishes that to its replicas and its peers.
class FitnessMonitor {
 public:
  FitnessMonitor(const WorkerEnvironment& environment, const Worker& worker, PeerLinks& links);

  // Without a source, the loop counts as idle.
  void set_loop_time_source(std::function<LoopTimes()> source);
  // Call once per tick. lateness is the time since the tick was due.
  void run_timers(Duration lateness);

  [[nodiscard]] Fitness get_fitness() const { return links_.get_own_state().fitness; }
  [[nodiscard]] bool is_core_crowded() const { return loop_times_.is_core_crowded; }
  // Returns why the node avoids leaderships, or an empty string.
  [[nodiscard]] std::string describe_problem() const;
  // Returns an empty string unless the event loop is saturated.
  [[nodiscard]] std::string describe_saturation() const;
  [[nodiscard]] ReachabilityMonitor& get_reachability() { return reachability_; }

 private:
  [[nodiscard]] Fitness find_fault() const;
  void measure_loop();
  // Returns whether many connections have recently waited for their handshakes.
  bool check_handshakes();
  [[nodiscard]] bool is_short_of_cpu() const;

  const WorkerEnvironment& environment_;
  const ReplicaSet& replicas_;
  PeerLinks& links_;
  DiskMonitor disk_;
  ReachabilityMonitor reachability_;
  PeerSummary peers_;
  // Since then a peer has had a clock quorum, and this node has not.
  std::optional<Instant> clock_quorum_loss_time_;
  Instant backlog_end_time_;  // See check_handshakes.
  std::function<LoopTimes()> loop_time_source_;
  LoopTimes loop_times_;  // At loop_sample_time_.
  Instant loop_sample_time_;
  // Moving averages; see NodeLoad.
  double busy_share_ = 0;
  double stolen_share_ = 0;
  double cpu_wait_share_ = 0;
  double peak_cpu_wait_share_ = 0;
};

}  // namespace tandemkv

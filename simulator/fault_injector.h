#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/instrumentation.h"
#include "simulator/cluster/foreign_disks.h"
#include "simulator/cluster/simulated_cluster.h"
#include "simulator/network_faults.h"
#include "simulator/workload.h"

namespace tandemkv::simulator {

// Injects a seed-chosen subset of the faults, at random times and right after rare branches.
// Disk faults stay within V2's budget: at most a minority of replicas has lost state, detected or
// not. A node has lost state until all its replicas are verified again.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload, Duration mean_interval);

  // Ends every fault, starts every node and injects nothing more.
  void end_faults();

 private:
  using Fault = void (FaultInjector::*)();

  // Injects a fault into the node that has executed a branch.
  struct Trigger {
    const char* branch_name = nullptr;
    const InstrumentationPoint* point = nullptr;
    std::uint64_t execution_count = 0;
    int remaining_count = 0;
  };

  void schedule_next_fault();
  void schedule_action(Duration delay, Action action);
  void add_trigger(const char* branch_name);
  void check_triggers(SimulatedNode& node);
  Duration draw_fault_duration();
  Failure draw_failure();
  // Prefers a leader.
  SimulatedNode& draw_node();

  void crash_one_node();
  void crash_many_nodes();
  void fail_leader_with_backlog();
  void depose_leader();
  void pause_process();
  void shut_down_node();
  void disturb_network();
  void disturb_clock();
  void move_clients_with_wrong_clocks();
  void slow_down_disk();
  void impair_node();
  void fail_disk();
  void fill_disk();
  void reboot_on_old_disks();
  void start_on_wrong_files();
  void damage_store_block();
  void fail_over_to_unreadable_replicas();
  void change_unapplied_entry();
  void crash_client();
  void submit_map_change();
  void schedule_split();
  void cancel_move(bool awaits_promotion, int attempt_count);
  void change_placement();
  void await_finished_moves();

  void crash_node(SimulatedNode& node, Failure failure);
  // Returns false if the budget has no room for a loss of state on node.
  bool reserve_state_loss(const SimulatedNode& node);
  void damage_disk(SimulatedNode& node);
  Process& draw_process();

  SimulatedCluster& cluster_;
  Workload& workload_;
  Random& random_;
  NetworkFaults network_faults_;
  Duration mean_interval_;
  bool is_active_ = true;
  double power_loss_probability_;
  double disk_damage_probability_;
  bool can_exceed_clock_budget_ = random_.draw_boolean(0.3);  // P1 to P5 must hold even then.
  std::vector<Fault> faults_;  // A fault occurs as often as its weight.
  std::vector<Trigger> triggers_;
  std::map<NodeId, std::vector<std::shared_ptr<const DiskImage>>> disk_images_;
  DiskImages foreign_disks_;  // Empty in most seeds.
  std::set<NodeId> state_losses_;
};

}  // namespace tandemkv::simulator

#include "simulator/fault_injector.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <chrono>

#include "simulator/entry_faults.h"
#include "simulator/environment/instrumentation_registry.h"
#include "simulator/store_faults.h"
#include "simulator/wrong_files.h"

namespace tandemkv::simulator {

using namespace std::chrono_literals;

constexpr double split_probability = 0.7;
constexpr std::size_t max_split_count = 4;

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload, Duration mean_interval)
    : cluster_(cluster),
      workload_(workload),
      random_(cluster.get_random()),
      network_faults_(cluster, workload.get_clients()),
      mean_interval_(mean_interval),
      power_loss_probability_(random_.draw_item({0.0, 0.3, 0.3, 1.0})),
      disk_damage_probability_(random_.draw_item({0.0, 0.0, 0.3, 0.8})) {
  for (const Fault fault :
       {&FaultInjector::crash_one_node, &FaultInjector::crash_many_nodes,
        &FaultInjector::fail_leader_with_backlog, &FaultInjector::depose_leader,
        &FaultInjector::pause_process, &FaultInjector::shut_down_node,
        &FaultInjector::disturb_network, &FaultInjector::disturb_network,
        &FaultInjector::disturb_clock, &FaultInjector::slow_down_disk, &FaultInjector::fail_disk,
        &FaultInjector::fill_disk, &FaultInjector::reboot_on_old_disks,
        &FaultInjector::start_on_wrong_files, &FaultInjector::crash_client,
        &FaultInjector::impair_node, &FaultInjector::change_unapplied_entry,
        cluster.has_admin_service() ? &FaultInjector::submit_map_change
                                    : &FaultInjector::change_placement}) {
    faults_.insert(faults_.end(), random_.draw_item({0, 0, 1, 1, 4}), fault);
  }
  faults_.push_back(&FaultInjector::fail_leader_with_backlog);
  // The simulator takes the first id that it sees after an upgrade for that of the cluster. Unlike
  // a real client, a simulated one also starts without an id if the configuration has none yet.
  if (disk_damage_probability_ > 0 && !cluster.get_config().cluster_id.empty() &&
      random_.draw_boolean(0.3)) {
    const int election_count = random_.draw_item({1, 3, 6});
    foreign_disks_ = make_foreign_disks(cluster.get_config(), random_.draw_bits(), election_count);
  }
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_storage().set_compaction_percent(random_.draw_item({0, 5, 50, 100}));
    node.get_storage().set_wal_read_fault_percent(random_.draw_item({0, 0, 2, 30}));
  }
  if (cluster.has_frequent_scrubs()) {
    faults_.insert(faults_.end(), random_.draw_item({0, 1, 4}), &FaultInjector::damage_store_block);
    faults_.insert(faults_.end(), random_.draw_item({0, 0, 4}),
                   &FaultInjector::fail_over_to_unreadable_replicas);
  }
  const auto branch_names = get_branch_names();
  for (int count = random_.draw_item({0, 2, 8}); count > 0; --count) {
    add_trigger(branch_names[random_.draw_index(branch_names.size())]);
  }
  if (cluster.has_admin_service() && random_.draw_boolean(split_probability)) {
    std::vector<const char*> split_names;
    absl::c_copy_if(branch_names, std::back_inserter(split_names),
                    [](std::string_view name) { return name.starts_with("SP"); });
    for (int count = random_.draw_item({0, 1, 3}); count > 0; --count) {
      add_trigger(random_.draw_item(split_names));
    }
    schedule_split();
  }
  if (random_.draw_boolean(0.5)) {
    cluster_.start_vouching();
  }
  cluster_.set_iteration_observer([this](SimulatedNode& node) { check_triggers(node); });
  schedule_next_fault();
}

void FaultInjector::end_faults() {
  is_active_ = false;
  triggers_.clear();
  cluster_.end_faults();
}

// A burst of requests precedes most faults, and a second one meets the recovery.
void FaultInjector::schedule_next_fault() {
  schedule_action(Duration(random_.draw_integer(0, 2 * mean_interval_.count())), [this] {
    if (random_.draw_boolean(0.8)) {
      workload_.start_burst();
    }
    schedule_action(random_.draw_duration(100us, 5ms),
                    [this] { (this->*random_.draw_item(faults_))(); });
    schedule_action(draw_fault_duration(), [this] { workload_.start_burst(); });
    if (disk_damage_probability_ > 0) {
      SimulatedNode& node = draw_node();
      disk_images_[node.get_id()].push_back(node.get_storage().copy_disk());
    }
    schedule_next_fault();
  });
}

void FaultInjector::schedule_action(Duration delay, Action action) {
  cluster_.get_scheduler().schedule_action(delay, [this, action = std::move(action)] {
    if (is_active_) {
      action();
    }
  });
}

void FaultInjector::add_trigger(const char* branch_name) {
  const InstrumentationPoint& point = get_instrumentation_point(branch_name);
  triggers_.push_back({branch_name, &point, point.execution_count, random_.draw_item({1, 2, 3})});
}

void FaultInjector::check_triggers(SimulatedNode& node) {
  for (Trigger& trigger : triggers_) {
    const std::uint64_t count = trigger.point->execution_count;
    if (std::exchange(trigger.execution_count, count) == count || trigger.remaining_count == 0 ||
        random_.draw_boolean(0.5)) {
      continue;
    }
    --trigger.remaining_count;
    cluster_.get_scheduler().write_trace("fault: branch {} triggers", trigger.branch_name);
    schedule_action(random_.draw_duration(1us, 3ms), [this, &node] {
      if (random_.draw_boolean(0.3)) {
        network_faults_.isolate_node(node, draw_fault_duration());
      } else {
        crash_node(random_.draw_boolean(0.7) ? node : draw_node(), draw_failure());
      }
    });
  }
}

Duration FaultInjector::draw_fault_duration() {
  const Duration failure_timeout = cluster_.get_config().settings.failure_timeout;
  return random_.draw_boolean(0.3)
             ? random_.draw_duration(200us, failure_timeout)
             : random_.draw_duration(failure_timeout / 2, 5 * failure_timeout);
}

Failure FaultInjector::draw_failure() {
  return random_.draw_boolean(power_loss_probability_) ? Failure::PowerLoss : Failure::ProcessCrash;
}

SimulatedNode& FaultInjector::draw_node() {
  const auto shard = cluster_.draw_data_shard();
  SimulatedNode* const leader = random_.draw_boolean(0.5) ? cluster_.find_leader(shard) : nullptr;
  return leader != nullptr ? *leader
                           : cluster_.get_nodes()[random_.draw_index(cluster_.get_nodes().size())];
}

Process& FaultInjector::draw_process() {
  return random_.draw_boolean(0.3) ? random_.draw_item(workload_.get_clients())->get_process()
                                   : draw_node().get_process();
}

void FaultInjector::crash_one_node() {
  SimulatedNode& node = draw_node();
  crash_node(node, draw_failure());
}

void FaultInjector::crash_many_nodes() {
  const double crash_probability = random_.draw_item({0.5, 1.0});
  const Failure failure = draw_failure();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (random_.draw_boolean(crash_probability)) {
      crash_node(node, failure);
    }
  }
}

// A bare majority commits, and all but one of it return on copies from before that.
void FaultInjector::reboot_on_old_disks() {
  const auto shard = to_integer(cluster_.draw_data_shard());
  std::vector<NodeId> replicas = cluster_.get_map().placement[shard];
  random_.shuffle_items(replicas);
  const Duration commit_duration = 3 * cluster_.get_config().settings.failure_timeout;
  schedule_action(commit_duration * 3 / 4, [this] { workload_.start_burst(); });
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    SimulatedNode& node = cluster_.get_node(replicas[index]);
    if (index < replicas.size() / 2) {
      network_faults_.isolate_node(node, commit_duration);
    } else if (index == replicas.size() / 2) {
      schedule_action(commit_duration, [this, &node] { crash_node(node, draw_failure()); });
    } else {
      schedule_action(commit_duration, [this, &node, image = node.get_storage().copy_disk()] {
        node.stop_process(Failure::PowerLoss);
        if (reserve_state_loss(node)) {
          cluster_.get_scheduler().write_trace("fault: {} gets an old disk", node.get_name());
          node.get_storage().restore_disk(*image);
        }
        node.start_process();
      });
    }
  }
}

// No state is lost, so this may affect every node, and also a sole replica.
void FaultInjector::start_on_wrong_files() {
  const double probability = random_.draw_item({0.5, 1.0});
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (random_.draw_boolean(probability)) {
      crash_node(node, draw_failure());
      recover_wrong_files(cluster_, node, disk_images_[node.get_id()]);
    }
  }
}

// The leader acknowledges causal writes and fast strong writes that few or no followers log.
void FaultInjector::fail_leader_with_backlog() {
  const auto shard = cluster_.draw_data_shard();
  SimulatedNode* const leader = cluster_.find_leader(shard);
  if (leader == nullptr) {
    return;
  }
  const Duration backlog_duration = random_.draw_duration(1ms, 30ms);
  network_faults_.withhold_appends(*leader, backlog_duration + 1ms);
  if (random_.draw_boolean(0.5)) {
    network_faults_.skew_client_routes(backlog_duration);
  }
  workload_.start_burst();
  schedule_action(backlog_duration, [this, leader] {
    if (random_.draw_boolean(0.3)) {
      network_faults_.isolate_node(*leader, draw_fault_duration());
      return;
    }
    crash_node(*leader, draw_failure());
    if (random_.draw_boolean(0.3)) {
      crash_one_node();
    }
  });
}

// The followers replace the leader at once, while it keeps serving the clients that reach it.
void FaultInjector::depose_leader() {
  SimulatedNode& node = draw_node();
  const Duration duration = 2 * cluster_.get_config().settings.failure_timeout;
  network_faults_.disconnect_silently(node, duration);
  for (int count = 0; count < 3; ++count) {
    schedule_action(random_.draw_duration(2ms, duration), [this] { workload_.start_burst(); });
  }
}

void FaultInjector::pause_process() {
  Process& process = draw_process();
  if (random_.draw_boolean(0.5)) {
    process.stall_loop();
  } else {
    process.set_paused(true);
  }
  schedule_action(draw_fault_duration(), [&process] { process.set_paused(false); });
}

void FaultInjector::shut_down_node() {
  SimulatedNode& node = draw_node();
  node.begin_shutdown();
  schedule_action(draw_fault_duration(),
                  [this, &node] { crash_node(node, Failure::ProcessCrash); });
}

void FaultInjector::disturb_network() { network_faults_.inject_fault(draw_fault_duration()); }

void FaultInjector::disturb_clock() {
  Process& node_process = draw_node().get_process();
  const bool is_node_allowed = can_exceed_clock_budget_ || node_process.has_had_clock_fault() ||
                               cluster_.get_clock_fault_budget() > 0;
  Process& process = is_node_allowed && random_.draw_boolean(0.7)
                         ? node_process
                         : random_.draw_item(workload_.get_clients())->get_process();
  if (&process == &node_process && random_.draw_boolean(0.3)) {
    // A client may run on the node's machine.
    Process& other_process = random_.draw_boolean(0.5)
                                 ? random_.draw_item(workload_.get_clients())->get_process()
                                 : process;
    process.suspend_machine();
    other_process.suspend_machine();
    schedule_action(3 * draw_fault_duration(), [this, &process, &other_process] {
      workload_.start_burst();
      process.set_paused(false);
      other_process.set_paused(false);
    });
  } else if (random_.draw_boolean(0.5)) {
    process.set_clock_rate(random_.draw_item({5, 50, 90, 110, 300}));
    schedule_action(3 * draw_fault_duration(), [&process] { process.set_clock_rate(100); });
  } else {
    const Duration offset = random_.draw_duration(1ms, 100000h);
    process.set_wall_clock_offset(random_.draw_boolean(0.5) ? offset : -offset);
  }
  move_clients_with_wrong_clocks();
}

// X9 promises nothing if the clocks of two machines, the client's and the leader's, are behind.
void FaultInjector::move_clients_with_wrong_clocks() {
  std::vector<MachineId> machines;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.get_process().has_had_clock_fault()) {
      machines.push_back(node.get_process().get_machine_id());
    }
  }
  for (SimulatedClient* client : workload_.get_clients()) {
    if (Process& process = client->get_process();
        process.has_had_clock_fault() && !machines.empty()) {
      process.set_machine_id(machines.size() == 1 ? machines.front() : MachineId::Unknown);
    }
  }
}

void FaultInjector::slow_down_disk() {
  SimulatedNode& node = draw_node();
  node.set_disk_latency(random_.draw_duration(2ms, 200ms));
  schedule_action(draw_fault_duration(),
                  [&node] { node.set_disk_latency(SimulatedNode::normal_disk_latency); });
}

// Faults of a node whose heartbeats continue, or resume again and again.
void FaultInjector::impair_node() {
  SimulatedNode& node = draw_node();
  const Duration duration = 2 * draw_fault_duration();
  const std::size_t kind = random_.draw_index(6);
  if (kind == 0) {
    network_faults_.isolate_from_clients(node, 2 * duration);
  } else if (kind == 1) {
    network_faults_.limit_replication_bandwidth(node, duration);
  } else if (kind == 2) {
    for (int step = 0; step < 6; ++step) {
      schedule_action(step * duration / 2,
                      [&node, step] { node.get_process().set_paused(step % 2 == 0); });
    }
  } else {
    using enum DiskOperation;
    const DiskOperation operation = random_.draw_item({Read, WalWrite, StoreWrite});
    cluster_.get_scheduler().write_trace("fault: disk operation {} of {} hangs", operation,
                                         node.get_name());
    node.get_storage().set_extra_latency(operation, Duration::max());
    schedule_action(duration,
                    [&node, operation] { node.get_storage().set_extra_latency(operation, {}); });
  }
}

// L4: in a follower's log, or in a leader's, which may not have sent it. The error is in the
// checksum, since a leader answers from the values of its pending entries.
void FaultInjector::change_unapplied_entry() {
  SimulatedNode& node = draw_node();
  const auto shard = cluster_.draw_data_shard();
  const Replica* const replica = node.find_replica(shard);
  if (replica == nullptr) {
    return;
  }
  const Log& log = replica->get_raft_state().get_log();
  const LogIndex entry_count = log.get_last_index() - replica->get_state().get_applied_index();
  const LogIndex index =
      log.get_last_index() - random_.draw_index(std::max<LogIndex>(entry_count, 1));
  // A second change could undo the first in memory, and so hide a bad copy in the WAL.
  if (entry_count > 0 && !has_unapplied_bad_entry(node) && reserve_state_loss(node)) {
    cluster_.get_scheduler().write_trace("fault: {} changes index={} of shard={}", node.get_name(),
                                         index, shard);
    change_log_entry(node, shard, index, 1);
  }
}

void FaultInjector::fail_disk() {
  SimulatedNode& node = draw_node();
  cluster_.get_scheduler().write_trace("fault: the disk of {} fails", node.get_name());
  node.get_storage().set_writes_failing(true);
  schedule_action(draw_fault_duration(), [this, &node] {
    node.get_storage().set_writes_failing(false);
    crash_node(node, draw_failure());
  });
}

void FaultInjector::fill_disk() {
  SimulatedNode& node = draw_node();
  if (node.is_running() && random_.draw_boolean(0.5)) {
    // The disk is close to full or to almost full, so a second copy of a shard may not fit.
    const std::uint64_t capacity = random_.draw_item({16, 16, 28}) * mebibyte +
                                   node.count_stored_bytes() * random_.draw_integer(8, 20) / 10;
    cluster_.get_scheduler().write_trace("fault: the disk of {} has capacity={}", node.get_name(),
                                         capacity);
    node.set_disk_capacity(capacity);
    crash_node(node, draw_failure());  // It may need snapshots afterwards.
    schedule_action(6 * draw_fault_duration(), [&node] { node.set_disk_budget({}); });
    return;
  }
  const DiskBudget budget{.free_bytes = random_.draw_item({0, 5, 20}) * mebibyte,
                          .other_bytes = random_.draw_item({0, 100, 100}) * mebibyte};
  cluster_.get_scheduler().write_trace("fault: the disk of {} is {}", node.get_name(),
                                       disk_condition_names[to_integer(budget.get_condition())]);
  node.set_disk_budget(budget);
  schedule_action(draw_fault_duration(), [&node] { node.set_disk_budget({}); });
}

void FaultInjector::damage_store_block() {
  SimulatedNode& node = draw_node();
  const auto shard = static_cast<ShardId>(random_.draw_index(cluster_.get_map().placement.size()));
  if (const Replica* replica = node.find_replica(shard);
      replica != nullptr && !replica->get_raft_state().is_inactive() && reserve_state_loss(node)) {
    damage_replica(cluster_, node, shard);
    if (random_.draw_boolean(0.3)) {
      crash_node(node, draw_failure());  // Its cache is then cold.
    }
  }
}

// D7: only witnesses hold the last writes, and no running replica can read all of their records.
// The read errors end by themselves, so no state is lost.
void FaultInjector::fail_over_to_unreadable_replicas() {
  const auto shard = cluster_.draw_data_shard();
  SimulatedNode* const leader = cluster_.find_leader(shard);
  if (leader == nullptr) {
    return;
  }
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_running()) {
      node.request_checkpoint();  // Only a record in the store can be unreadable.
    }
  }
  const Duration backlog_duration = random_.draw_duration(5ms, 30ms);
  network_faults_.withhold_appends(*leader, backlog_duration + 1ms);
  workload_.start_burst();
  schedule_action(backlog_duration, [this, leader, shard] {
    const Duration duration = 4 * draw_fault_duration();
    leader->stop_process(Failure::ProcessCrash);
    schedule_action(duration, [leader] { leader->start_process(); });
    const double probability = random_.draw_item({0.1, 0.3, 1.0});
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (node.find_replica(shard) != nullptr) {
        damage_cells_temporarily(cluster_, node, shard, probability,
                                 random_.draw_duration(duration / 2, 2 * duration));
      }
    }
  });
}

void FaultInjector::crash_client() { workload_.crash_client(); }

void FaultInjector::submit_map_change() {
  using enum MapChangeKind;
  MapChange change{
      random_.draw_item({AddNode, DrainNode, DrainNode, UndrainNode, PreferLeader, Rebalance})};
  change.node = draw_node().get_id();
  change.shard = static_cast<ShardId>(random_.draw_index(cluster_.get_map().placement.size()));
  if (change.kind == AddNode || (change.kind == DrainNode && random_.draw_boolean(0.7))) {
    change.new_node = make_map_node(random_.draw_item(cluster_.get_config().nodes));
  }
  draw_node().submit_map_change(change);
  if (random_.draw_boolean(0.5)) {
    cancel_move(/*awaits_promotion=*/random_.draw_boolean(0.7), /*attempt_count=*/300);
  }
}

// The leader of the shard makes the change in most cases, since a poll can take as long as the run.
void FaultInjector::schedule_split() {
  schedule_action(random_.draw_duration(1ms, 2 * mean_interval_), [this] {
    const ClusterMap& map = cluster_.get_map();
    const ShardId shard = map.split.is_set() ? map.split.shard : cluster_.draw_data_shard();
    SimulatedNode* const leader = random_.draw_boolean(0.8) ? cluster_.find_leader(shard) : nullptr;
    SimulatedNode& node = leader != nullptr ? *leader : draw_node();
    if (map.split.is_set() && random_.draw_boolean(0.15)) {
      node.submit_map_change(
          {.kind = MapChangeKind::CancelSplit, .first_hash = map.split.first_hash});
    } else if (!map.split.is_set() && map.split_hashes.size() < max_split_count) {
      const HashRange range = map.make_shard_table().get_range(shard);
      const auto first_hash =
          static_cast<KeyHash>(range.first + range.get_size() / 100 * random_.draw_integer(20, 80));
      node.submit_map_change(
          {.kind = MapChangeKind::SplitShard, .shard = shard, .first_hash = first_hash});
      schedule_action(random_.draw_duration(95ms, 130ms), [this] { workload_.start_burst(); });
    }
    schedule_split();
  });
}

// The shard may have reached any step of the move, or have completed it.
void FaultInjector::cancel_move(bool awaits_promotion, int attempt_count) {
  const std::vector<ReplicaMove>& moves = cluster_.get_map().moves;
  const auto candidate = absl::c_find_if(moves, [&](const ReplicaMove& item) {
    const SimulatedNode* const leader = cluster_.find_leader(item.shard);
    return !awaits_promotion ||
           (leader != nullptr &&
            leader->get_raft_state(item.shard).get_last_view().has_voter(item.target));
  });
  if (candidate == moves.end()) {
    if (attempt_count > 1) {
      schedule_action(3ms, [=, this] { cancel_move(awaits_promotion, attempt_count - 1); });
    }
    return;
  }
  const ReplicaMove move = *candidate;
  SimulatedNode& node = draw_node();
  if (random_.draw_boolean(0.3)) {
    node.submit_map_change({MapChangeKind::UndrainNode, move.source});
  }
  node.submit_map_change(
      {random_.draw_item({MapChangeKind::DrainNode, MapChangeKind::ReportLost}), move.target});
  if (random_.draw_boolean(0.3)) {
    schedule_action(random_.draw_duration(5ms, 100ms), [this] { crash_many_nodes(); });
  }
}

// Replaces one replica or changes the preferred leader. Each node learns of it at another time.
void FaultInjector::change_placement() {
  const auto shard = cluster_.draw_data_shard();
  std::vector<NodeId> placement = cluster_.get_map().placement[to_integer(shard)];
  random_.shuffle_items(placement);
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (!absl::c_linear_search(placement, node.get_id()) && random_.draw_boolean(0.7)) {
      placement[random_.draw_index(placement.size())] = node.get_id();
    }
  }
  cluster_.set_placement(shard, std::move(placement));
  const Duration max_delay = draw_fault_duration();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    schedule_action(random_.draw_duration(100us, max_delay),
                    [&node, map = cluster_.get_map()] { node.set_cluster_map(map); });
  }
  await_finished_moves();
}

void FaultInjector::await_finished_moves() {
  if (!cluster_.complete_finished_moves()) {
    schedule_action(10ms, [this] { await_finished_moves(); });
  }
}

void FaultInjector::crash_node(SimulatedNode& node, Failure failure) {
  node.stop_process(failure);
  schedule_action(draw_fault_duration(), [this, &node] {
    if (node.is_running()) {
      return;
    }
    if (random_.draw_boolean(disk_damage_probability_)) {
      damage_disk(node);
    }
    node.start_process();
    // A boot script that repeats `cluster create` must be harmless.
    schedule_action(random_.draw_duration(100us, 10ms), [this] { cluster_.create_cluster(); });
  });
}

bool FaultInjector::reserve_state_loss(const SimulatedNode& node) {
  std::erase_if(state_losses_, [&](NodeId id) {
    SimulatedNode& other = cluster_.get_node(id);
    return cluster_.is_verified_everywhere(other) && !has_damaged_cells(other) &&
           !has_unapplied_bad_entry(other);
  });
  const std::size_t other_loss_count = state_losses_.size() - state_losses_.count(node.get_id());
  if (other_loss_count >= cluster_.get_config().replica_count / 2) {
    return false;
  }
  state_losses_.insert(node.get_id());
  return true;
}

void FaultInjector::damage_disk(SimulatedNode& node) {
  if (!reserve_state_loss(node)) {
    return;
  }
  SimulatedStorage& storage = node.get_storage();
  const auto& images = disk_images_[node.get_id()];
  std::string_view damage;
  if (!foreign_disks_.empty() && random_.draw_boolean(0.4)) {
    damage = "a disk of another cluster";
    storage.restore_disk(*foreign_disks_.at(node.get_id()));
    schedule_action(2 * draw_fault_duration(),
                    [this, &node] { cluster_.replace_foreign_disk(node); });
  } else if (random_.draw_boolean(0.35)) {
    if (random_.draw_boolean(0.7)) {
      damage = "an empty disk";
      storage.wipe_disk();
    } else {
      damage = "a corrupt store";
      storage.corrupt_store();
    }
  } else {
    if (images.empty() || random_.draw_boolean(0.3)) {
      damage = "a corrupt WAL";
      storage.corrupt_wal();
    } else {
      damage = "an old disk";
      storage.restore_disk(*random_.draw_item(images));
    }
  }
  cluster_.get_scheduler().write_trace("fault: {} gets {}", node.get_name(), damage);
  // A corrupt WAL can look like the wrong one. The operator then follows the error message.
  if (damage == "a corrupt WAL" && !node.try_start_process().is_ok()) {
    storage.wipe_disk();
  }
}

}  // namespace tandemkv::simulator

#include "simulator/cluster/simulated_cluster.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <utility>

#include "checker/checker.h"
#include "cluster/initial_map.h"
#include "common/cluster_id.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

ClusterConfig make_config(const ClusterOptions& options) {
  ClusterConfig config;
  config.shard_count = options.shard_count;
  config.replica_count = options.replica_count;
  config.strong_only_fields = options.strong_only_fields;
  config.settings = options.settings;
  const std::uint32_t founder_count = options.replica_count + options.extra_founder_count;
  for (std::uint32_t id = 1; id <= founder_count + options.spare_node_count; ++id) {
    config.nodes.push_back({.id = NodeId{id},
                            .address = fmt::format("node{}:1", id),
                            .zone = fmt::format("zone{}", id % options.zone_count),
                            .is_founder = id <= founder_count});
  }
  return config;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const ClusterOptions& options)
    : scheduler_(options.seed, options.is_tracing),
      network_(scheduler_, options.datagrams),
      config_(make_config(options)),
      has_admin_service_(options.has_admin_service),
      vouches_for_sole_replicas_(options.replica_count == 1 && options.vouches_for_sole_replicas),
      initial_cluster_id_(options.is_legacy ? ClusterId::Legacy
                                            : make_cluster_id(get_random().draw_bits())),
      initial_cluster_version_(options.cluster_version),
      map_(make_initial_map(config_)),
      recorder_({.shard_count = options.shard_count, .has_delivery_order = true}) {
  spdlog::set_level(spdlog::level::off);
  map_.cluster_id = initial_cluster_id_;
  map_.cluster_version = initial_cluster_version_;
  configure_cluster_id();
  for (const NodeConfig& node_config : config_.nodes) {
    nodes_.emplace_back(scheduler_, network_, config_, node_config, has_admin_service_,
                        options.has_table_store,
                        [this](SimulatedNode& node) { observe_node(node); });
  }
  for (SimulatedNode& node : nodes_) {
    node.start_process();
  }
  run_operator();
}

// An upgraded cluster gets its id late. A node reads the configuration only at its start.
void SimulatedCluster::configure_cluster_id() {
  if (!config_.cluster_id.empty() || map_.cluster_id == ClusterId::Legacy) {
    return;
  }
  config_.cluster_id = format_cluster_id(map_.cluster_id);
  for (SimulatedNode& node : nodes_) {
    if (node.is_running() && !node.get_node().has_cluster()) {
      node.stop_process(Failure::ProcessCrash);
      node.start_process();
    }
  }
}

void SimulatedCluster::run_operator() {
  configure_cluster_id();
  const bool exists = is_created(config_.get_metadata_shard());
  if (!exists) {
    create_cluster();
  }
  if (replaces_foreign_disks_) {
    for (SimulatedNode& node : nodes_) {
      replace_foreign_disk(node);
    }
  }
  for (SimulatedNode& node : nodes_) {
    const auto is_unverified = [](const Replica* replica) {
      return replica->get_raft_state().get_trust() == Trust::Unverified;
    };
    if (node.is_running() &&
        (vouches_for_disks_ || (vouches_for_sole_replicas_ &&
                                absl::c_any_of(node.get_node().get_replicas(), is_unverified)))) {
      node.get_process().post_event([this, &node] { vouch_for_current_disks(node); });
    }
  }
  scheduler_.schedule_action(exists ? 500ms : 10ms, [this] { run_operator(); });
}

void SimulatedCluster::vouch_for_current_disks(SimulatedNode& node) {
  for (Replica* replica : node.get_node().get_replicas()) {
    const RaftState& state = replica->get_raft_state();
    if (state.get_trust() != Trust::Unverified ||
        verified_loss_counts_[{node.get_id(), state.get_shard()}] !=
            node.get_storage().get_state_loss_count()) {
      continue;
    }
    // The election counts the voters of the latest log that may stand.
    const RaftState* candidate = &state;
    for (const SimulatedNode& other : nodes_) {
      if (const Replica* peer = other.find_replica(state.get_shard());
          peer != nullptr && !has_foreign_disk(other) &&
          peer->get_raft_state().get_trust() != Trust::Excluded &&
          peer->get_raft_state().get_log().get_last_position() >
              candidate->get_log().get_last_position()) {
        candidate = &peer->get_raft_state();
      }
    }
    const View* view = &candidate->get_last_view();
    QuorumCounter quorum;
    bool has_excluded_voter = false;
    for (const NodeId id : view->get_voters()) {
      if (const SimulatedNode& voter = get_node(id); voter.is_running()) {
        const Replica* const peer = voter.find_replica(state.get_shard());
        const Trust trust = peer != nullptr ? peer->get_raft_state().get_trust() : Trust::Excluded;
        quorum.add_voter(trust);
        has_excluded_voter |= trust == Trust::Excluded;
      }
    }
    if ((has_excluded_voter || view->get_voter_count() == 1) && view->has_voter(node.get_id()) &&
        !quorum.has_quorum(view->get_voter_count())) {
      scheduler_.write_trace("fault: the operator vouches for {} in shard={}", node.get_name(),
                             state.get_shard());
      replica->get_raft().vouch_for_disk();
    }
  }
}

void SimulatedCluster::create_cluster() {
  IdentityReports reports;
  for (const SimulatedNode& node : nodes_) {
    if (node.is_running() && node.get_node().is_ready()) {
      reports.emplace(node.get_id(), node.get_node().get_identity().make_report());
    } else {
      reports.emplace(node.get_id(), Status{ErrorCode::Unavailable, "the node is down"});
    }
  }
  if (Result<ClusterMap> map = plan_creation(config_, reports, initial_cluster_id_); map.is_ok()) {
    map->cluster_version = initial_cluster_version_;
    // The upgrade leaves a node without a replica empty.
    for (const auto& [node, report] : reports) {
      if (initial_cluster_id_ == ClusterId::Legacy && map->find_node(node) == nullptr) {
        std::erase(map->founding_disks, report->disk_id);
      }
    }
    get_node(map->nodes.front().id).send_initial_map(*map);
  }
}

bool SimulatedCluster::has_foreign_disk(const SimulatedNode& node) const {
  return node.is_running() && node.get_node().has_cluster() &&
         !map_.accepts_node(node.get_id(), node.get_node().get_cluster_map().cluster_id);
}

void SimulatedCluster::replace_foreign_disk(SimulatedNode& node) const {
  if (has_foreign_disk(node)) {
    node.stop_process(Failure::PowerLoss);
    node.get_storage().wipe_disk();
    node.start_process();
  }
}

SimulatedClient& SimulatedCluster::create_client(ClientOptions options) {
  return clients_.emplace_back(scheduler_, network_, recorder_, config_, clients_.size() + 1,
                               std::move(options));
}

void SimulatedCluster::run_for(Duration duration) {
  const Instant deadline = scheduler_.get_time() + duration;
  while (!has_violation() && scheduler_.run_next_action(deadline)) {
  }
}

bool SimulatedCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  const Instant deadline = scheduler_.get_time() + timeout;
  while (!predicate()) {
    if (has_violation() || !scheduler_.run_next_action(deadline)) {
      return false;
    }
  }
  return true;
}

SimulatedNode* SimulatedCluster::find_leader(ShardId shard) {
  SimulatedNode* leader = nullptr;
  for (SimulatedNode& node : nodes_) {
    if (node.is_serving(shard) &&
        (leader == nullptr ||
         node.find_replica(shard)->get_term() > leader->find_replica(shard)->get_term())) {
      leader = &node;
    }
  }
  return leader;
}

bool SimulatedCluster::is_verified_everywhere(const SimulatedNode& node) {
  const std::size_t id_count = config_.shard_count + 1 + invariants_.get_split_hashes().size();
  for (ShardId shard{}; to_integer(shard) < id_count; shard = get_successor(shard)) {
    const Replica* const replica = node.find_replica(shard);
    if (replica != nullptr && replica->get_raft_state().get_durable_trust() == Trust::Verified) {
      continue;
    }
    // Only the committed view of the replica that is furthest ahead shows that node has left.
    const LogIndex commit_index = invariants_.get_commit_index(shard);
    if (absl::c_none_of(nodes_, [&](const SimulatedNode& other) {
          return other.is_serving(shard) && !other.get_raft_state(shard).has_pending_view() &&
                 other.get_raft_state(shard).get_commit_index() == commit_index &&
                 !other.get_raft_state(shard).get_last_view().has_voter(node.get_id());
        })) {
      return false;
    }
  }
  return node.is_running() && node.get_node().has_cluster() && !has_foreign_disk(node);
}

void SimulatedCluster::set_placement(ShardId shard, std::vector<NodeId> placement) {
  scheduler_.write_trace("fault: shard={} is placed on {}", shard, fmt::join(placement, ","));
  ++map_.version;
  for (const NodeId node : map_.placement[to_integer(shard)]) {
    if (!absl::c_linear_search(placement, node) && !map_.is_move_source(shard, node)) {
      map_.moves.push_back({shard, node});
    }
  }
  map_.placement[to_integer(shard)] = std::move(placement);
}

void SimulatedCluster::raise_cluster_version() {
  scheduler_.write_trace("the cluster version rises to {}", current_cluster_version);
  ++map_.version;
  map_.cluster_version = current_cluster_version;
  for (SimulatedNode& node : nodes_) {
    node.set_cluster_map(map_);
  }
}

void SimulatedCluster::complete_moves() {
  ++map_.version;
  map_.moves.clear();
  for (SimulatedNode& node : nodes_) {
    node.set_cluster_map(map_);
  }
}

bool SimulatedCluster::complete_finished_moves() {
  const auto is_finished = [&](const ReplicaMove& move) {
    SimulatedNode* const leader = find_leader(move.shard);
    if (leader == nullptr || leader->get_node().get_cluster_map().version != map_.version) {
      return false;
    }
    const RaftState& state = leader->get_raft_state(move.shard);
    const std::vector<NodeId>& placement = map_.placement[to_integer(move.shard)];
    // A leader whose voters are all in its term has not been deposed.
    const auto is_current_voter = [&](const SimulatedNode& node) {
      const Replica* const replica = node.is_running() ? node.find_replica(move.shard) : nullptr;
      return replica != nullptr && replica->get_raft_state().get_term() == state.get_term() &&
             state.get_last_view().has_voter(node.get_id()) &&
             absl::c_linear_search(placement, node.get_id());
    };
    return !state.has_pending_view() && state.get_last_view().members.size() == placement.size() &&
           absl::c_count_if(nodes_, is_current_voter) == std::ssize(placement);
  };
  if (!map_.moves.empty() && absl::c_all_of(map_.moves, is_finished)) {
    scheduler_.write_trace("the moves of map version={} are complete", map_.version);
    complete_moves();
  }
  return map_.moves.empty();
}

void SimulatedCluster::end_faults() {
  replaces_foreign_disks_ = true;
  start_vouching();
  network_.end_faults();
  const auto restore_process = [](Process& process) {
    process.set_paused(false);
    process.set_clock_rate(100);
    process.set_wall_clock_offset({});
  };
  for (SimulatedNode& node : nodes_) {
    if (node.is_exiting()) {
      node.stop_process(Failure::ProcessCrash);
    }
    restore_process(node.get_process());
    // X1: the only node of a map ignores the correction of its clock until an operator restarts it.
    // A spare or drained node that leads a shard needs that clock to agree with its own.
    if (node.is_running() && nodes_.size() > 1) {
      if (const ClusterClock& clock = node.get_node().get_cluster_clock();
          clock.has_only_own_clock() && !clock.describe_problem().empty()) {
        node.stop_process(Failure::ProcessCrash);
      }
    }
    node.get_storage().set_writes_failing(false);
    node.get_storage().clear_extra_latencies();
    node.set_disk_budget({});
    node.set_disk_latency(SimulatedNode::normal_disk_latency);
    if (!has_admin_service_) {
      node.set_cluster_map(map_);
    }
    node.start_process();
  }
  for (SimulatedClient& client : clients_) {
    restore_process(client.get_process());
  }
}

void SimulatedCluster::check_convergence(Duration timeout) {
  const Instant deadline = scheduler_.get_time() + timeout;
  for (ShardId shard{}; to_integer(shard) < map_.placement.size() && !has_violation();) {
    std::string divergence = find_divergence(shard);
    divergence = divergence.empty() ? compare_state_hashes(shard) : divergence;
    if (divergence.empty()) {
      shard = get_successor(shard);
    } else if (scheduler_.get_time() >= deadline) {
      report_violation(fmt::format("liveness: in shard {}, {}", shard, divergence));
    } else {
      run_for(config_.settings.tick_interval);
    }
  }
}

std::string SimulatedCluster::find_divergence(ShardId shard) {
  const SimulatedNode* const leader = find_leader(shard);
  if (leader == nullptr) {
    return "no leader serves";
  }
  if (has_admin_service_ && !map_.moves.empty()) {
    return fmt::format("the move of shard {} is not complete", map_.moves.front().shard);
  }
  if (map_.split.is_set()) {
    return fmt::format("the split of shard {} has not ended", map_.split.shard);
  }
  const RaftState& leader_state = leader->get_raft_state(shard);
  const ControlState& committed = leader->get_state(shard).get_committed();
  if (!committed.get_locks().is_empty() || !committed.list_kept_results().empty()) {
    return "a lock or a kept result remains";
  }
  if (committed.get_hash_mismatch().is_set() || !committed.get_unreplayed().is_empty()) {
    return "a hash mismatch or an unreplayed request remains";
  }
  for (const FollowerLink& link :
       leader->find_replica(shard)->get_raft_leader()->get_progress().get_links()) {
    if (link.match_index != leader_state.get_log().get_last_index()) {
      return fmt::format("node {} has not acknowledged the whole log", link.node);
    }
  }
  for (SimulatedNode& node : nodes_) {
    if (replaces_foreign_disks_ && has_foreign_disk(node)) {
      return fmt::format("the operator has yet to replace the disk of node {}", node.get_id());
    }
    const Replica* const replica = node.find_replica(shard);
    const Worker& worker = node.get_node().get_worker();
    const std::size_t pending_bytes =
        worker.get_memory_budget().get_used_bytes(MemoryPool::PendingEntries);
    if (shard == config_.get_metadata_shard() && (pending_bytes != 0 || worker.is_busy())) {
      return fmt::format(
          "idle node {} has pending_bytes={}, or a waiting request or a snapshot sender",
          node.get_id(), pending_bytes);
    }
    if (node.get_node().has_cluster() && !has_foreign_disk(node) &&
        !node.get_node().get_shard_table().has_shard(shard)) {
      return fmt::format("the table of node {} lacks it", node.get_id());
    }
    const bool is_placed = absl::c_linear_search(map_.placement[to_integer(shard)], node.get_id());
    if (is_placed != leader_state.get_committed_view().has_voter(node.get_id())) {
      return fmt::format("the view and the placement differ in node {}", node.get_id());
    }
    if (!is_placed) {
      if (replica != nullptr && !replica->get_raft_state().is_inactive()) {
        return fmt::format("node {} keeps its removed replica", node.get_id());
      }
    } else if (replica == nullptr || replica->get_raft_state().get_trust() != Trust::Verified) {
      return fmt::format("node {} is not verified", node.get_id());
    } else if (replica->get_raft_state().get_commit_index() !=
               leader_state.get_log().get_last_index()) {
      return fmt::format("node {} has not applied the whole log", node.get_id());
    } else if (replica->get_integrity().get_condition() != CellCondition::Intact ||
               node.get_storage().has_damaged_key(
                   replica->get_state().get_cache().get_generation_prefix())) {
      return fmt::format("the cells of node {} are damaged or unconfirmed", node.get_id());
    } else if (!replica->get_witness().get_records().is_empty()) {
      return fmt::format("node {} keeps a witness record", node.get_id());
    }
  }
  return {};
}

std::string SimulatedCluster::compare_state_hashes(ShardId shard) {
  SimulatedNode& leader = *find_leader(shard);
  const std::string label = std::to_string(++marker_count_);
  leader.get_process().post_event([&leader, shard, label] {
    if (leader.is_serving(shard)) {
      leader.find_replica(shard)->get_leader()->append_marker(label);
    }
  });
  const std::vector<NodeId> placement = map_.placement[to_integer(shard)];
  const auto has_hash = [&](NodeId id) { return get_node(id).get_state_hashes().contains(label); };
  if (!wait_until([&] { return absl::c_all_of(placement, has_hash); },
                  std::max<Duration>(200ms, 4 * config_.settings.tick_interval))) {
    return "a replica reports no state hash";
  }
  for (const NodeId id : placement) {
    if (get_node(id).get_state_hashes().at(label) !=
        get_node(placement.front()).get_state_hashes().at(label)) {
      report_violation(fmt::format("in shard {}, the state hashes of nodes {} and {} differ", shard,
                                   id, placement.front()));
    }
  }
  return {};
}

std::ptrdiff_t SimulatedCluster::get_clock_fault_budget() const {
  // With the admin service, a drain may leave a single node.
  const bool has_clock_peer = map_.nodes.size() > 1 && !has_admin_service_;
  return std::max<std::ptrdiff_t>(config_.replica_count / 2, has_clock_peer ? 1 : 0) -
         absl::c_count_if(nodes_, [](const SimulatedNode& node) {
           return node.get_process().has_had_clock_fault();
         });
}

std::optional<checker::Timestamp> SimulatedCluster::get_max_expiry_error() const {
  if (get_clock_fault_budget() < 0) {
    return std::nullopt;
  }
  // Deadlines are whole milliseconds. A clock that is behind or has stood still errs by X7's 2 ms.
  // One that is ahead errs by the delay of heartbeats, up to X2's limit, and by its drift since.
  Duration max_error = 1ms;
  for (const SimulatedNode& node : nodes_) {
    if (const Process& process = node.get_process(); process.has_had_clock_fault()) {
      max_error =
          std::max(max_error, process.may_have_been_ahead() ? 1s + process.get_total_drift() : 3ms);
    }
  }
  return max_error;
}

void SimulatedCluster::check_history() {
  report_violation(get_cuts().check_cuts());
  if (has_violation()) {
    return;
  }
  checker::History history = get_history();
  history.header.max_expiry_error = get_max_expiry_error();
  history.header.has_splits = std::ranges::any_of(get_nodes(), [](SimulatedNode& node) {
    return node.is_running() && node.get_node().get_shard_table().get_split_count() > 0;
  });
  const checker::CheckReport report = checker::check_history(history);
  if (!report.violations.empty()) {
    const checker::Violation& violation = report.violations.front();
    report_violation(fmt::format("{}: {}", checker::get_violation_name(violation.kind),
                                 violation.counterexample));
  }
}

void SimulatedCluster::report_violation(std::string description) {
  if (!has_violation()) {
    violation_ = std::move(description);
  }
}

void SimulatedCluster::observe_node(SimulatedNode& node) {
  record_majority_loss();
  if (node.is_running()) {
    if (const ClusterMap& map = node.get_node().get_cluster_map();
        map.version > map_.version &&
        (map.cluster_id == map_.cluster_id || map_.cluster_id == ClusterId::Legacy)) {
      map_ = map;
    }
    report_violation(find_unlisted_voter(node));
    if (const std::uint64_t loss_count = node.get_storage().get_state_loss_count();
        loss_count > 0 && !has_foreign_disk(node)) {
      for (const Replica* replica : node.get_node().get_replicas()) {
        if (replica->get_raft_state().get_durable_trust() == Trust::Verified) {
          verified_loss_counts_[{node.get_id(), replica->get_shard()}] = loss_count;
        }
      }
    }
    // V9. Without a metadata shard, a strong read of the map is a moment at which it is the latest.
    if (!has_admin_service_ && node.get_node().get_cluster_map().version == map_.version) {
      for (const Replica* replica : node.get_node().get_replicas()) {
        if (RaftLeader* leader = replica->get_raft_leader()) {
          leader->confirm_placement();
        }
      }
    }
    if (!has_foreign_disk(node)) {
      const std::size_t split_count = invariants_.get_split_hashes().size();
      report_violation(checks_logs_ ? invariants_.check_node(node.get_node()) : "");
      if (split_count < invariants_.get_split_hashes().size()) {
        inherit_loss_counts(split_count);
      }
      report_violation(find_unintended_split());
    } else if (config_.replica_count > 1 &&
               node.get_node().get_cluster_map().cluster_id != ClusterId::Legacy &&
               absl::c_any_of(node.get_node().get_replicas(), [](const Replica* replica) {
                 return replica->get_raft_state().get_leader_node() != NodeId::None;
               })) {
      report_violation(fmt::format("node {} has a leader on a foreign disk", node.get_id()));
    }
  }
  if (observer_) {
    observer_(node);
  }
}

// V13. Only the leader with the highest commit index is known to have the current view.
std::string SimulatedCluster::find_unlisted_voter(const SimulatedNode& node) {
  if (!has_admin_service_ || has_foreign_disk(node)) {
    return {};
  }
  for (const Replica* replica : node.get_node().get_replicas()) {
    const RaftState& state = replica->get_raft_state();
    const ShardId shard = state.get_shard();
    if (!node.is_serving(shard) || state.get_commit_index() < invariants_.get_commit_index(shard)) {
      continue;
    }
    for (const Member& member : state.get_committed_view().members) {
      if (member.is_voter && !map_.is_move_source(shard, member.node) &&
          !absl::c_linear_search(map_.get_placement(shard, node.get_node().get_shard_table()),
                                 member.node)) {
        return fmt::format("map version={} omits node {}, which is a voter of shard={}",
                           map_.version, member.node, shard);
      }
    }
  }
  return {};
}

// A disk that was current in the parent at the split lacks nothing of the child.
void SimulatedCluster::inherit_loss_counts(std::size_t old_split_count) {
  ShardTable table(config_.shard_count);
  for (const KeyHash hash : invariants_.get_split_hashes()) {
    const ShardId child = table.add_split(hash).value();
    for (const SimulatedNode& node : nodes_) {
      if (table.get_split_number(child) > old_split_count) {
        verified_loss_counts_[{node.get_id(), child}] =
            verified_loss_counts_[{node.get_id(), table.get_parent(child)}];
      }
    }
  }
}

// SP1. Without an admin service, a scenario appends its splits itself.
std::string SimulatedCluster::find_unintended_split() const {
  const std::vector<KeyHash>& hashes = invariants_.get_split_hashes();
  const bool is_intended = hashes.size() == map_.split_hashes.size() + 1 && map_.split.is_set() &&
                           map_.split.first_hash == hashes.back();
  return !has_admin_service_ || is_intended || hashes == map_.split_hashes
             ? ""
             : fmt::format("map version={} has split_hashes={}, but the committed splits are {}",
                           map_.version, fmt::join(map_.split_hashes, ","), fmt::join(hashes, ","));
}

// Each start ends an interval, since replicas that run at different times can form a quorum.
void SimulatedCluster::record_majority_loss() {
  const auto running_count =
      absl::c_count_if(nodes_, [](const SimulatedNode& node) { return node.is_running(); });
  if (running_count > std::exchange(running_count_, running_count) && majority_loss_time_) {
    recorder_.record_majority_loss(*std::exchange(majority_loss_time_, std::nullopt),
                                   scheduler_.take_timestamp(), std::nullopt);
  }
  if (running_count <= config_.replica_count / 2 && !majority_loss_time_) {
    majority_loss_time_ = scheduler_.take_timestamp();
  }
}

}  // namespace tandemkv::simulator

#include "simulator/cluster/simulated_node.h"

#include <algorithm>
#include <utility>

namespace tandemkv::simulator {

SimulatedNode::SimulatedNode(Scheduler& scheduler, Network& network, const ClusterConfig& config,
                             const NodeConfig& node_config, bool has_admin_service,
                             bool has_table_store, Observer observer)
    : scheduler_(scheduler),
      config_(config),
      id_(node_config.id),
      has_admin_service_(has_admin_service),
      observer_(std::move(observer)),
      process_(scheduler, node_config.address),
      host_(network.add_host(process_)),
      storage_({.seed = scheduler.get_random().draw_bits(),
                .schedule =
                    [this](Duration delay, Action completion) {
                      process_.schedule_event(delay, std::move(completion));
                    },
                .handle_failure = [this] { schedule_exit(); },
                .segment_bytes = config.settings.wal_segment_bytes,
                .has_table_store = has_table_store,
                .accepts_wal_damage = config.replica_count > 1,
                .get_time = [&scheduler] { return scheduler.get_time(); }}) {
  set_disk_latency(normal_disk_latency);
}

void SimulatedNode::start_process() {
  const Status status = try_start_process();
  CHECK_INVARIANT(status.is_ok(), "{} cannot start: {}", get_name(), status.message);
}

Status SimulatedNode::try_start_process() {
  if (is_running()) {
    return {};
  }
  scheduler_.write_trace("fault: {} starts", get_name());
  wal_ = storage_.open_wal();
  store_ = storage_.open_store();
  auto node = Node::open_node(
      config_, id_,
      {process_, host_, *wal_, *store_, memory_budget_, scheduler_.get_random().draw_bits()});
  if (!node.is_ok()) {
    scheduler_.write_trace("fault: {} refuses to start: {}", get_name(), node.get_status().message);
    stop_process(Failure::ProcessCrash);
    return node.get_status();
  }
  node_ = std::move(*node);
  node_->get_worker().get_disk_limiter().set_budget_source([this] {
    DiskBudget budget = disk_budget_;
    if (disk_capacity_) {
      budget.own_bytes = count_stored_bytes();
      budget.free_bytes =
          *disk_capacity_ - std::min(*disk_capacity_, budget.own_bytes) + wal_->get_live_bytes();
    }
    return DiskLimiter::Budgets{budget, budget};
  });
  node_->get_fitness_monitor().set_loop_time_source([this] {
    return LoopTimes{process_.get_idle_time(), process_.get_cpu_time(), stolen_share_,
                     is_core_crowded_};
  });
  if (has_admin_service_) {
    admin_service_.emplace(*node_);
  }
  const auto hash_state = [this](const FrozenShard& frozen) {
    std::make_shared<ShardHasher>(*store_, frozen)
        ->hash_all_chunks([this, label = frozen.label](const Result<ShardHashes>& hashes) {
          if (hashes.is_ok()) {
            state_hashes_[label] = hashes->state_hash;
          }
        });
  };
  node_->get_worker().get_freezer().add_subscriber([](ShardId, std::string_view) { return true; },
                                                   hash_state);
  host_.start_listening(node_->get_connections());
  process_.start_loop([this] { return run_loop_body(); });
  set_cluster_map(map_);
  observer_(*this);
  return {};
}

void SimulatedNode::stop_process(Failure failure) {
  scheduler_.write_trace("fault: {} {}", get_name(),
                         failure == Failure::PowerLoss ? "loses power" : "crashes");
  host_.drop_connections(failure);
  if (failure == Failure::PowerLoss) {
    storage_.lose_power();
  } else {
    storage_.crash_process();
  }
  process_.stop_loop();
  admin_service_.reset();
  node_.reset();
  store_.reset();
  wal_.reset();
  is_exiting_ = false;
  state_hashes_.clear();
  observer_(*this);
  if (failure == Failure::PowerLoss) {
    process_.reset_monotonic_clock();
  }
}

void SimulatedNode::begin_shutdown() {
  if (is_running()) {
    scheduler_.write_trace("fault: {} begins to shut down", get_name());
    is_exiting_ = true;
    process_.post_event([this] { node_->begin_shutdown(); });
  }
}

void SimulatedNode::set_cluster_map(const ClusterMap& map) {
  map_ = map.version > map_.version ? map : map_;
  if (is_running()) {
    process_.post_event([this] { node_->set_cluster_map(map_); });
  }
}

void SimulatedNode::send_initial_map(const ClusterMap& map) {
  scheduler_.write_trace("fault: {} gets the initial map", get_name());
  process_.post_event([this, map] {
    if (node_->get_identity().is_founder_of(map)) {
      node_->get_identity().join_cluster(map);
    }
  });
}

void SimulatedNode::submit_map_change(const MapChange& change) {
  if (is_running()) {
    scheduler_.write_trace("fault: {} changes the map: {} node={} shard={} first_hash={}",
                           get_name(), get_map_change_name(change.kind), change.node, change.shard,
                           change.first_hash);
    process_.post_event([this, change] {
      admin_service_->get_map_store().change_map({change}, 3, [](const Status& /*status*/) {});
    });
  }
}

void SimulatedNode::request_checkpoint() {
  process_.post_event([this] { node_->get_worker().request_checkpoint(); });
}

void SimulatedNode::set_disk_latency(Duration max_latency) {
  storage_.set_latency(max_latency / 5, max_latency);
}

std::uint64_t SimulatedNode::count_stored_bytes() const { return store_->count_group_bytes({}); }

Replica* SimulatedNode::find_replica(ShardId shard) const {
  return is_running() ? node_->find_replica(shard) : nullptr;
}

bool SimulatedNode::is_leader(ShardId shard) const {
  const Replica* const replica = find_replica(shard);
  return replica != nullptr && replica->get_leader() != nullptr;
}

bool SimulatedNode::is_serving(ShardId shard) const {
  return is_leader(shard) && find_replica(shard)->get_raft_leader()->is_serving();
}

const Replica& SimulatedNode::get_replica(ShardId shard) const {
  const Replica* const replica = find_replica(shard);
  CHECK_INVARIANT(replica != nullptr, "{} runs no replica of shard={}", get_name(), shard);
  return *replica;
}

const ShardState& SimulatedNode::get_state(ShardId shard) const {
  return get_replica(shard).get_state();
}

const RaftState& SimulatedNode::get_raft_state(ShardId shard) const {
  return get_replica(shard).get_raft_state();
}

Instant SimulatedNode::run_loop_body() {
  if (map_.version > node_->get_cluster_map().version) {
    node_->set_cluster_map(map_);  // An empty node has ignored it.
  }
  client_output_.set_byte_count(host_.measure_client_output());
  Instant deadline = admin_service_ ? admin_service_->run_pending_work() : Instant::max();
  deadline = std::min(deadline, node_->run_pending_work());
  host_.flush_output();
  ++iteration_count_;
  if (node_->is_stopping() && node_->is_shutdown_complete()) {
    schedule_exit();
  }
  observer_(*this);
  return deadline;
}

// A process cannot be stopped from inside its own loop.
void SimulatedNode::schedule_exit() {
  is_exiting_ = true;
  scheduler_.schedule_action(Duration::zero(), [this] {
    if (is_exiting_) {
      stop_process(Failure::ProcessCrash);
    }
  });
}

}  // namespace tandemkv::simulator

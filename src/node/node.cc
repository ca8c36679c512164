#include "node/node.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/founder_hosts.h"
#include "cluster/initial_map.h"
#include "common/cluster_id.h"
#include "migration/legacy_cluster_id.h"
#include "migration/stored_map.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

Status make_placement_error() {
  return make_error(ErrorCode::InvalidArgument,
                    "replica_count, or the ids, zones or hosts of the founding nodes, differ from "
                    "those that the data directory was created with");
}

ClientOptions make_client_options() {
  // Its only causal writes are reports, which are repeated (V14). So their loss is no warning.
  return {.on_lost_writes = [](SessionId, const std::vector<RequestNumber>&) {},
          .uses_reserved_connections = true};
}

bool has_joined_cluster(const Replica* replica) {
  return replica->get_term() != Term::None ||
         replica->get_raft_state().get_log().get_last_index() > 0 ||
         !replica->get_raft_state().get_hard_state().is_excluded;
}

}  // namespace

Node::Node(ClusterConfig config, NodeId id, NodeEnvironment environment)
    : config_(std::move(config)),
      random_(environment.random_seed),
      map_(make_initial_map(config_)),
      group_commit_(config_.settings, environment.clock, environment.wal, environment.transport),
      cluster_clock_(environment.clock, config_.settings.failure_timeout),
      client_(config_, map_.placement, make_client_options(), environment.clock,
              environment.transport, random_.draw_bits()),
      links_(id, config_, map_, environment.clock, environment.transport, group_commit_, addresses_,
             cluster_clock_, environment.random_seed,
             std::bind_front(&Worker::handle_peer_change, &worker_),
             std::bind_front(&Worker::resume_link, &worker_)),
      environment_{id,
                   config_,
                   map_,
                   addresses_,
                   environment.clock,
                   random_,
                   environment.transport,
                   environment.wal,
                   group_commit_,
                   environment.store,
                   links_,
                   cluster_clock_,
                   client_,
                   environment.memory_budget},
      worker_(environment_),
      fitness_(environment_, worker_, links_),
      map_follower_(id, config_, map_, addresses_, client_, cluster_clock_,
                    worker_.get_replica_set(),
                    std::bind_front(&Node::spread_cluster_version, this)),
      identity_(id, environment.store, group_commit_, worker_.get_replica_set(), map_follower_),
      disk_voucher_(id, config_.settings, environment.clock, worker_.get_replica_set()) {
  environment.memory_budget.set_node_limits(config_.settings);
}

Result<std::unique_ptr<Node>> Node::open_node(ClusterConfig config, NodeId id,
                                              NodeEnvironment environment,
                                              const Worker::UsageListener& follow_usage) {
  const std::optional<std::string> stored = environment.store.read_value(node_metadata_key);
  const std::optional<std::string> map = environment.store.read_value(cluster_map_store_key);
  if (NodeMetadata metadata; stored && decode_fields(*stored, metadata) && map) {
    add_founder_hosts(config, decode_trusted<ClusterMap>(*map), metadata);
    restore_founder_hosts(metadata.founder_hosts, metadata.placement_hash, config);
  }
  std::unique_ptr<Node> node(new Node(std::move(config), id, environment));
  if (Status status = node->recover_state(follow_usage); !status.is_ok()) {
    return status;
  }
  return node;
}

Status Node::recover_state(const Worker::UsageListener& follow_usage) {
  RecordStore& store = environment_.store;
  const std::uint64_t placement_hash = hash_placement(map_.placement);
  NodeMetadata metadata{data_format_version, config_.name, get_id(), config_.shard_count,
                        placement_hash};
  metadata.founder_hosts = list_founder_hosts(config_);
  if (const std::optional<std::string> stored = store.read_value(node_metadata_key)) {
    if (Status status = check_metadata(*stored, metadata); !status.is_ok()) {
      return status;
    }
  }
  const std::optional<std::string> map = store.read_value(cluster_map_store_key);
  // Only a directory that has never joined a cluster may take other founders. It has a disk id.
  const bool is_placement_new =
      std::exchange(metadata.placement_hash, placement_hash) != placement_hash;
  if (is_placement_new && (map || !store.read_value(disk_id_store_key))) {
    return make_placement_error();
  }
  ClusterMap stored_map = map ? decode_trusted<ClusterMap>(*map) : map_;
  const bool is_map_upgraded = map && upgrade_stored_map(metadata.version, stored_map);
  map_follower_.follow_map(std::move(stored_map));
  const std::uint32_t stored_version = std::exchange(metadata.version, data_format_version);
  const Result<WalRecovery> recovery = worker_.recover_replicas(metadata, follow_usage);
  if (!recovery.is_ok()) {
    return recovery.get_status();
  }
  if (recovery->has_unread_frames) {
    return make_error(ErrorCode::IoError,
                      "the WAL has records or cannot be read, but the record store is new; mount "
                      "the store's volume or put it back, or empty both wal/ and store/");
  }
  if (is_placement_new && absl::c_any_of(get_replicas(), has_joined_cluster)) {
    return make_placement_error();  // The join was interrupted, or the map is unreadable.
  }
  if (Status status = worker_.get_replica_set().check_store_generations(); !status.is_ok()) {
    return status;
  }
  recovered_wal_end_ = environment_.wal.get_durable_end();
  // A start that is refused must return before this, which is the first change of a file.
  const std::string wal_cursor = environment_.wal.start_writing();
  if (Status status = worker_.finish_recovery(*recovery); !status.is_ok()) {
    return status;
  }
  // V3. The first checkpoint moves the cursor and stores the exclusions in one step.
  const WalCondition condition = recovery->condition;
  needs_first_checkpoint_ = condition == WalCondition::Empty || condition == WalCondition::Damaged;
  if (needs_first_checkpoint_) {
    worker_.request_checkpoint();
  }
  StoreBatch startup_batch;
  // The cursor precedes the first record, so a WAL with records is never that of a new store.
  if (condition == WalCondition::Empty) {
    metadata.wal_cursor = wal_cursor;
  }
  if (stored_version != data_format_version || is_placement_new ||
      condition == WalCondition::Empty) {
    encode_fields(startup_batch.pairs, StorePair{node_metadata_key, encode_to_string(metadata)});
  }
  if (is_map_upgraded) {
    encode_fields(startup_batch.pairs, StorePair{cluster_map_store_key, encode_to_string(map_)});
  }
  if (ClusterMap legacy_map = map_;
      add_legacy_id(stored_version, worker_.get_replica_set(), legacy_map)) {
    encode_fields(startup_batch.pairs,
                  StorePair{cluster_map_store_key, encode_to_string(legacy_map)});
    map_follower_.follow_map(std::move(legacy_map));
  }
  identity_.recover_disk_id(DiskId{random_.draw_bits() | 1},
                            needs_first_checkpoint_ || condition == WalCondition::Old,
                            startup_batch);
  identity_poll_.emplace(config_, get_id(), environment_.clock, environment_.transport, identity_,
                         worker_.get_replica_set(), random_.draw_bits(),
                         std::bind_front(&Node::check_wal_end, this));
  connections_.emplace(environment_, identity_, *identity_poll_, links_,
                       fitness_.get_reachability(), worker_);
  spdlog::info("node {} {}", get_id(),
               has_cluster() ? "belongs to " + describe_cluster(map_.cluster_id)
                             : identity_poll_->describe_empty_node());
  is_writing_startup_batch_ = !startup_batch.pairs.is_empty();
  if (is_writing_startup_batch_) {
    store.write_batch(std::move(startup_batch), [this] { is_writing_startup_batch_ = false; });
  }
  return {};
}

void Node::begin_shutdown() {
  links_.announce_shutdown();
  next_tick_time_ = get_time();
}

Instant Node::run_pending_work() {
  // No WAL record of the current format may precede the version that announces it.
  if (is_writing_startup_batch_) {
    return Instant::max();
  }
  links_.spread_settings();
  worker_.run_requests();
  const Instant due_time = next_tick_time_;
  const bool is_tick_due = schedule_tick();
  Instant wake_time = std::min(next_tick_time_, renew_marker());
  if (is_ready()) {
    connections_->start_accepting();
    wake_time = std::min(wake_time, identity_poll_->run_pending_work());
    identity_.run_pending_work();
  }
  if (is_ready() && has_cluster()) {
    if (is_tick_due) {
      run_timers(get_time() - due_time);
    }
    wake_time = std::min(wake_time, resume_time_waiters());
    wake_time = std::min(wake_time, tick_cuts());
    spread_epoch();
    wake_time = std::min(wake_time, worker_.run_replicas());
    wake_time = std::min(wake_time, client_.run_pending_work());
    links_.spread_settings();  // The client's callbacks may have changed the map.
  }
  return std::min(wake_time, worker_.run_storage_work());
}

// V4. The ticks suffice for this, unless failure_timeout is very long.
Instant Node::renew_marker() {
  if (abs(get_time() - marker_time_) >= std::chrono::seconds(1)) {
    marker_time_ = get_time();
    environment_.wal.renew_marker();
  }
  return marker_time_ + marker_lifetime / 10;
}

// An idle node ticks only as often as its heartbeats must, since wake-ups are all that it costs.
bool Node::schedule_tick() {
  const Instant now = get_time();
  const Settings& settings = config_.settings;
  const std::uint64_t activity_count =
      get_counters().keyed_requests + group_commit_.get_open_batch() + links_.get_change_count();
  if (std::exchange(activity_count_, activity_count) != activity_count || is_stopping() ||
      worker_.is_busy()) {
    active_time_ = now;
  }
  const Duration idle_tick_interval = links_.get_idle_heartbeat_interval();
  const Duration interval = now - active_time_ < settings.failure_timeout
                                ? settings.tick_interval
                                : std::max(settings.tick_interval, idle_tick_interval);
  const bool is_due = now >= next_tick_time_;
  next_tick_time_ = is_due ? now + interval : std::min(next_tick_time_, now + interval);
  return is_due;
}

void Node::run_timers(Duration lateness) {
  // Followers exchange nothing until an election, which should find their links open.
  if (get_time() >= link_refresh_time_ + config_.settings.get_idle_interval()) {
    link_refresh_time_ = get_time();
    for (const NodeId peer : map_follower_.get_clock_peers()) {
      links_.keep_clock_link(peer);
    }
    for (const Replica* replica : get_replicas()) {
      if (const RaftState& raft = replica->get_raft_state(); !raft.is_inactive()) {
        for (const Member& member : raft.get_last_view().members) {
          links_.get_peer(member.node);
        }
      }
    }
  }
  announce_wal_end();
  disk_voucher_.run_timers();
  links_.run_timers(lateness);
  fitness_.run_timers(lateness);
  group_commit_.set_writes_spaced(
      write_spacing_.should_space_writes(fitness_.is_core_crowded(), get_counters()));
  cluster_clock_.update_bounds();
  const DiskCondition disk_condition = links_.get_own_state().disk.condition;
  const std::uint64_t write_rate = links_.get_own_state().write_rate;
  worker_.start_tick();
  if (links_.get_own_state().disk.condition != disk_condition ||
      links_.get_own_state().write_rate < write_rate / 2) {
    links_.send_heartbeats();  // The leaders add data until they hear of it.
  }
  if (worker_.get_damage_handler().take_node_key_damage()) {
    identity_.rewrite_stored_map();
  }
}

// The end of a disk that may be old must not replace the evidence against it.
void Node::announce_wal_end() {
  const auto has_old_disk = [](const Replica* replica) {
    return replica->get_raft_state().get_hard_state().is_exclusion_revocable;
  };
  if (config_.replica_count == 1 && worker_.get_replica_set().is_map_confirmed() &&
      absl::c_none_of(get_replicas(), has_old_disk)) {
    links_.announce_wal_end(environment_.wal.get_durable_end());
  }
}

void Node::check_wal_end(NodeId peer, const WalBoundary& announced_end) {
  if (announced_end.log_id != recovered_wal_end_.log_id ||
      announced_end.position <= recovered_wal_end_.position) {
    return;
  }
  spdlog::error(
      "node {} has an old disk: node {} knows that its WAL had reached offset {} of segment {}. "
      "Start it on its current disk, or accept the loss of the later writes with `tandemkv shard "
      "vouch {} --disk-is-current`",
      get_id(), peer, announced_end.position.offset, announced_end.position.segment, get_id());
  for (Replica* replica : get_replicas()) {
    replica->get_raft().exclude_old_disk();
  }
}

Instant Node::resume_time_waiters() {
  if (!cluster_clock_.has_sample_request()) {
    return Instant::max();
  }
  cluster_clock_.clear_sample_request();
  cluster_clock_.update_bounds();
  worker_.handle_time_change();
  return cluster_clock_.has_sample_request() ? links_.request_heartbeats() : Instant::max();
}

void Node::spread_cluster_version() {
  spdlog::info("node {} uses cluster version {}", get_id(), map_.cluster_version);
  if (connections_) {
    links_.send_settings_notices();
    connections_->follow_cluster_version();
  }
}

// All nodes tick at about the same time, from an epoch that they sampled between two ticks. So the
// epoch rises by one per interval, whatever their number.
Instant Node::tick_cuts() {
  const Duration half_interval = config_.settings.cut_interval / 2;
  if (half_interval <= Duration::zero()) {
    return Instant::max();
  }
  const Instant now = get_time();
  if (now >= next_cut_time_ || next_cut_time_ > now + half_interval) {
    const Duration steady_time = cluster_clock_.get_steady_time();
    next_cut_time_ = now + half_interval - steady_time % half_interval;
    if (steady_time / half_interval % 2 == 0) {
      worker_.advance_epochs(sampled_epoch_);
    } else {
      sampled_epoch_ = links_.get_highest_epoch();
    }
  }
  return next_cut_time_;
}

// After any election, clients carry its epoch to every shard, where they would wait for E2. Leaders
// that hear of the epoch first confirm it while the election's winner still commits its view.
void Node::spread_epoch() {
  if (config_.settings.confirm_epochs_ahead &&
      std::exchange(spread_epoch_, links_.get_highest_epoch()) != links_.get_highest_epoch()) {
    links_.send_heartbeats();
    worker_.propose_epoch(spread_epoch_);
  }
}

}  // namespace tandemkv

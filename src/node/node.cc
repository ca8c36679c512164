#include "node/node.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "replication/leader.h"

namespace tandemkv {

Node::Node(ClusterConfig cluster_config, NodeId id, NodeEnvironment environment)
    : ReplicaHost(std::move(cluster_config), id, environment.clock, environment.transport,
                  environment.wal, environment.store, environment.random_seed),
      wal_(environment.wal),
      replicas_(*this),
      placement_hash_(hash_placement(replicas_.get_initial_placement())),
      identity_(id, store, group_commit, replicas_, std::bind_front(&Node::follow_map, this)),
      request_batch_(config, replicas_, [this](DecodedRequest& item) { handle_request(item); }),
      links_(*this, replicas_.get_map(), placement_hash_,
             [this](NodeId node) {
               active_time_ = get_time();
               for (Replica* replica : get_replicas()) {
                 replica->handle_peer_change(node);
               }
             }),
      client_(config, replicas_.get_map().placement, {}, clock, transport, random()) {}

void Node::follow_map(ClusterMap map) {
  const auto set_address = [&](NodeId node, const std::string& address) {
    links_.set_address(node, address);
    client_.set_node_address(node, address);
  };
  for (const MapNode& node : map.nodes) {
    set_address(node.id, node.address);
  }
  // The configuration wins, so that an operator can change an address by editing it.
  for (const NodeConfig& node : config.nodes) {
    set_address(node.id, node.address);
  }
  client_.set_cluster_id(map.cluster_id);
  replicas_.set_map(std::move(map));
  select_clock_peers();
}

// X2: without replication no shard needs a link, so a node opens some only to compare clocks.
void Node::select_clock_peers() {
  constexpr std::size_t max_clock_peer_count = 4;
  if (config.replica_count > 1) {
    return;
  }
  clock_peers_.clear();
  for (const MapNode& node : get_cluster_map().nodes) {
    const Evacuation* evacuation = get_cluster_map().find_evacuation(node.id);
    if (node.id != node_id &&
        (evacuation == nullptr || evacuation->reason != EvacuationReason::Drained)) {
      clock_peers_.push_back(node.id);
    }
  }
  absl::c_rotate(clock_peers_, absl::c_upper_bound(clock_peers_, node_id));
  clock_peers_.resize(std::min(clock_peers_.size(), max_clock_peer_count));
  cluster_clock.set_single_node(clock_peers_.empty());
}

Instant Node::resume_time_waiters() {
  if (!cluster_clock.has_sample_request()) {
    return Instant::max();
  }
  cluster_clock.clear_sample_request();
  cluster_clock.update_bounds();
  for (const Replica* replica : get_replicas()) {
    if (Leader* leader = replica->get_leader()) {
      leader->get_service().handle_time_change();
    }
  }
  return cluster_clock.has_sample_request() ? links_.request_heartbeats() : Instant::max();
}

void Node::begin_shutdown() {
  is_stopping = true;
  links_.send_heartbeats();
  next_tick_time_ = get_time();
}

bool Node::is_shutdown_complete() const {
  return absl::c_all_of(get_replicas(), [](const Replica* replica) {
    return replica->get_leader() == nullptr ||
           replica->get_leader()->is_drained_without_successor();
  });
}

// Resuming a full wait queue in one iteration would delay heartbeats beyond failure_timeout.
void Node::renew_waiter_budget() {
  if (std::exchange(waiter_budget, settings.max_shard_waiting_requests / 16 + 1) > 0) {
    return;
  }
  // A fixed order would leave the later shards no budget.
  const std::vector<Replica*>& replicas = get_replicas();
  const std::size_t offset = random() % UINT32_MAX;
  for (std::size_t index = 0; index < replicas.size(); ++index) {
    if (Leader* leader = replicas[(offset + index) % replicas.size()]->get_leader()) {
      COVER_BRANCH("B2_waiter_budget_exhausted");
      leader->get_service().run_ready_waiters();
    }
  }
}

Instant Node::run_pending_work() {
  // No WAL record of the current format may precede the version that announces it.
  if (is_writing_startup_batch_) {
    return Instant::max();
  }
  const Instant now = get_time();
  Instant wake_time = Instant::max();
  renew_waiter_budget();
  request_batch_.run_requests();
  group_commit.release_messages(
      [this](std::string_view payload) { handle_peer_frame(node_id, payload); });
  const bool is_tick_due = schedule_tick();
  if (is_ready()) {
    wake_time = identity_poll_->run_pending_work();
    identity_.run_pending_work();
  }
  if (is_ready() && has_cluster()) {
    if (is_tick_due) {
      run_timers();
    }
    wake_time = replicas_.run_timers() ? now : wake_time;
    wake_time = std::min(wake_time, client_.run_pending_work());
    wake_time = std::min(wake_time, resume_time_waiters());
    wake_time = std::min(wake_time, scrub_worker_->run_pending_work());
    spread_epoch();
    wake_time = std::min(wake_time, replicas_.flush_logs());
  }
  // Background work takes a share of the time, so it keeps pace when iterations are long.
  const auto record_count = static_cast<std::size_t>(std::clamp<Duration::rep>(
      (now - std::exchange(previous_work_time_, now)).count() / 2, 32, 512));
  bool has_more_work = checkpointer_->run_slice(record_count);
  has_more_work |= replicas_.evict_records(4 * record_count);
  group_commit.start_write();
  return has_more_work || waiter_budget == 0 || group_commit.has_releasable_messages()
             ? now
             : std::min(wake_time, next_tick_time_);
}

// An idle node ticks only as often as its heartbeats must, since wake-ups are all that it costs.
bool Node::schedule_tick() {
  const Instant now = get_time();
  const std::uint64_t activity_count = counters.keyed_requests + wal_.get_open_batch();
  if (std::exchange(activity_count_, activity_count) != activity_count || is_stopping ||
      snapshot_sender_count > 0 || waiting_bytes > 0) {
    active_time_ = now;
  }
  const Duration idle_tick_interval = (settings.failure_timeout - settings.heartbeat_interval) / 4;
  const Duration interval = now - active_time_ < settings.failure_timeout
                                ? settings.tick_interval
                                : std::max(settings.tick_interval, idle_tick_interval);
  const bool is_due = now >= next_tick_time_;
  next_tick_time_ = is_due ? now + interval : std::min(next_tick_time_, now + interval);
  return is_due;
}

void Node::run_timers() {
  // Followers exchange nothing until an election, which should find their links open.
  if (get_time() >= next_link_refresh_time_) {
    next_link_refresh_time_ = get_time() + get_idle_interval();
    for (const NodeId peer : clock_peers_) {
      get_peer(peer);
    }
    for (const Replica* replica : get_replicas()) {
      for (const Member& member : replica->state.get_last_view().members) {
        if (!replica->is_dormant()) {
          get_peer(member.node);
        }
      }
    }
  }
  links_.run_timers();
  cluster_clock.run_timers();
  replicas_.start_timers();
  replicas_.trim_logs();
  damage_handler_->run_timers();
  scrub_coordinator_.run_timers();
  push_commit_notices();
}

// After any election, clients carry its epoch to every shard, where they would wait for E2. Leaders
// that hear of the epoch first confirm it while the election's winner still commits its view.
void Node::spread_epoch() {
  if (highest_epoch == spread_epoch_ || !settings.confirm_epochs_ahead) {
    return;
  }
  spread_epoch_ = highest_epoch;
  links_.send_heartbeats();
  for (const Replica* replica : get_replicas()) {
    if (Leader* leader = replica->get_leader()) {
      leader->propose_epoch(spread_epoch_);
    }
  }
}

void Node::schedule_commit_notice(ConnectionId connection, ShardId shard, Position position) {
  Connection* const state = find_connection(connection);
  if (state == nullptr || settings.commit_notice_delay == Duration(0) ||
      !add_write(state->notices, shard, position)) {
    return;
  }
  NoticeList& notices = state->notices;
  notices.piggyback_time = get_time() + 2 * settings.batch_window;
  if (std::exchange(notices.push_time, get_time() + settings.commit_notice_delay) ==
      Instant::max()) {
    notice_queue_.emplace_back(notices.push_time, connection);
  }
}

void Node::push_commit_notices() {
  const Instant now = get_time();
  for (std::size_t count = notice_queue_.size(); count > 0 && notice_queue_.front().first <= now;
       --count) {
    const ConnectionId connection = notice_queue_.front().second;
    notice_queue_.pop_front();
    Connection* const state = find_connection(connection);
    if (state == nullptr) {
      continue;
    }
    NoticeList& notices = state->notices;
    if (notices.push_time <= now) {
      send_notices(notices, connection, *this, replicas_);
      notices.push_time = now + settings.commit_notice_delay;
    }
    if (notices.writes.empty()) {
      notices.push_time = Instant::max();
    } else {
      notice_queue_.emplace_back(notices.push_time, connection);
    }
  }
}

void Node::send_shard_info(ConnectionId connection, ShardId shard) {
  const TimeBounds time = cluster_clock.get_bounds();
  ShardInfo info{.shard = shard,
                 .time_ms = time.is_precise ? time.latest_ms : 0,
                 .cluster_id = identity_.get_cluster_id()};
  std::vector<NodeId> voters = get_cluster_map().placement[to_integer(shard)];
  if (const Replica* replica = find_replica(shard); replica != nullptr && !replica->is_dormant()) {
    const View& view = replica->state.get_last_view();
    info.term = replica->get_term();
    info.leader = replica->get_leader_node();
    info.view = view.position;
    info.client_floor = replica->state.get_committed().get_client_floor();
    if (view.position.is_set()) {
      voters = view.get_voters();
    }
  }
  for (const NodeId voter : voters) {
    info.voters.push_back({voter, links_.get_address(voter)});
  }
  transport.send_message(connection, info);
}

void Node::send_control_request(ClientRequest request,
                                std::function<void(const ClientReply&)> callback) {
  client_.raise_epoch(request.epoch);
  client_.send_control_request(std::move(request), 2 * settings.lock_timeout, std::move(callback));
}

std::size_t Node::get_stored_result_bytes() const {
  std::size_t byte_count = 0;
  for (const Replica* replica : get_replicas()) {
    byte_count += replica->state.get_committed().get_large_result_bytes();
  }
  return byte_count;
}

void Node::handle_marker(Replica& replica, std::string_view label) {
  const bool is_scrub = scrub_worker_->is_awaiting_marker(replica.get_shard(), label);
  if (!is_scrub && (!marker_filter || !marker_filter(replica, label))) {
    return;
  }
  const ShardState& state = replica.state;
  checkpointer_->write_back_replica(replica);
  store.open_snapshot(
      [this, is_scrub,
       frozen =
           FrozenShard{replica.get_shard(), state.log.get_position(state.get_commit_index()),
                       std::string(label), state.get_commit_index() >= replica.newest_cell_index,
                       state.get_committed(), state.get_cache().get_generation_prefix(),
                       replica.integrity.get_condition() == CellCondition::Intact}](
          std::shared_ptr<const StoreSnapshot> snapshot) mutable {
        frozen.snapshot = std::move(snapshot);
        if (is_scrub) {
          scrub_worker_->handle_frozen_shard(frozen);
        } else {
          frozen_shard_handler(std::move(frozen));
        }
      });
}

}  // namespace tandemkv

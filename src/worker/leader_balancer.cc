#include "worker/leader_balancer.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {

void LeaderBalancer::run_timers() {
  warmer_.run_timers();
  const Instant now = environment_.clock.get_time();
  const Duration period = environment_.settings.failure_timeout;
  if (const std::uint64_t count = environment_.counters.won_elections;
      std::exchange(won_election_count_, count) != count) {
    change_time_ = now;
  }
  // While nothing changes, visiting every replica in each tick would only cost cache misses.
  if (now - change_time_ < period || now - measurement_time_ >= period / 2) {
    measure_load();
    start_moves();
    for (const Replica* replica : leaders_) {
      planner_.prepare_successors(*replica, make_request(*replica, false));
    }
  }
}

void LeaderBalancer::measure_load() {
  const Duration elapsed = environment_.clock.get_time() - measurement_time_;
  const bool is_due = elapsed >= environment_.settings.failure_timeout / 2;
  measurement_time_ += is_due ? elapsed : Duration(0);
  NodeLoad& load = environment_.peers.get_own_load();
  load.request_rate = load.leader_load = 0;
  leaders_.clear();
  for (const Replica* replica : replicas_.get_replicas()) {
    if (replica->get_leader() == nullptr) {
      continue;
    }
    leaders_.push_back(replica);
    ShardRecord& record = get_record(*replica);
    if (const std::uint64_t count = replica->get_request_count(); is_due) {
      const std::uint64_t rate =
          (count - std::exchange(record.request_count, count)) * 1000000 / elapsed.count();
      record.request_rate = (7 * record.request_rate + rate) / 8;
    }
    if (replica->get_shard() != environment_.shards.get_metadata_shard()) {
      load.request_rate += record.request_rate;
      load.leader_load += std::max(record.request_rate, min_shard_load);
    }
  }
}

LeaderChoice LeaderBalancer::choose_target(const Replica& replica) {
  const RaftState& state = replica.get_raft_state();
  const RaftLeader& leader = *replica.get_raft_leader();
  const ProgressTracker& progress = leader.get_progress();
  const Instant now = environment_.clock.get_time();
  if (!leader.is_serving() || leader.is_paused() || now < get_record(replica).next_move_time) {
    return {};
  }
  if (leader.is_surplus()) {
    return {progress.choose_intact_successor()};
  }
  if (leader.is_throttled() || progress.has_progressing_rebuild()) {
    return {};
  }
  const auto describe_node = [&](NodeId node) -> LeaderCandidate {
    const PeerState& peer = environment_.peers.get_peer(node);
    if (replica.get_shard() == environment_.shards.get_metadata_shard()) {
      return {node, state.get_leader_priority(node)};
    }
    return {node, state.get_leader_priority(node), peer.load.request_rate, peer.load.leader_load,
            !peer.load.is_saturated() && peer.timeout_extension == Duration(0)};
  };
  absl::InlinedVector<LeaderCandidate, 5> followers;
  for (const FollowerLink& link : progress.get_links()) {
    const PeerState& peer = environment_.peers.get_peer(link.node);
    if (link.node != environment_.node_id && link.is_voter && state.is_placed(link.node) &&
        progress.is_available(link) && link.condition == CellCondition::Intact &&
        peer.fitness == Fitness::Fit &&
        now - peer.change_time >= environment_.settings.leader_return_delay) {
      followers.push_back(describe_node(link.node));
    }
  }
  return choose_leader(describe_node(environment_.node_id), followers,
                       replica.get_shard() == environment_.shards.get_metadata_shard()
                           ? 0
                           : get_record(replica).request_rate);
}

void LeaderBalancer::start_moves() {
  const Instant now = environment_.clock.get_time();
  const auto is_preferred = [&](const Replica* replica) {
    return replica->get_raft_state().get_leader_priority(environment_.node_id) == 0;
  };
  const auto get_shedding_order = [&](const Replica* replica) {
    return std::pair(!is_preferred(replica), get_record(*replica).request_rate);
  };
  const Replica* shed_replica = nullptr;
  NodeId shed_target = NodeId::None;
  bool has_other_move = false;
  for (const Replica* replica : leaders_) {
    const auto [target, is_shedding] = choose_target(*replica);
    has_other_move |= target != NodeId::None && !is_shedding;
    if (is_shedding) {
      if (shed_replica == nullptr ||
          get_shedding_order(replica) > get_shedding_order(shed_replica)) {
        shed_replica = replica;
        shed_target = target;
      }
    } else if (is_follower_ready(*replica, target)) {
      start_move(*replica, target, false);
    }
  }
  if (shed_replica == nullptr || has_other_move) {
    balanced_time_ = now;
    return;
  }
  // The heartbeats must show the effect of the last move, and a burst of requests moves nothing.
  const Settings& settings = environment_.settings;
  if (!warmer_.is_preparing_transfer() && is_follower_ready(*shed_replica, shed_target) &&
      now - change_time_ >= settings.get_retransmit_interval() &&
      (!is_preferred(shed_replica) || now - balanced_time_ >= 2 * settings.leader_return_delay)) {
    COVER_BRANCH("H7_load_shed");
    start_move(*shed_replica, shed_target, false);
  }
}

WarmRequest LeaderBalancer::make_request(const Replica& replica, bool precedes_transfer) {
  return {.shard = replica.get_shard(),
          .term = replica.get_term(),
          .precedes_transfer = precedes_transfer,
          .request_rate = get_record(replica).request_rate};
}

void LeaderBalancer::request_transfer(const Replica& replica, NodeId target) {
  start_move(replica, target, true);
}

void LeaderBalancer::start_move(const Replica& replica, NodeId target, bool is_requested) {
  if (const WarmRequest* pass = warmer_.find_pass(target);
      (pass != nullptr && pass->precedes_transfer) ||
      warmer_.is_preparing_transfer(replica.get_shard())) {
    return;
  }
  warmer_.start_pass(target, make_request(replica, true), [=, this, &replica](bool is_warm) {
    change_time_ = environment_.clock.get_time();
    const LeaderChoice choice = choose_target(replica);
    // Other nodes may have moved shards meanwhile. Noise decides which of several is the lightest.
    const bool is_chosen = choice.node == target ||
                           (choice.is_shedding &&
                            environment_.peers.get_peer(target).load.leader_load <
                                environment_.peers.get_peer(choice.node).load.leader_load +
                                    std::max(get_record(replica).request_rate, min_shard_load) / 2);
    if (is_warm && !is_requested && !(is_chosen && is_follower_ready(replica, target))) {
      return;
    }
    get_record(replica).next_move_time = change_time_ + environment_.settings.get_shard_timeout();
    if (is_warm && replica.get_raft_leader()->transfer_leadership(target) && choice.is_shedding) {
      spdlog::info("node {} hands shard {} to node {} to balance the load", environment_.node_id,
                   replica.get_shard(), target);
    }
  });
}

void LeaderBalancer::handle_message(NodeId sender, const WarmRequest& request) {
  ShardRecord& record = shards_[request.shard];
  record.request_rate = request.request_rate;
  if (request.precedes_transfer) {
    // The reason for the move may be a cluster map that this node has not read yet.
    record.next_move_time =
        environment_.clock.get_time() + environment_.settings.get_shard_timeout();
  }
  warmer_.handle_request(sender, request);
}

}  // namespace tandemkv

#include "worker/succession_planner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/leader_placement.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// A successor lacks the records that its leader has loaded since the last pass.
constexpr Duration warming_interval = std::chrono::seconds(60);
// Of a follower that cannot take over. It follows those of get_fitness_rank.
constexpr int unusable_rank = get_fitness_rank(Fitness::ShortOfCpu) + 1;

}  // namespace

bool is_follower_ready(const Replica& replica, NodeId node) {
  const ProgressTracker& progress = replica.get_raft_leader()->get_progress();
  const FollowerLink* const link = progress.find_link(node);
  return link != nullptr && progress.is_ready(*link);
}

void SuccessionPlanner::prepare_successors(const Replica& replica, const WarmRequest& request) {
  const std::vector<NodeId>& placement = replica.get_raft_state().get_placement();
  if (placement.size() == 1 || request.shard == environment_.shards.get_metadata_shard()) {
    return;
  }
  Plan& plan = plans_[request.shard];
  if (plan.notice.term != request.term) {
    plan = {.successor = plan.successor, .notice = {request.shard, request.term}};
  }
  const bool is_first_usable =
      placement[0] != environment_.node_id && environment_.peers.get_peer(placement[0]).is_alive;
  if (const NodeId node = placement[is_first_usable ? 0 : 1]; node != plan.successor.node) {
    plan.successor = {node};
  }
  if (environment_.has_cluster_version(5)) {
    std::vector<Follower> followers = list_followers(replica, plan);
    choose_substitute(plan, followers);
    announce_order(plan, std::move(followers));
  }
  warm_follower(replica, request, plan.successor);
  warm_follower(replica, request, plan.substitute);
}

std::vector<SuccessionPlanner::Follower> SuccessionPlanner::list_followers(const Replica& replica,
                                                                           const Plan& plan) const {
  std::vector<Follower> followers;
  absl::InlinedVector<std::uint64_t, 4> fit_loads;
  for (const NodeId node : replica.get_raft_state().get_placement()) {
    const FollowerLink* const link = replica.get_raft_leader()->get_progress().find_link(node);
    if (node == environment_.node_id || link == nullptr || !link->is_voter) {
      continue;
    }
    const PeerState& peer = environment_.peers.get_peer(node);
    const bool is_usable = peer.is_alive && !peer.is_stopping && !link->needs_snapshot() &&
                           link->condition == CellCondition::Intact;
    const auto has_warm_cache = [&](const CachingFollower& follower) {
      return follower.node == node && follower.is_warm && follower.pass_time > peer.change_time;
    };
    followers.push_back({node, is_usable ? get_fitness_rank(peer.fitness) : unusable_rank,
                         peer.load.leader_load,
                         has_warm_cache(plan.successor) || has_warm_cache(plan.substitute)});
    if (is_usable && peer.fitness == Fitness::Fit) {
      fit_loads.push_back(peer.load.leader_load);
    }
  }
  // Compared with the lowest load, one idle node would be next in all shards of this leader.
  if (!fit_loads.empty()) {
    std::ranges::sort(fit_loads);
    const std::uint64_t max_load =
        std::max(fit_loads[(fit_loads.size() - 1) / 2], min_shard_load) * 3 / 2;
    for (Follower& follower : followers) {
      follower.is_crowded = follower.load > max_load;
    }
  }
  return followers;
}

// The delay keeps a short fault, noise in the loads, and the first seconds after a failover free of
// the work for another cache.
void SuccessionPlanner::choose_substitute(Plan& plan,
                                          const std::vector<Follower>& followers) const {
  const auto best = std::ranges::min_element(followers, {}, [](const Follower& follower) {
    return std::pair(follower.fitness_rank, follower.is_crowded);
  });
  const NodeId best_node =
      best != followers.end() && best->fitness_rank != unusable_rank ? best->node : NodeId::None;
  const Instant now = environment_.clock.get_time();
  if (std::exchange(plan.best_node, best_node) != best_node) {
    plan.best_node_time = now;
  }
  if (now - plan.best_node_time < environment_.settings.leader_return_delay ||
      best_node == plan.substitute.node) {
    return;
  }
  if (best_node == NodeId::None) {
    plan.substitute = {};
  } else if (best_node == plan.successor.node) {
    if (best->is_warm || !plan.substitute.is_warm) {
      plan.substitute = {};
    }
  } else if (!environment_.peers.get_peer(best_node).load.is_saturated()) {
    COVER_BRANCH("H11_substitute_chosen");
    plan.substitute = {best_node};
  }
}

void SuccessionPlanner::announce_order(Plan& plan, std::vector<Follower> followers) {
  const auto get_order = [](const Follower& follower) {
    return std::tuple(follower.fitness_rank, !follower.is_warm, follower.is_crowded);
  };
  SuccessionNotice notice{plan.notice.shard, plan.notice.term, {}, plan.substitute.node};
  if (!std::ranges::is_sorted(followers, {}, get_order)) {
    std::ranges::stable_sort(followers, {}, get_order);
    for (const Follower& follower : followers) {
      notice.successors.push_back(follower.node);
    }
  }
  const Instant now = environment_.clock.get_time();
  // A notice may be lost, and a restart forgets it.
  if (notice == plan.notice &&
      (!plan.has_notice || now - plan.notice_time < environment_.settings.get_shard_timeout())) {
    return;
  }
  handle_notice(environment_.node_id, notice);
  for (const Follower& follower : followers) {
    environment_.peers.send_message(follower.node, notice);
  }
  plan.notice = std::move(notice);
  plan.has_notice = true;
  plan.notice_time = now;
}

void SuccessionPlanner::handle_notice(NodeId sender, const SuccessionNotice& notice) {
  Replica* const replica = replicas_.find_replica(notice.shard);
  if (replica == nullptr || replica->get_term() != notice.term ||
      replica->get_raft_state().get_leader_node() != sender) {
    return;
  }
  Raft& raft = replica->get_raft();
  raft.get_state().set_announced_successors(notice.successors);
  if (notice.substitute == environment_.node_id) {
    replica->get_cells().act_as_substitute(environment_.clock.get_time() +
                                           3 * environment_.settings.get_shard_timeout());
  }
}

void SuccessionPlanner::warm_follower(const Replica& replica, const WarmRequest& request,
                                      CachingFollower& follower) {
  const NodeId node = follower.node;
  if (node == NodeId::None || node == environment_.node_id || request.request_rate == 0) {
    return;
  }
  const PeerState& peer = environment_.peers.get_peer(node);
  const bool is_due = follower.pass_time <= peer.change_time ||
                      environment_.clock.get_time() - follower.pass_time >= warming_interval;
  if (is_due && warmer_.find_pass(node) == nullptr && !is_faulty(peer.fitness) &&
      is_follower_ready(replica, node)) {
    warmer_.start_pass(node, request, [this, node, &follower](bool is_warm) {
      if (follower.node == node) {
        follower = {node, environment_.clock.get_time(), is_warm};
      }
    });
  }
}

}  // namespace tandemkv

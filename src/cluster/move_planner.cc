#include "cluster/move_planner.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "cluster/placement_model.h"

namespace tandemkv {
namespace {

// Bounds the planning time on an event loop, and the contention on the map.
constexpr std::size_t max_concurrent_moves = 64;

class MovePlanner {
 public:
  MovePlanner(const ClusterMap& map, std::size_t max_move_count)
      : map_(map), model_(map, map.placement.front().size()), max_move_count_(max_move_count) {}

  std::vector<ReplicaMove> plan_moves() {
    for (const EvacuationReason reason : {EvacuationReason::Lost, EvacuationReason::Drained}) {
      for (const Evacuation& evacuation : map_.evacuations) {
        if (evacuation.reason == reason) {
          plan_evacuation(evacuation);
        }
      }
    }
    plan_spreading();
    plan_balancing();
    return std::move(moves_);
  }

  // Returns the node that should take the replica of shard from the evacuated target of its move: a
  // source, which may still have the data, or else any other. Returns None if there is none.
  [[nodiscard]] NodeId choose_new_target(ShardId shard, const Evacuation& evacuation) const {
    for (const ReplicaMove& move : map_.moves) {
      if (move.shard == shard && model_.accepts_replicas(model_.get_node_index(move.source))) {
        return move.source;
      }
    }
    const NodeIndex target = choose_evacuation_target(to_integer(shard), evacuation);
    return target == no_node_index ? NodeId::None : model_.get_node_id(target);
  }

 private:
  [[nodiscard]] bool is_full() const { return moves_.size() >= max_move_count_; }

  void add_move(std::size_t shard, NodeIndex source, NodeIndex target) {
    moves_.push_back(
        {static_cast<ShardId>(shard), model_.get_node_id(source), model_.get_node_id(target)});
    model_.move_replica(shard, source, target);
  }

  [[nodiscard]] bool has_majority(std::size_t shard) const {
    const std::vector<NodeId>& members = map_.placement[shard];
    const std::size_t lost_count = std::count_if(members.begin(), members.end(), [&](NodeId id) {
      const Evacuation* evacuation = map_.find_evacuation(id);
      return evacuation != nullptr && evacuation->reason == EvacuationReason::Lost;
    });
    return lost_count <= members.size() / 2;
  }

  [[nodiscard]] bool is_shard_active(std::size_t shard) const {
    const std::vector<NodeIndex>& members = model_.get_members(shard);
    return std::all_of(members.begin(), members.end(),
                       [&](NodeIndex member) { return model_.is_active(member); });
  }

  [[nodiscard]] NodeIndex choose_evacuation_target(std::size_t shard,
                                                   const Evacuation& evacuation) const {
    const NodeIndex source = model_.get_node_index(evacuation.node);
    Candidate target = model_.choose_target(shard, source);
    if (target.node == no_node_index || !has_majority(shard)) {
      return no_node_index;
    }
    if (map_.find_node(evacuation.successor) != nullptr) {
      const NodeIndex successor = model_.get_node_index(evacuation.successor);
      if (model_.accepts_replicas(successor) && !model_.is_member(shard, successor) &&
          model_.get_excess(shard, source, successor) <= target.excess) {
        target.node = successor;
      }
    }
    const bool is_allowed = evacuation.reason == EvacuationReason::Drained ||
                            model_.count_neighbors(shard, source, target.node).host <=
                                model_.count_neighbors(shard, source, source).host;
    return is_allowed ? target.node : no_node_index;
  }

  void plan_evacuation(const Evacuation& evacuation) {
    const NodeIndex source = model_.get_node_index(evacuation.node);
    for (const std::size_t shard : std::vector(model_.get_shards(source))) {
      if (is_full()) {
        return;
      }
      if (const NodeIndex target = choose_evacuation_target(shard, evacuation);
          target != no_node_index) {
        add_move(shard, source, target);
      }
    }
  }

  void plan_spreading() {
    for (std::size_t shard = 0; shard < map_.placement.size(); ++shard) {
      std::vector<NodeIndex> sources = model_.get_members(shard);
      std::stable_sort(sources.begin(), sources.end(), [&](NodeIndex left, NodeIndex right) {
        return model_.get_shards(left).size() > model_.get_shards(right).size();
      });
      for (const NodeIndex source : sources) {
        const DomainCounts excess = model_.get_excess(shard, source, source);
        if (excess == DomainCounts{} || is_full() || !is_shard_active(shard)) {
          continue;
        }
        const Candidate target = model_.choose_target(shard, source);
        if (target.node != no_node_index && target.excess < excess) {
          add_move(shard, source, target.node);
        }
      }
    }
  }

  // Every move goes from a most loaded node to one with at least two replicas fewer.
  void plan_balancing() {
    std::vector<NodeIndex> active_nodes;
    for (NodeIndex node = 0; node < map_.nodes.size(); ++node) {
      if (model_.is_active(node)) {
        active_nodes.push_back(node);
      }
    }
    const auto has_fewer = [&](NodeIndex left, NodeIndex right) {
      return model_.get_shards(left).size() < model_.get_shards(right).size();
    };
    for (std::vector<NodeIndex> sources = active_nodes; !sources.empty() && !is_full();) {
      const auto source = std::max_element(sources.begin(), sources.end(), has_fewer);
      const NodeIndex emptiest =
          *std::min_element(active_nodes.begin(), active_nodes.end(), has_fewer);
      if (model_.get_shards(*source).size() < model_.get_shards(emptiest).size() + 2) {
        return;
      }
      if (!shed_replica(*source)) {
        sources.erase(source);
      }
    }
  }

  bool shed_replica(NodeIndex source) {
    std::optional<std::tuple<std::size_t, bool, std::size_t, std::size_t, NodeIndex>> best;
    for (const std::size_t shard : model_.get_shards(source)) {
      const Candidate target = model_.choose_target(shard, source);
      if (target.node == no_node_index || !is_shard_active(shard) ||
          target.replica_count + 2 > model_.get_shards(source).size()) {
        continue;
      }
      const DomainCounts before = model_.count_neighbors(shard, source, source);
      const DomainCounts after = model_.count_neighbors(shard, source, target.node);
      if (after.host <= before.host && after.zone <= before.zone) {
        const bool is_moving = map_.find_move(static_cast<ShardId>(shard)) != nullptr;
        const std::tuple option(target.replica_count, is_moving, target.new_peer_count, shard,
                                target.node);
        best = std::min(best.value_or(option), option);
      }
    }
    if (best) {
      add_move(std::get<3>(*best), source, std::get<4>(*best));
    }
    return best.has_value();
  }

  const ClusterMap& map_;
  PlacementModel model_;
  const std::size_t max_move_count_;
  std::vector<ReplicaMove> moves_;
};

// V13. The map cannot tell how far an earlier move of the shard has got, so its nodes stay listed.
void start_move(ClusterMap& map, const ReplicaMove& move) {
  std::erase_if(map.moves, [&](const ReplicaMove& earlier) {
    return earlier.shard == move.shard && earlier.source == move.target;
  });
  map.moves.push_back(move);
  std::ranges::replace(map.placement[to_integer(move.shard)], move.source, move.target);
}

// A move back can have an evacuated target. This ignores the limits of moves, since these shards
// already count toward them.
void redirect_moves(ClusterMap& map) {
  for (const ReplicaMove& move : std::vector(map.moves)) {
    if (const Evacuation* evacuation = map.find_evacuation(move.target);
        evacuation != nullptr && move == *map.find_move(move.shard)) {
      if (const NodeId target = MovePlanner(map, 0).choose_new_target(move.shard, *evacuation);
          target != NodeId::None) {
        start_move(map, {move.shard, move.target, target});
      }
    }
  }
}

}  // namespace

std::vector<ReplicaMove> plan_moves(const ClusterMap& map, std::size_t max_move_count) {
  return MovePlanner(map, max_move_count).plan_moves();
}

void cancel_move(ClusterMap& map, ReplicaMove move) {
  start_move(map, {move.shard, move.target, move.source});
}

void start_moves(ClusterMap& map, std::size_t max_moves_per_node) {
  redirect_moves(map);
  std::map<NodeId, std::size_t> sent_counts;
  std::map<NodeId, std::size_t> received_counts;
  const auto get_sender = [&](const ReplicaMove& move) {
    const NodeId leader = map.placement[to_integer(move.shard)].front();
    return leader == move.target ? move.source : leader;
  };
  for (const ReplicaMove& move : map.moves) {
    if (&move == map.find_move(move.shard)) {
      ++sent_counts[get_sender(move)];
      ++received_counts[move.target];
    }
  }
  std::vector<bool> is_shard_planned(map.placement.size());
  for (const ReplicaMove& move : plan_moves(map, 2 * max_concurrent_moves)) {
    const bool is_first = !is_shard_planned[to_integer(move.shard)];
    is_shard_planned[to_integer(move.shard)] = true;
    if (is_first && map.find_move(move.shard) == nullptr &&
        map.moves.size() < max_concurrent_moves &&
        sent_counts[get_sender(move)] < max_moves_per_node &&
        received_counts[move.target] < max_moves_per_node) {
      ++sent_counts[get_sender(move)];
      ++received_counts[move.target];
      start_move(map, move);
    }
  }
}

void balance_leaders(ClusterMap& map) {
  PlacementModel model(map, map.placement.front().size());
  model.balance_leaders();
  map.placement = model.get_placement();
}

}  // namespace tandemkv

#include "cluster/move_planner.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>

#include "cluster/placement_model.h"

namespace tandemkv {
namespace {

// The map is changed on a serving event loop. A unit takes about 0.1 us.
constexpr std::size_t max_planning_work = 30'000;
constexpr std::size_t search_work = 1;  // Of find_lightest_target.
constexpr std::size_t choice_work = 6;  // Of choose_target.
constexpr std::size_t move_work = 12;   // Of move_replica.
// A node that sheds a replica compares this many that could go to one of the emptiest nodes.
constexpr std::size_t max_compared_replicas = 16;

struct PlanningLimits {
  std::size_t max_move_count = SIZE_MAX;
  std::size_t max_work = SIZE_MAX;  // It applies once a move has been planned.
  // The evacuation of a shard for which this is true is left to a later plan.
  std::function<bool(std::size_t shard)> is_deferred = [](std::size_t) { return false; };
  std::function<void(const ReplicaMove&)> handle_move = [](const ReplicaMove&) {};
};

// V13. The map cannot tell how far an earlier move of the shard has got, so its nodes stay listed.
void start_move(ClusterMap& map, const ReplicaMove& move) {
  std::erase_if(map.moves, [&](const ReplicaMove& earlier) {
    return earlier.shard == move.shard && earlier.source == move.target;
  });
  map.moves.push_back(move);
  map.record_move_change(move.shard);
  std::ranges::replace(map.placement[to_integer(move.shard)], move.source, move.target);
}

// Returns the last move of each shard that has one, which names its placed target.
std::vector<ReplicaMove> list_last_moves(const ClusterMap& map) {
  std::vector<bool> is_listed(map.placement.size());
  std::vector<ReplicaMove> moves;
  for (auto move = map.moves.rbegin(); move != map.moves.rend(); ++move) {
    if (!is_listed[to_integer(move->shard)]) {
      is_listed[to_integer(move->shard)] = true;
      moves.push_back(*move);
    }
  }
  std::ranges::reverse(moves);
  return moves;
}

class MovePlanner {
 public:
  explicit MovePlanner(const ClusterMap& map)
      : map_(map),
        model_(map, map.placement.front().size()),
        evacuations_(map.nodes.size()),
        is_moving_(map.placement.size()) {
    for (const Evacuation& evacuation : map.evacuations) {
      evacuations_[model_.get_node_index(evacuation.node)] = &evacuation;
    }
    for (const ReplicaMove& move : map.moves) {
      is_moving_[to_integer(move.shard)] = true;
    }
  }

  std::vector<ReplicaMove> plan_moves(PlanningLimits limits) {
    limits_ = std::move(limits);
    for (const EvacuationReason reason : {EvacuationReason::Lost, EvacuationReason::Drained}) {
      for (const Evacuation& evacuation : map_.evacuations) {
        if (evacuation.reason == reason) {
          plan_evacuation(evacuation);
        }
      }
    }
    // The deferred replicas will change which nodes are the emptiest.
    if (!has_deferred_move_) {
      plan_spreading();
      plan_balancing();
    }
    return std::move(moves_);
  }

  // If the target of move is evacuated, returns a move from there to a source, which may still have
  // the data, or else to any other node. The caller must start it.
  std::optional<ReplicaMove> redirect_move(const ReplicaMove& move) {
    const NodeIndex source = model_.get_node_index(move.target);
    if (evacuations_[source] == nullptr) {
      return std::nullopt;
    }
    const auto earlier = std::ranges::find_if(map_.moves, [&](const ReplicaMove& other) {
      return other.shard == move.shard &&
             model_.accepts_replicas(model_.get_node_index(other.source));
    });
    const NodeIndex target =
        earlier != map_.moves.end()
            ? model_.get_node_index(earlier->source)
            : choose_evacuation_target(to_integer(move.shard), *evacuations_[source]);
    if (target == no_node_index) {
      return std::nullopt;
    }
    model_.move_replica(to_integer(move.shard), source, target);
    return ReplicaMove{move.shard, move.target, model_.get_node_id(target)};
  }

 private:
  [[nodiscard]] bool is_full() const {
    return moves_.size() >= limits_.max_move_count ||
           (work_ >= limits_.max_work && !moves_.empty());
  }

  Candidate choose_target(std::size_t shard, NodeIndex source) {
    work_ += choice_work;
    return model_.choose_target(shard, source);
  }

  void add_move(std::size_t shard, NodeIndex source, NodeIndex target) {
    work_ += move_work;
    moves_.push_back(
        {static_cast<ShardId>(shard), model_.get_node_id(source), model_.get_node_id(target)});
    model_.move_replica(shard, source, target);
    limits_.handle_move(moves_.back());
  }

  [[nodiscard]] bool has_majority(std::size_t shard) const {
    const std::vector<NodeId>& members = map_.placement[shard];
    const std::size_t lost_count = std::count_if(members.begin(), members.end(), [&](NodeId id) {
      const Evacuation* evacuation = evacuations_[model_.get_node_index(id)];
      return evacuation != nullptr && evacuation->reason == EvacuationReason::Lost;
    });
    return lost_count <= members.size() / 2;
  }

  [[nodiscard]] bool is_shard_active(std::size_t shard) const {
    const std::vector<NodeIndex>& members = model_.get_members(shard);
    return std::all_of(members.begin(), members.end(),
                       [&](NodeIndex member) { return model_.is_active(member); });
  }

  NodeIndex choose_evacuation_target(std::size_t shard, const Evacuation& evacuation) {
    const NodeIndex source = model_.get_node_index(evacuation.node);
    Candidate target = choose_target(shard, source);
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
      if (limits_.is_deferred(shard)) {
        has_deferred_move_ = true;
      } else if (const NodeIndex target = choose_evacuation_target(shard, evacuation);
                 target != no_node_index) {
        add_move(shard, source, target);
      }
    }
  }

  void plan_spreading() {
    for (std::size_t shard = 0; shard < map_.placement.size() && !is_full(); ++shard) {
      const auto has_excess = [&](NodeIndex member) {
        return model_.get_excess(shard, member, member) != DomainCounts{};
      };
      if (!is_shard_active(shard) || std::ranges::none_of(model_.get_members(shard), has_excess)) {
        continue;
      }
      std::vector<NodeIndex> sources = model_.get_members(shard);
      std::stable_sort(sources.begin(), sources.end(), [&](NodeIndex left, NodeIndex right) {
        return model_.get_shards(left).size() > model_.get_shards(right).size();
      });
      for (const NodeIndex source : sources) {
        if (!has_excess(source) || is_full()) {
          continue;
        }
        work_ += search_work;
        if (const Candidate lightest = model_.find_lightest_target(shard, source);
            lightest.node != no_node_index &&
            lightest.excess < model_.get_excess(shard, source, source)) {
          add_move(shard, source, choose_target(shard, source).node);
        }
      }
    }
  }

  // Every move goes from a most loaded node to one with at least two replicas fewer.
  void plan_balancing() {
    const auto get_key = [&](NodeIndex node, std::ptrdiff_t added_count = 0) {
      return std::pair(-std::ssize(model_.get_shards(node)) - added_count, node);
    };
    absl::btree_set<std::pair<std::ptrdiff_t, NodeIndex>> sources;
    for (NodeIndex node = 0; node < map_.nodes.size(); ++node) {
      if (model_.is_active(node)) {
        sources.insert(get_key(node));
      }
    }
    while (!sources.empty() && !is_full()) {
      const NodeIndex source = sources.begin()->second;
      const std::size_t replica_count = model_.get_shards(source).size();
      if (replica_count < 2 || replica_count - 2 < model_.get_min_replica_count()) {
        return;
      }
      sources.erase(sources.begin());
      if (const NodeIndex target = shed_replica(source); target != no_node_index) {
        sources.insert(get_key(source));
        if (sources.erase(get_key(target, -1)) != 0) {
          sources.insert(get_key(target));
        }
      }
    }
  }

  // Returns the target, or no_node_index if source keeps its replicas.
  NodeIndex shed_replica(NodeIndex source) {
    const std::size_t min_count = model_.get_min_replica_count();
    std::optional<std::tuple<std::size_t, bool, std::size_t, std::size_t, NodeIndex>> best;
    std::size_t compared_count = 0;
    for (const std::size_t shard : model_.get_shards(source)) {
      work_ += search_work;
      const Candidate lightest = model_.find_lightest_target(shard, source);
      const bool is_moving = is_moving_[shard];
      if (lightest.node == no_node_index || !is_shard_active(shard) ||
          lightest.replica_count + 2 > model_.get_shards(source).size() ||
          (best && std::tie(lightest.replica_count, is_moving) >
                       std::tie(std::get<0>(*best), std::get<1>(*best)))) {
        continue;
      }
      const Candidate target = choose_target(shard, source);
      const DomainCounts before = model_.count_neighbors(shard, source, source);
      const DomainCounts after = model_.count_neighbors(shard, source, target.node);
      if (after.host > before.host || after.zone > before.zone) {
        continue;
      }
      const std::tuple option(target.replica_count, is_moving, target.new_peer_count, shard,
                              target.node);
      best = std::min(best.value_or(option), option);
      if (target.replica_count == min_count && !is_moving &&
          (target.new_peer_count == 0 || ++compared_count == max_compared_replicas)) {
        break;
      }
    }
    if (!best) {
      return no_node_index;
    }
    add_move(std::get<3>(*best), source, std::get<4>(*best));
    return std::get<4>(*best);
  }

  const ClusterMap& map_;
  PlacementModel model_;
  std::vector<const Evacuation*> evacuations_;  // By node index.
  std::vector<bool> is_moving_;                 // By shard.
  PlanningLimits limits_;
  std::size_t work_ = 0;
  bool has_deferred_move_ = false;
  std::vector<ReplicaMove> moves_;
};

// The transfers that each node has.
class MoveSlots {
 public:
  MoveSlots(const ClusterMap& map, std::size_t max_moves_per_node)
      : map_(map), max_count_(max_moves_per_node), is_shard_taken_(map.placement.size()) {
    for (const ReplicaMove& move : list_last_moves(map)) {
      add_move(move);
    }
    // SP1: the child starts on the nodes that its parent has in the map.
    if (map.split.is_set()) {
      is_shard_taken_[to_integer(map.split.shard)] = true;
    }
  }

  [[nodiscard]] bool is_sender_busy(std::size_t shard) {
    return sent_counts_[map_.placement[shard].front()] >= max_count_;
  }

  // A later move of the same shard depends on this one, so it is refused in any case.
  bool try_add_move(const ReplicaMove& move) {
    const bool is_possible = !is_shard_taken_[to_integer(move.shard)] &&
                             sent_counts_[get_sender(move)] < max_count_ &&
                             received_counts_[move.target] < max_count_;
    is_shard_taken_[to_integer(move.shard)] = true;
    if (is_possible) {
      add_move(move);
    }
    return is_possible;
  }

 private:
  [[nodiscard]] NodeId get_sender(const ReplicaMove& move) const {
    const NodeId leader = map_.placement[to_integer(move.shard)].front();
    return leader == move.target ? move.source : leader;
  }

  void add_move(const ReplicaMove& move) {
    is_shard_taken_[to_integer(move.shard)] = true;
    ++sent_counts_[get_sender(move)];
    ++received_counts_[move.target];
  }

  const ClusterMap& map_;
  const std::size_t max_count_;
  std::vector<bool> is_shard_taken_;
  absl::flat_hash_map<NodeId, std::size_t> sent_counts_;
  absl::flat_hash_map<NodeId, std::size_t> received_counts_;
};

}  // namespace

std::vector<ReplicaMove> plan_moves(const ClusterMap& map, std::size_t max_move_count) {
  return MovePlanner(map).plan_moves({.max_move_count = max_move_count});
}

void cancel_move(ClusterMap& map, ReplicaMove move) {
  start_move(map, {move.shard, move.target, move.source});
}

void start_moves(ClusterMap& map, std::size_t max_moves_per_node) {
  MovePlanner planner(map);
  // A move back can have an evacuated target. This ignores the limits of moves, since these shards
  // already count toward them.
  for (const ReplicaMove& move : list_last_moves(map)) {
    if (const std::optional<ReplicaMove> redirection = planner.redirect_move(move)) {
      start_move(map, *redirection);
    }
  }
  MoveSlots slots(map, max_moves_per_node);
  std::vector<ReplicaMove> moves;
  planner.plan_moves({.max_work = max_planning_work,
                      .is_deferred = [&](std::size_t shard) { return slots.is_sender_busy(shard); },
                      .handle_move =
                          [&](const ReplicaMove& move) {
                            if (slots.try_add_move(move)) {
                              moves.push_back(move);
                            }
                          }});
  for (const ReplicaMove& move : moves) {
    start_move(map, move);
  }
}

}  // namespace tandemkv

#include "cluster/admin/stop_check.h"

#include <algorithm>
#include <utility>

#include "cluster/clock_peers.h"
#include "common/check.h"
#include "common/keys.h"
#include "common/name_normalization.h"

namespace tandemkv {
namespace {

class StopCheck {
 public:
  StopCheck(const ClusterStatus& status, const std::set<NodeId>& stopping_nodes)
      : map_(status.map),
        stopping_nodes_(stopping_nodes),
        has_waiting_moves_(status.waiting_move_count > 0) {
    for (const NodeStatus& node : status.nodes) {
      if (node.is_up && !stopping_nodes.contains(node.id)) {
        remaining_nodes_[node.id] = &node;
      }
    }
  }

  // A move can make its target a voter at any time, and remove any one of the present voters. So
  // the nodes of both count against the tolerance.
  [[nodiscard]] std::string check_shard(const ShardStatus& shard) const {
    const std::vector<NodeId>& placed_nodes = map_.placement[to_integer(shard.shard)];
    std::set<NodeId> members(shard.voters.begin(), shard.voters.end());
    members.insert(placed_nodes.begin(), placed_nodes.end());
    if (std::ranges::none_of(members, [&](NodeId id) { return stopping_nodes_.contains(id); })) {
      return {};
    }
    if (!shard.is_available) {
      return "it is unavailable: " + shard.problem;
    }
    std::vector<NodeId> missing_nodes;
    for (const NodeId member : members) {
      const auto node = remaining_nodes_.find(member);
      if (node == remaining_nodes_.end() || node->second->is_faulty ||
          std::ranges::count(shard.voters, member) >
              std::ranges::count(shard.healthy_voters, member)) {
        missing_nodes.push_back(member);
      }
    }
    const std::size_t tolerance = placed_nodes.size() / 2;
    // The planner chooses the shard and the target of a move only when it starts.
    if (missing_nodes.size() == tolerance && has_waiting_moves_ &&
        !std::ranges::includes(members, stopping_nodes_)) {
      return "a waiting move may give it a replica on another of these nodes; wait for the moves";
    }
    if (missing_nodes.size() <= tolerance) {
      return check_links(shard, missing_nodes, tolerance - missing_nodes.size());
    }
    return fmt::format("it tolerates the loss of {} replicas, and would lack node {}{}", tolerance,
                       fmt::join(missing_nodes, ", "),
                       shard.problem.empty() ? "" : " (" + shard.problem + ")");
  }

  // X2. Without a clock quorum, its shards serve no request that depends on the time.
  [[nodiscard]] std::string check_clocks(const NodeStatus& node) const {
    if (!remaining_nodes_.contains(node.id) || node.replica_count == 0) {
      return {};
    }
    const ClockPeers peers = choose_clock_peers(map_, node.id);
    std::set<NodeId> heard_clocks;
    for (const NodeId peer : peers.linked_nodes) {
      if (remaining_nodes_.contains(peer) && has_link(node.id, peer)) {
        heard_clocks.insert(peers.clock_by_node.at(peer));
      }
    }
    const std::size_t heard_count = heard_clocks.size() + 1;  // With its own.
    if (heard_count > peers.clock_count / 2 ||
        std::ranges::none_of(peers.linked_nodes,
                             [&](NodeId id) { return stopping_nodes_.contains(id); })) {
      return {};
    }
    return fmt::format("it would hear {} of its {} clocks, and deadlines need a majority",
                       heard_count, peers.clock_count);
  }

 private:
  // Precondition: both nodes remain.
  [[nodiscard]] bool has_link(NodeId first, NodeId second) const {
    const auto hears_peer = [&](NodeId node, NodeId peer) {
      const std::optional<std::set<NodeId>>& peers = remaining_nodes_.at(node)->live_peers;
      return !peers || peers->contains(peer);
    };
    return first == second || (hears_peer(first, second) && hears_peer(second, first));
  }

  // The leader's report shows only its own links. Its successor also needs a majority, so some
  // remaining voter may lack at most spare_count of the others.
  [[nodiscard]] std::string check_links(const ShardStatus& shard,
                                        const std::vector<NodeId>& missing_nodes,
                                        std::size_t spare_count) const {
    std::vector<NodeId> voters = shard.voters;
    std::erase_if(voters,
                  [&](NodeId voter) { return std::ranges::count(missing_nodes, voter) != 0; });
    const auto reaches_majority = [&](NodeId candidate) {
      const auto is_cut_off = [&](NodeId voter) { return !has_link(candidate, voter); };
      return std::cmp_less_equal(std::ranges::count_if(voters, is_cut_off), spare_count);
    };
    if (voters.empty() || std::ranges::any_of(voters, reaches_majority)) {
      return {};
    }
    return fmt::format("links among node {} are down, so none of them would reach a majority",
                       fmt::join(voters, ", "));
  }

  const ClusterMap& map_;
  const std::set<NodeId>& stopping_nodes_;
  const bool has_waiting_moves_;
  std::map<NodeId, const NodeStatus*> remaining_nodes_;
};

}  // namespace

Result<std::set<NodeId>> select_nodes(const ClusterMap& map, const std::vector<NodeId>& nodes,
                                      const std::vector<std::string>& zones) {
  std::set<NodeId> selection;
  for (const NodeId node : nodes) {
    if (map.find_node(node) == nullptr) {
      return make_error(ErrorCode::InvalidArgument, "node {} is not in the cluster map", node);
    }
    selection.insert(node);
  }
  for (const std::string& zone : zones) {
    bool has_node = false;
    for (const MapNode& node : map.nodes) {
      if (normalize_zone(node.zone) == normalize_zone(zone)) {
        selection.insert(node.id);
        has_node = true;
      }
    }
    if (!has_node) {
      return make_error(ErrorCode::InvalidArgument, "no node of the cluster map is in zone {}",
                        quote_bytes(zone));
    }
  }
  return selection;
}

std::vector<std::string> list_stop_obstacles(const ClusterStatus& status,
                                             const std::set<NodeId>& stopping_nodes) {
  const StopCheck check(status, stopping_nodes);
  std::vector<std::string> obstacles;
  const auto add_obstacle = [&](const std::string& subject, const std::string& reason) {
    if (!reason.empty()) {
      obstacles.push_back(subject + ": " + reason);
    }
  };
  add_obstacle("metadata shard", check.check_shard(status.metadata_shard));
  for (const ShardStatus& shard : status.shards) {
    add_obstacle(fmt::format("shard {}", shard.shard), check.check_shard(shard));
  }
  for (const NodeStatus& node : status.nodes) {
    add_obstacle(fmt::format("node {}", node.id), check.check_clocks(node));
  }
  return obstacles;
}

}  // namespace tandemkv

#include "cluster/placement_model.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string>
#include <tuple>

#include "common/check.h"
#include "common/name_normalization.h"

namespace tandemkv {
namespace {

std::size_t get_even_share(std::size_t replica_count, std::size_t domain_count) {
  return domain_count == 0 ? replica_count : (replica_count + domain_count - 1) / domain_count;
}

}  // namespace

PlacementModel::PlacementModel(const ClusterMap& map, std::size_t replica_count,
                               bool normalizes_names)
    : members_(map.placement.size()) {
  // A host or zone is identified by the index of its first node, so that names do not matter.
  absl::flat_hash_map<std::string, std::size_t> hosts;
  absl::flat_hash_map<std::string, std::size_t> zones;
  for (const MapNode& node : map.nodes) {
    const NodeIndex index = nodes_.size();
    const std::string host = normalizes_names ? normalize_host(node.host) : node.host;
    const std::string zone = normalizes_names ? normalize_zone(node.zone) : node.zone;
    nodes_.push_back(
        {.id = node.id,
         .host = node.host.empty() ? index : hosts.try_emplace(host, index).first->second,
         .zone = zones.try_emplace(zone, index).first->second,
         .is_full = std::ranges::count(map.full_nodes, node.id) > 0});
  }
  for (const Evacuation& evacuation : map.evacuations) {
    nodes_[get_node_index(evacuation.node)].is_active = false;
  }
  absl::flat_hash_set<std::size_t> active_hosts;
  absl::flat_hash_set<std::size_t> active_zones;
  for (const ModelNode& node : nodes_) {
    if (node.is_active) {
      active_hosts.insert(node.host);
      active_zones.insert(node.zone);
    }
  }
  host_share_ = get_even_share(replica_count, active_hosts.size());
  zone_share_ = get_even_share(replica_count, active_zones.size());
  assign_ranks();
  for (std::size_t shard = 0; shard < members_.size(); ++shard) {
    for (const NodeId id : map.placement[shard]) {
      add_replica(shard, get_node_index(id));
    }
  }
}

void PlacementModel::assign_ranks() {
  std::vector<std::size_t> host_sizes(nodes_.size());
  absl::flat_hash_map<std::pair<std::size_t, std::size_t>, std::size_t> zone_layer_sizes;
  std::vector<std::tuple<std::size_t, std::size_t, std::size_t, NodeIndex>> order;
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    const ModelNode& node = nodes_[index];
    const std::size_t layer = host_sizes[node.host]++;
    order.emplace_back(layer, zone_layer_sizes[{node.zone, layer}]++, node.zone, index);
  }
  std::sort(order.begin(), order.end());
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    nodes_[std::get<3>(order[rank])].rank = rank;
  }
}

NodeIndex PlacementModel::get_node_index(NodeId id) const {
  const auto found = std::partition_point(nodes_.begin(), nodes_.end(),
                                          [&](const ModelNode& node) { return node.id < id; });
  CHECK_INVARIANT(found != nodes_.end() && found->id == id, "node={} is not in the map", id);
  return static_cast<NodeIndex>(found - nodes_.begin());
}

bool PlacementModel::is_member(std::size_t shard, NodeIndex node) const {
  return std::find(members_[shard].begin(), members_[shard].end(), node) != members_[shard].end();
}

DomainCounts PlacementModel::count_neighbors(std::size_t shard, NodeIndex ignored,
                                             NodeIndex node) const {
  DomainCounts counts;
  for (const NodeIndex member : members_[shard]) {
    if (member != ignored && nodes_[member].is_active) {
      counts.host += nodes_[member].host == nodes_[node].host ? 1 : 0;
      counts.zone += nodes_[member].zone == nodes_[node].zone ? 1 : 0;
    }
  }
  return counts;
}

Placement PlacementModel::get_placement() const {
  Placement placement(members_.size());
  for (std::size_t shard = 0; shard < members_.size(); ++shard) {
    for (const NodeIndex member : members_[shard]) {
      placement[shard].push_back(nodes_[member].id);
    }
  }
  return placement;
}

DomainCounts PlacementModel::get_excess(std::size_t shard, NodeIndex source, NodeIndex node) const {
  const auto [host_count, zone_count] = count_neighbors(shard, source, node);
  return {std::max(host_count + 1, host_share_) - host_share_,
          std::max(zone_count + 1, zone_share_) - zone_share_};
}

Candidate PlacementModel::rate_target(std::size_t shard, NodeIndex source, NodeIndex node) const {
  Candidate candidate{.excess = get_excess(shard, source, node),
                      .replica_count = nodes_[node].shards.size(),
                      .rank = nodes_[node].rank,
                      .node = node};
  for (const NodeIndex member : members_[shard]) {
    if (member != source &&
        (candidate.replica_count == 0 || !shared_shard_counts_.contains({member, node}))) {
      ++candidate.new_peer_count;
    }
  }
  return candidate;
}

Candidate PlacementModel::choose_target(std::size_t shard, NodeIndex source) const {
  Candidate best;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const bool has_best = best.node != no_node_index;
    const bool is_dominated = has_best && best.excess == DomainCounts{} &&
                              nodes_[node].shards.size() > best.replica_count;
    if (accepts_replicas(node) && !is_dominated && !is_member(shard, node)) {
      const Candidate candidate = rate_target(shard, source, node);
      best = has_best ? std::min(best, candidate) : candidate;
    }
  }
  return best;
}

void PlacementModel::update_shared_counts(std::size_t shard, NodeIndex node, int change) {
  for (const NodeIndex member : members_[shard]) {
    for (const auto& pair : {std::pair(member, node), std::pair(node, member)}) {
      if (member != node && (shared_shard_counts_[pair] += change) == 0) {
        shared_shard_counts_.erase(pair);
      }
    }
  }
}

void PlacementModel::add_replica(std::size_t shard, NodeIndex node) {
  members_[shard].push_back(node);
  nodes_[node].shards.push_back(shard);
  update_shared_counts(shard, node, 1);
}

void PlacementModel::move_replica(std::size_t shard, NodeIndex source, NodeIndex target) {
  update_shared_counts(shard, source, -1);
  std::erase(nodes_[source].shards, shard);
  std::replace(members_[shard].begin(), members_[shard].end(), source, target);
  nodes_[target].shards.push_back(shard);
  update_shared_counts(shard, target, 1);
}

void PlacementModel::balance_leaders() {
  std::vector<std::size_t> leader_counts(nodes_.size());
  for (std::size_t shard = 0; shard + 1 < members_.size(); ++shard) {
    ++leader_counts[members_[shard].front()];
  }
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      has_changed |= leader_counts[node] > 0 && shed_leadership(node, leader_counts);
    }
  }
  spread_leaders_over_hosts(leader_counts);
}

// Nodes may still differ by one leader, and those with more should not share a host.
void PlacementModel::spread_leaders_over_hosts(std::vector<std::size_t>& leader_counts) {
  std::vector<std::size_t> host_sizes(nodes_.size());
  std::vector<std::size_t> host_leader_counts(nodes_.size());
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    host_sizes[nodes_[node].host] += nodes_[node].is_active ? 1 : 0;
    host_leader_counts[nodes_[node].host] += leader_counts[node];
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (std::size_t shard = 0; shard + 1 < members_.size(); ++shard) {
      NodeIndex& leader = members_[shard].front();
      for (NodeIndex& member : members_[shard]) {
        const std::size_t source = nodes_[leader].host;
        const std::size_t target = nodes_[member].host;
        if (nodes_[member].is_active && leader_counts[member] < leader_counts[leader] &&
            (host_leader_counts[target] + 1) * host_sizes[source] <=
                (host_leader_counts[source] - 1) * host_sizes[target]) {
          --leader_counts[leader];
          ++leader_counts[member];
          --host_leader_counts[source];
          ++host_leader_counts[target];
          std::swap(leader, member);
          has_changed = true;
        }
      }
    }
  }
}

// Finds a shortest chain of leader transfers from start to an active node that leads at least two
// shards fewer (any active node if start is evacuated), and applies it.
bool PlacementModel::shed_leadership(NodeIndex start, std::vector<std::size_t>& leader_counts) {
  absl::flat_hash_map<NodeIndex, std::size_t> incoming_shards = {{start, 0}};
  std::vector<NodeIndex> queue = {start};
  for (std::size_t head = 0; head < queue.size(); ++head) {
    const NodeIndex node = queue[head];
    if (node != start &&
        (!nodes_[start].is_active || leader_counts[node] + 2 <= leader_counts[start])) {
      --leader_counts[start];
      ++leader_counts[node];
      for (NodeIndex leader = node; leader != start;) {
        std::vector<NodeIndex>& members = members_[incoming_shards[leader]];
        const auto position = std::find(members.begin(), members.end(), leader);
        std::iter_swap(members.begin(), position);
        leader = *position;
      }
      return true;
    }
    for (const std::size_t shard : nodes_[node].shards) {
      if (shard + 1 == members_.size() || members_[shard].front() != node) {
        continue;
      }
      for (const NodeIndex member : members_[shard]) {
        if (nodes_[member].is_active && incoming_shards.try_emplace(member, shard).second) {
          queue.push_back(member);
        }
      }
    }
  }
  return false;
}

}  // namespace tandemkv

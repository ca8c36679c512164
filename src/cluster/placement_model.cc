#include "cluster/placement_model.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <string>
#include <string_view>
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
  // Hosts and zones are numbered in the order of their first nodes, so that names do not matter.
  absl::flat_hash_map<std::string, std::uint32_t> hosts;
  absl::flat_hash_map<std::string, std::uint32_t> zones;
  absl::flat_hash_map<std::string_view, std::uint32_t> zones_by_spelling;
  nodes_.reserve(map.nodes.size());
  for (const MapNode& node : map.nodes) {
    const auto index = static_cast<std::uint32_t>(nodes_.size());
    const std::string host = normalizes_names ? normalize_host(node.host) : node.host;
    const auto [zone, is_new] = zones_by_spelling.try_emplace(node.zone);
    if (is_new) {
      const std::string name = normalizes_names ? normalize_zone(node.zone) : node.zone;
      zone->second = zones.try_emplace(name, zones.size()).first->second;
    }
    nodes_.push_back({.id = node.id, .is_full = std::ranges::count(map.full_nodes, node.id) > 0});
    locations_.push_back(
        {node.host.empty() ? index : hosts.try_emplace(host, index).first->second, zone->second});
  }
  for (const Evacuation& evacuation : map.evacuations) {
    locations_[get_node_index(evacuation.node)].is_active = false;
  }
  absl::flat_hash_set<std::size_t> active_hosts;
  absl::flat_hash_set<std::size_t> active_zones;
  for (const NodeLocation& location : locations_) {
    if (location.is_active) {
      active_hosts.insert(location.host);
      active_zones.insert(location.zone);
    }
  }
  host_share_ = get_even_share(replica_count, active_hosts.size());
  zone_share_ = get_even_share(replica_count, active_zones.size());
  assign_ranks();
  for (std::size_t shard = 0; shard < members_.size(); ++shard) {
    if (shard != to_integer(map.get_metadata_shard())) {
      data_shards_.push_back(shard);
    }
    members_[shard].reserve(replica_count);
    for (const NodeId id : map.placement[shard]) {
      attach_shard(shard, members_[shard].emplace_back(get_node_index(id)));
    }
  }
  targets_by_zone_.resize(zones.size());
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (accepts_replicas(node)) {
      targets_by_zone_[locations_[node].zone].insert(get_load_key(node));
    }
  }
}

void PlacementModel::assign_ranks() {
  std::vector<std::size_t> host_sizes(nodes_.size());
  absl::flat_hash_map<std::pair<std::size_t, std::size_t>, std::size_t> zone_layer_sizes;
  std::vector<std::tuple<std::size_t, std::size_t, std::size_t, NodeIndex>> order;
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    const NodeLocation& location = locations_[index];
    const std::size_t layer = host_sizes[location.host]++;
    order.emplace_back(layer, zone_layer_sizes[{location.zone, layer}]++, location.zone, index);
  }
  std::sort(order.begin(), order.end());
  for (std::size_t rank = 0; rank < order.size(); ++rank) {
    nodes_[nodes_by_rank_.emplace_back(std::get<3>(order[rank]))].rank = rank;
  }
}

PlacementModel::LoadKey PlacementModel::get_load_key(NodeIndex node) const {
  return {nodes_[node].shards.size(), nodes_[node].rank};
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
    if (member != ignored && is_active(member)) {
      counts.host += locations_[member].host == locations_[node].host ? 1 : 0;
      counts.zone += locations_[member].zone == locations_[node].zone ? 1 : 0;
    }
  }
  return counts;
}

Placement PlacementModel::get_placement() const {
  Placement placement(members_.size());
  for (std::size_t shard = 0; shard < members_.size(); ++shard) {
    placement[shard].reserve(members_[shard].size());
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
    if (member != source && !nodes_[node].shared_shard_counts.contains(member)) {
      ++candidate.new_peer_count;
    }
  }
  return candidate;
}

// All nodes of a zone have the same excess in that zone, so its first node without an excess on its
// host is its best.
Candidate PlacementModel::find_lightest_target(std::size_t shard, NodeIndex source) const {
  Candidate best;
  const auto search_zones = [&](bool has_excess) {
    for (const absl::btree_set<LoadKey>& targets : targets_by_zone_) {
      for (const auto& [replica_count, rank] : targets) {
        const NodeIndex node = nodes_by_rank_[rank];
        const Candidate candidate{get_excess(shard, source, node), replica_count, 0, rank, node};
        if ((candidate.excess.zone > 0) != has_excess) {
          break;
        }
        if (!is_member(shard, node)) {
          best = best.node == no_node_index ? candidate : std::min(best, candidate);
          if (candidate.excess.host == 0) {
            break;
          }
        }
      }
    }
  };
  search_zones(false);
  if (best.node == no_node_index || best.excess.host > 0) {
    search_zones(true);
  }
  return best;
}

// Only a peer of a member can be better than the lightest node.
Candidate PlacementModel::choose_target(std::size_t shard, NodeIndex source) const {
  Candidate best = find_lightest_target(shard, source);
  if (best.node == no_node_index) {
    return best;
  }
  best = rate_target(shard, source, best.node);
  for (const NodeIndex member : members_[shard]) {
    // A node without new peers is the lightest, or a peer of every member but source.
    if (best.new_peer_count == 0) {
      break;
    }
    if (member == source) {
      continue;
    }
    for (const auto& [peer, count] : nodes_[member].shared_shard_counts) {
      if (nodes_[peer].shards.size() == best.replica_count && accepts_replicas(peer) &&
          !is_member(shard, peer)) {
        best = std::min(best, rate_target(shard, source, peer));
      }
    }
  }
  return best;
}

std::size_t PlacementModel::get_min_replica_count() const {
  std::size_t count = SIZE_MAX;
  for (const absl::btree_set<LoadKey>& targets : targets_by_zone_) {
    count = targets.empty() ? count : std::min<std::size_t>(count, targets.begin()->first);
  }
  return count;
}

void PlacementModel::update_shared_counts(std::size_t shard, NodeIndex node, int change) {
  for (const NodeIndex member : members_[shard]) {
    for (const auto& [owner, peer] : {std::pair(member, node), std::pair(node, member)}) {
      if (auto& counts = nodes_[owner].shared_shard_counts;
          member != node && (counts[peer] += change) == 0) {
        counts.erase(peer);
      }
    }
  }
}

void PlacementModel::attach_shard(std::size_t shard, NodeIndex node) {
  nodes_[node].shards.push_back(shard);
  update_shared_counts(shard, node, 1);
}

void PlacementModel::reorder_target(NodeIndex node, LoadKey previous_key) {
  if (auto& targets = targets_by_zone_[locations_[node].zone]; targets.erase(previous_key) != 0) {
    targets.insert(get_load_key(node));
  }
}

void PlacementModel::add_replica(std::size_t shard, NodeIndex node) {
  const LoadKey key = get_load_key(node);
  members_[shard].push_back(node);
  attach_shard(shard, node);
  reorder_target(node, key);
}

void PlacementModel::move_replica(std::size_t shard, NodeIndex source, NodeIndex target) {
  const LoadKey source_key = get_load_key(source);
  const LoadKey target_key = get_load_key(target);
  update_shared_counts(shard, source, -1);
  std::erase(nodes_[source].shards, shard);
  std::replace(members_[shard].begin(), members_[shard].end(), source, target);
  attach_shard(shard, target);
  reorder_target(source, source_key);
  reorder_target(target, target_key);
}

void PlacementModel::set_leader(std::size_t shard, NodeIndex node) {
  std::iter_swap(members_[shard].begin(), std::ranges::find(members_[shard], node));
}

}  // namespace tandemkv

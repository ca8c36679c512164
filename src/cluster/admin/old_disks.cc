#include "cluster/admin/old_disks.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <tuple>

namespace tandemkv {

OldDisks find_old_disks(const std::vector<ReplicaReports>& shards) {
  OldDisks old_disks;
  for (const ReplicaReports& replicas : shards) {
    for (const auto& [peer, peer_report] : replicas) {
      for (const auto& [node, index] : peer_report->stored_indexes) {
        const auto replica = replicas.find(node);
        if (replica != replicas.end() &&
            (replica->second->trust == Trust::Unverified ||
             replica->second->is_exclusion_revocable) &&
            replica->second->last_index < index) {
          old_disks.try_emplace(
              node, fmt::format("its log of shard {} ends at index {}, but node {} knows that it "
                                "had stored index {}",
                                peer_report->shard, replica->second->last_index, peer, index));
        }
      }
    }
  }
  return old_disks;
}

std::vector<NodeId> select_vouchable_nodes(const std::vector<NodeId>& voters,
                                           const ReplicaReports& replicas,
                                           const OldDisks& old_disks) {
  QuorumCounter quorum;
  std::size_t verified_count = 0;
  std::vector<NodeId> nodes;
  for (const auto& [node, replica] : replicas) {
    if (absl::c_linear_search(voters, node) && !replica->is_suspended) {
      quorum.add_voter(replica->trust);
      verified_count += replica->trust == Trust::Verified ? 1 : 0;
      if (replica->trust == Trust::Unverified && !old_disks.contains(node)) {
        nodes.push_back(node);
      }
    }
  }
  const std::size_t majority = voters.size() / 2 + 1;
  if (quorum.has_quorum(voters.size()) || verified_count + nodes.size() < majority) {
    return {};
  }
  const auto get_order = [&](NodeId node) {
    const ReplicaReport& replica = *replicas.at(node);
    return std::tuple(replica.last_term, replica.last_index, replica.term);
  };
  absl::c_stable_sort(
      nodes, [&](NodeId left, NodeId right) { return get_order(left) > get_order(right); });
  nodes.resize(majority - verified_count);
  return nodes;
}

}  // namespace tandemkv

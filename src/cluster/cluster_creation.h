#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "cluster/cluster_map.h"
#include "tandemkv/status.h"

namespace tandemkv {

// The reply to the admin command "get_identity".
struct IdentityReport {
  ClusterId cluster_id = ClusterId::None;
  DiskId disk_id = DiskId::None;  // Set exactly if cluster_id is not.
  std::uint64_t placement_hash = 0;
  std::vector<NodeId> legacy_nodes;
  ClusterVersion max_cluster_version = 0;  // Of the node's program, or 0 before 0.4.0.
  // Set with disk_id, and drawn by the running process. It is disk_id unless that is older.
  DiskId start_id = DiskId::None;
};

using IdentityReports = std::map<NodeId, Result<IdentityReport>>;

// N5: true if the nodes have a cluster whose upgrade has not assigned an id yet.
bool is_awaiting_cluster_id(const IdentityReports& reports);

std::uint64_t hash_placement(const Placement& placement);

// N1. Returns the first map of a new cluster, which the caller gives to its first node only.
// Fails unless every node of config has reported that it belongs to no cluster.
// Precondition: reports has an item for each node of config.
Result<ClusterMap> plan_creation(const ClusterConfig& config, const IdentityReports& reports,
                                 ClusterId cluster_id);

}  // namespace tandemkv

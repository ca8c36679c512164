#pragma once

// V7: which disks the replicas' reports show to be old, and for which an operator may vouch.

#include <map>
#include <string>
#include <vector>

#include "cluster/admin/node_report.h"

namespace tandemkv {

// The replicas of one shard whose nodes have answered.
using ReplicaReports = std::map<NodeId, const ReplicaReport*>;

// The evidence against each old disk, as a sentence.
using OldDisks = std::map<NodeId, std::string>;

// A node has one disk, so evidence in one shard counts against all of its unverified replicas.
OldDisks find_old_disks(const std::vector<ReplicaReports>& shards);

// See ShardStatus::vouchable_nodes. It selects no more than a majority needs. The next election
// then requires the vote of the latest log, even if another disk is old and no peer knows it.
std::vector<NodeId> select_vouchable_nodes(const std::vector<NodeId>& voters,
                                           const ReplicaReports& replicas,
                                           const OldDisks& old_disks);

}  // namespace tandemkv

#pragma once

#include "cluster/admin/node_report.h"
#include "node/node.h"

namespace tandemkv {

NodeReport build_node_report(const Node& node, bool is_summary);

// Returns the key hashes of those requests for shard that the node has sampled within max_age.
std::vector<KeyHash> list_sampled_hashes(const Node& node, ShardId shard, Duration max_age);

}  // namespace tandemkv

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "common/config.h"

namespace tandemkv {

// Returns MapNode::host of each founder, by ascending id. That in map precedes that of config.
std::vector<std::string> list_founder_hosts(const ClusterConfig& config,
                                            const ClusterMap& map = {});

// A founder without `host` takes that from its address, so a new address can change the initial
// placement. If that of config lacks placement_hash, gives those founders their items of
// founder_hosts, which list_founder_hosts has returned for a configuration with that hash.
void restore_founder_hosts(const std::vector<std::string>& founder_hosts,
                           std::uint64_t placement_hash, ClusterConfig& config);

}  // namespace tandemkv

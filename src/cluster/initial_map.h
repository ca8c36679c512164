#pragma once

#include "cluster/cluster_map.h"

namespace tandemkv {

// Deterministic. Lists the founders only, and has no cluster_id. The placement depends only on the
// counts, on the founders' ids, and on which founders share a zone or a host; not on names or
// addresses. Precondition: config has at least replica_count founders.
ClusterMap make_initial_map(const ClusterConfig& config);

}  // namespace tandemkv

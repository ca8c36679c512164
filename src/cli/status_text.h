#pragma once

#include <string>
#include <string_view>

#include "cluster/admin/cluster_status.h"

namespace tandemkv {

// A summary, and then only what is wrong, in progress or hot. The length is bounded.
std::string format_status(const ClusterStatus& status);

// One row per node, and one per shard.
std::string format_status_tables(const ClusterStatus& status);

}  // namespace tandemkv

#pragma once

#include <cstdint>

#include "cluster/admin/admin_client.h"

namespace tandemkv {

// Returns the cluster time at this call, in Unix ms: the earliest among the nodes that know it. A
// command uses it in place of its own wall clock. Asks again until timeout while no node knows it.
Result<std::int64_t> fetch_cluster_time_ms(AdminClient& admin, Duration timeout);

}  // namespace tandemkv

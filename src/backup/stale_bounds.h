#pragma once

#include "backup/record_stream.h"
#include "cluster/admin/admin_client.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Reads the cells of shards, and rewrites each OrderTree::StaleBound of a set or sorted set, since
// it can be a removed member. No record changes, except for its version.
Status replace_stale_bounds(AdminClient& admin, Client& client, const std::vector<ShardId>& shards,
                            const ProgressHandler& report_progress);

}  // namespace tandemkv

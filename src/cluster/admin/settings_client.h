#pragma once

#include <string>
#include <vector>

#include "cluster/admin/admin_client.h"
#include "common/stored_settings.h"

namespace tandemkv {

// Commits KEY=VALUE changes of the stored settings, and waits until every node that answers has
// stored them. Returns the other nodes, which get the settings from the first peer that they meet.
// Fails if a shard could commit a write without them.
Result<std::vector<NodeId>> set_stored_settings(AdminClient& admin,
                                                const std::vector<std::string>& changes);

}  // namespace tandemkv

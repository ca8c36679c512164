#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cluster/snapshot_replies.h"

namespace tandemkv {

// T4 for a consistent cut of all shards: returns the effects of each lock whose transaction
// commits.
std::vector<std::pair<ShardId, std::string>> list_committed_effects(
    const std::map<ShardId, TransactionsReply>& cut);

}  // namespace tandemkv

#pragma once

#include <vector>

#include "client/client_core.h"
#include "gateway/command.h"

namespace tandemkv::gateway {

// Runs the reads in request as one strong read per shard, which unlike a transaction takes no lock.
// state and request must stay valid until callback runs.
void read_shards(const Environment& environment, const ConnectionState& state, RequestNumber number,
                 const Request& request, ReplyCallback callback);

}  // namespace tandemkv::gateway

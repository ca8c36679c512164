#pragma once

#include <cstdint>
#include <vector>

#include "common/config.h"
#include "common/shard_table.h"
#include "tandemkv/request.h"
#include "tandemkv/status.h"
#include "wire/messages.h"

namespace tandemkv {

// Decodes the request's operations, if its kind has any, and returns InvalidArgument unless it is
// well-formed. It reads no state, so a leader and its witnesses agree.
// SP8: returns Unavailable if shards lacks request.shard, and Conflict if its transaction has a
// shard that is neither in shards nor below known_id_count. The client may know a child first.
Status validate_request(const ClientRequest& request, const ClusterConfig& config,
                        const ShardTable& shards, std::vector<Operation>& operations,
                        std::uint32_t known_id_count = 0);

// A shard adopts the epochs and client ids of requests, and then needs room above them (E3, R7).
// Under a fixed limit, one request at that limit would put every later request beyond it. So the
// limits rise with wall_time_ms. Returns InvalidArgument for a value that no node accepts, and
// Overloaded, which is no final verdict, for one that a node with another clock may accept.
// For a reader's request, pass the highest epoch that the node knows as known_epoch.
Status check_request_counters(const ClientRequest& request, std::int64_t wall_time_ms,
                              std::optional<Epoch> known_epoch = std::nullopt);

}  // namespace tandemkv

#include "client/request_ids.h"

#include <algorithm>
#include <utility>

namespace tandemkv {

// R7. A client id follows the cluster time that a node last reported, never the wall clock. One
// that is idle on a shard is replaced well before it can expire there, but never for a retry.
// R7: a request must be resolvable for three quarters of the time that the shard keeps its client.
// The promise of the leader's node covers neither an earlier leader nor an id without an entry.
bool RequestIds::may_expire_soon(const Identity& identity, const ShardRoute& route) const {
  const Instant now = context_.get_time();
  const Duration idle_time = now - identity.activity_time;
  if (!identity.is_resolved.empty() || idle_time <= context_.client_expiry / 4) {
    return false;
  }
  const bool has_promise = route.has_ready_leader() && identity.entry_term == route.term &&
                           now - route.leader->client_expiry_time <= context_.client_expiry / 4;
  return !has_promise || idle_time > route.leader->client_expiry / 4;
}

RequestId RequestIds::allocate_id(ShardId shard) {
  Identity& identity = identities_[to_integer(shard)];
  const Instant now = context_.get_time();
  const ShardRoute& route = router_.get_route(shard);
  if (identity.watermark == 0 || may_expire_soon(identity, route)) {
    if (identity.watermark != 0 && route.has_ready_leader()) {
      close_client_(shard, identity.client);
    }
    const auto time_us =
        static_cast<std::uint64_t>(router_.get_cluster_time().value_or(Duration(0)).count());
    identity.client = {std::max(time_us, route.client_floor.creation_time_us + 1),
                       context_.random()};
    identity.watermark = 1;
    identity.activity_time = now;
    identity.entry_term.reset();
  }
  identity.allocation_time = now;
  identity.allocation_term = route.term;
  identity.is_resolved.push_back(false);
  return {identity.client, identity.watermark + identity.is_resolved.size() - 1};
}

void RequestIds::record_execution(ShardId shard, const RequestId& id) {
  if (Identity& identity = identities_[to_integer(shard)];
      id.client == identity.client &&
      id.sequence + 1 == identity.watermark + identity.is_resolved.size()) {
    identity.activity_time = identity.allocation_time;
    identity.entry_term = identity.allocation_term;
  }
}

bool RequestIds::release_id(ShardId shard, const RequestId& id, bool has_large_result) {
  Identity& identity = identities_[to_integer(shard)];
  if (id.client != identity.client) {
    return false;
  }
  identity.is_resolved[id.sequence - identity.watermark] = true;
  for (; !identity.is_resolved.empty() && identity.is_resolved.front(); ++identity.watermark) {
    identity.is_resolved.pop_front();
  }
  std::uint64_t& sequence = identity.large_result_sequence;
  sequence = std::max(sequence, has_large_result ? id.sequence : 0);
  if (sequence == 0 || sequence >= identity.watermark) {
    return false;
  }
  sequence = 0;
  identity.activity_time = context_.get_time();  // The next id must be of the same client.
  return true;
}

std::uint64_t RequestIds::get_watermark(ShardId shard, const ClientId& client) const {
  const Identity& identity = identities_[to_integer(shard)];
  if (client != identity.client) {
    return 0;
  }
  return identity.watermark;
}

void RequestIds::retire_client(ShardId shard, const ClientId& client) {
  if (Identity& identity = identities_[to_integer(shard)]; identity.client == client) {
    identity = {};
  }
}

std::optional<ClientId> RequestIds::retire_idle_client(ShardId shard) {
  Identity& identity = identities_[to_integer(shard)];
  if (identity.watermark == 0 || !identity.is_resolved.empty()) {
    return std::nullopt;
  }
  return std::exchange(identity, {}).client;
}

}  // namespace tandemkv

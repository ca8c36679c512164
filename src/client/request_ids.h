#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/client_context.h"
#include "client/compact_deque.h"
#include "client/shard_router.h"

namespace tandemkv {

// Numbers requests per shard, and maintains the acknowledgement watermarks (R3, R7).
class RequestIds {
 public:
  RequestIds(ClientContext& context, const ShardRouter& router)
      : context_(context), router_(router), identities_(context.shard_count + 1) {}

  // The id holds the watermark back until release_id.
  RequestId allocate_id(ShardId shard);
  // Returns true once the watermark has passed every id so far that has a large result (R9).
  bool release_id(ShardId shard, const RequestId& id, bool has_large_result);
  // Returns 0 unless client is the current client id on shard.
  [[nodiscard]] std::uint64_t get_watermark(ShardId shard, const ClientId& client) const;
  // Makes later requests use a new client id, because the shard has expired client.
  void retire_client(ShardId shard, const ClientId& client);
  // Retires and returns the client id on shard, unless there is none or it has unresolved requests.
  std::optional<ClientId> retire_idle_client(ShardId shard);

 private:
  struct Identity {
    ClientId client;
    std::uint64_t watermark = 0;  // 0 if there is no client id.
    // One flag per sequence from watermark on. Invariant: the first flag is false.
    CompactDeque<bool> is_resolved;
    std::uint64_t large_result_sequence = 0;  // The highest not yet reported by release_id, or 0.
    Instant allocation_time;                  // Of the last sequence.
  };

  ClientContext& context_;
  const ShardRouter& router_;
  std::vector<Identity> identities_;
};

}  // namespace tandemkv

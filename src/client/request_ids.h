#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "client/client_context.h"
#include "client/compact_deque.h"
#include "client/shard_router.h"

namespace tandemkv {

// Numbers requests per shard, and maintains the acknowledgement watermarks (R3, R7).
class RequestIds {
 public:
  using CloseHandler = std::function<void(ShardId, const ClientId&)>;

  // close_client tells a shard of an idle client id that a new one has replaced.
  RequestIds(ClientContext& context, const ShardRouter& router, CloseHandler close_client)
      : context_(context),
        router_(router),
        close_client_(std::move(close_client)),
        identities_(context.shards.get_id_count()) {}

  void follow_splits() { identities_.resize(context_.shards.get_id_count()); }

  // The id holds the watermark back until release_id.
  RequestId allocate_id(ShardId shard);
  // Call before release_id if the shard has an entry for id. Only an entry delays the expiry (R7).
  void record_execution(ShardId shard, const RequestId& id);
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
    Instant activity_time;  // The shard has a later entry of client, or client is that new.
    Term allocation_term = Term::None;  // The route's, at allocation_time.
    std::optional<Term> entry_term;     // The shard has an entry of client in this term or later.
  };

  [[nodiscard]] bool may_expire_soon(const Identity& identity, const ShardRoute& route) const;

  ClientContext& context_;
  const ShardRouter& router_;
  const CloseHandler close_client_;
  std::vector<Identity> identities_;
};

}  // namespace tandemkv

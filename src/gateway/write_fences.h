#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "gateway/history_record.h"

namespace tandemkv::gateway {

// Keeps a request that a stalled gateway sends late from taking effect after its resend was
// refused. A record per gateway and shard holds the fenced end index of each history.
class WriteFences {
 public:
  // It uses the sessions of client from first_session on.
  WriteFences(std::uint32_t shard_count, SessionId first_session, ClientCore& client);

  // Adds a condition on shard that is false if the write of history at index is fenced.
  void add_condition(const StoredHistory& history, std::uint64_t index, ShardId shard,
                     Request& request) const;
  // Fences the writes that history has now, on shard.
  FenceOutcome fence_history(StoredHistory& history, ShardId shard);

 private:
  [[nodiscard]] std::string make_key(const StoredHistory& history, ShardId shard) const;

  std::vector<std::string> key_prefixes_;  // Indexed by shard.
  SessionId next_session_;
  ClientCore& client_;
};

}  // namespace tandemkv::gateway

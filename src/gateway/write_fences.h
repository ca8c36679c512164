#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "gateway/history_record.h"

namespace tandemkv::gateway {

inline constexpr std::chrono::milliseconds fence_time_to_live = std::chrono::hours(1);
// A lease uses this many fields of a record in turn. A write to a field whose last write has not
// committed would lose the fast path.
inline constexpr std::size_t inline_slot_count = 4;
// Per gateway. With more busy connections CPU time is the limit, not the round trip, and a shared
// update of their headers takes less of it.
inline constexpr std::size_t max_lease_count = 128;
static_assert(max_lease_count * inline_slot_count < max_operation_count,
              "one request must delete the fields of all leases");

// The fields of a lease in a fence record.
std::string make_inline_field(LeaseNumber number, std::size_t slot);
std::string make_revocation_field(LeaseNumber number);

// Keeps a request that a stalled gateway sends late from taking effect after its resend was
// refused. A record per gateway and shard holds the fenced end index of each history.
class WriteFences {
 public:
  // It uses the sessions of client from first_session on.
  WriteFences(const std::string& gateway_id, std::uint32_t shard_count, SessionId first_session,
              ClientCore& client);

  [[nodiscard]] std::size_t get_shard_count() const { return local_keys_.size(); }
  // The key of this gateway's record.
  [[nodiscard]] const std::string& get_local_key(ShardId shard) const {
    return local_keys_[to_integer(shard)];
  }

  // Adds a condition on shard that is false if the write of history at index is fenced.
  void add_condition(const StoredHistory& history, std::uint64_t index, ShardId shard,
                     Request& request) const;
  // Fences the writes that history has now, on shard.
  FenceOutcome fence_history(StoredHistory& history, ShardId shard);
  // On every shard, revokes the inactive leases that gateway_id has in record, and reads their
  // inline writes. Sets the running_revocation of their histories.
  void revoke_leases(const HistoryRecord& record, const std::string& gateway_id, Instant time);

 private:
  [[nodiscard]] std::string make_key(const StoredHistory& history, ShardId shard) const;

  std::vector<std::string> key_prefixes_;  // Indexed by shard.
  std::vector<std::string> local_keys_;    // Indexed by shard.
  SessionId next_session_;
  ClientCore& client_;
};

}  // namespace tandemkv::gateway

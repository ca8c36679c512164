#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "gateway/write_fences.h"

namespace tandemkv::gateway {

// A lease lets a busy connection store its fingerprints inline: in the request of the write itself,
// as a field of the gateway's fence record on that shard. This saves a durable round trip. The
// history's header names the lease, so that another gateway knows that it must read those fields.
class WriteLeases {
 public:
  // It uses the sessions of client from first_session on.
  WriteLeases(const WriteFences& fences, SessionId first_session, ClientCore& client,
              const Clock& clock);

  // Has no effect while the gateway has max_lease_count leases. The caller stores the header, and
  // ends the lease by clearing has_lease.
  void grant_lease(const std::shared_ptr<StoredHistory>& history);
  // Returns whether the record on shard has a time to live, and renews that if it is due.
  bool prepare_shard(ShardId shard);
  // Adds a condition that is false once the lease of history is revoked on shard, and then an
  // operation that stores the writes that its header lacks.
  void add_inline_writes(const StoredHistory& history, ShardId shard, Request& request);
  // Deletes the fields of the leases that have ended.
  void run_maintenance();
  [[nodiscard]] bool needs_maintenance() const { return !leases_.empty(); }

 private:
  struct Lease {
    std::shared_ptr<StoredHistory> history;
    std::vector<std::uint8_t> last_slots;  // Indexed by shard. From 1, or 0 if it has no field.
  };

  struct ShardRecord {
    Instant renewal_time = Instant::min();  // Of the last successful request.
    bool has_request = false;
  };

  // A causal write may not change a deadline, so the time to live needs a request of its own.
  void renew_record(ShardId shard, std::vector<LeaseNumber> ended_leases);

  const WriteFences& fences_;
  const SessionId first_session_;
  ClientCore& client_;
  const Clock& clock_;
  absl::flat_hash_map<LeaseNumber, Lease> leases_;
  std::vector<ShardRecord> records_;  // Indexed by shard.
  LeaseNumber last_lease_number_ = 0;
  RequestNumber last_request_number_ = 0;
  Instant deletion_time_;
};

}  // namespace tandemkv::gateway

#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// The records on which procedures of this gateway have lately needed a lease.
class ContendedRecords {
 public:
  void add_records(const Words& keys, Instant now);
  // Returns those of keys that are such records.
  [[nodiscard]] Words select_records(const Words& keys, Instant now) const;

 private:
  absl::flat_hash_set<std::uint64_t> key_hashes_;
  Instant deadline_;
};

// G4: until its destruction or its expiry, the leaders delay other writes to its records.
class RecordLease {
 public:
  explicit RecordLease(ProcedureContext& context);
  RecordLease(const RecordLease&) = delete;
  RecordLease& operator=(const RecordLease&) = delete;
  ~RecordLease();

  // Call it at most once. The order of the shards is that of T7, so the waits form no cycle.
  // It removes from keys those that it cannot lease, since the attempt may not need them.
  Task<> acquire_records(Words& keys, Duration duration);
  // A write passes the lease if the first version operation of each part has this `integer`.
  [[nodiscard]] std::int64_t get_id() const { return keys_.empty() ? 0 : id_; }
  [[nodiscard]] std::set<ShardId> list_shards() const;

 private:
  ProcedureContext& context_;
  const std::int64_t id_;
  std::map<ShardId, std::string> keys_;  // One of each shard on which it has records.
};

}  // namespace tandemkv::gateway

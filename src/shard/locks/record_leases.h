#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string>

#include "common/types.h"
#include "wire/operations.h"

namespace tandemkv {

// The `integer` of an operation that reads or tests a version. 0 is none.
using LeaseId = std::int64_t;

// G4: the records on which a gateway's optimistic transaction has its turn. Only a leader keeps
// this state. Safety does not depend on it, since that transaction tests the records' versions.
class RecordLeases {
 public:
  // Returns the lease that operations name.
  static LeaseId find_named_lease(Operations operations);

  [[nodiscard]] bool is_empty() const { return leases_.empty() && prefix_leases_.empty(); }
  // Returns a lease on a record of operations, other than the own one, which they name.
  [[nodiscard]] LeaseId find_other_lease(Operations operations, Instant now) const;
  // Whether the own lease covers one of their records.
  [[nodiscard]] bool has_own_lease(Operations operations, Instant now) const;
  // Leases each record or key prefix for the milliseconds in the `value` of its operation.
  void add_lease(LeaseId id, Operations operations, Instant now);
  // For operations that pass a lease. Its attempt will probably fail, so it must not delay other
  // writes for long.
  void shorten_leases(Operations operations);
  void remove_lease(LeaseId id);
  void remove_expired_leases(Instant now);

 private:
  [[nodiscard]] LeaseId find_lease(const Operation& operation, Instant now) const;

  struct Lease {
    LeaseId id = 0;
    Instant start_time;
    Instant deadline;
  };

  absl::flat_hash_map<std::uint64_t, Lease> leases_;  // By the hash of a key.
  std::map<std::string, Lease> prefix_leases_;        // K5.
};

}  // namespace tandemkv

#pragma once

// T7. A decider below another part's shard cannot queue for its locks. If no other part can replace
// it, leases (G4) keep the locks of other transactions off its records.

#include <cstdint>
#include <string>
#include <vector>

#include "client/request_plan.h"

namespace tandemkv {

// The strong reads that acquire and release a lease on the records of one part.
struct ShardLease {
  ShardId shard{};
  std::string acquire_operations;
  std::string release_operations;
};

// Returns the leases for the parts up to the shard decider, in the order of their shards, or none
// if the operations of plan name a lease of their own.
std::vector<ShardLease> plan_leases(const RequestPlan& plan, ShardId decider, std::int64_t lease_id,
                                    Duration duration);

}  // namespace tandemkv

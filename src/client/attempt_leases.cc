#include "client/attempt_leases.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <string_view>

#include "wire/operations.h"

namespace tandemkv {

std::vector<ShardLease> plan_leases(const RequestPlan& plan, ShardId decider, std::int64_t lease_id,
                                    Duration duration) {
  using enum OperationKind;
  const std::string duration_ms = std::to_string(duration / std::chrono::milliseconds(1));
  std::vector<ShardLease> leases;
  for (const RequestPart& part : plan.parts) {
    std::set<std::string_view> keys;
    for (const Operation& operation : decode_unchecked_operations(part.operations)) {
      if ((operation.kind == GetVersion || operation.kind == RequireVersion) &&
          operation.integer != 0) {
        return {};
      }
      keys.insert(operation.key);
    }
    if (part.shard <= decider && !part.record_hashes.empty()) {
      ShardLease& lease = leases.emplace_back(ShardLease{part.shard});
      for (const std::string_view key : keys) {
        append_operation(lease.acquire_operations, {GetVersion, key, {}, duration_ms, lease_id});
      }
      append_operation(lease.release_operations, {GetVersion, *keys.begin(), {}, {}, lease_id});
    }
  }
  std::ranges::sort(leases, {}, &ShardLease::shard);
  return leases;
}

}  // namespace tandemkv

#include "shard/record_leases.h"

#include <algorithm>
#include <chrono>

#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr std::int64_t max_lease_ms = 1000;
constexpr std::size_t max_record_count = 2 * max_operation_count;

}  // namespace

LeaseId RecordLeases::find_named_lease(Operations operations) {
  for (const Operation& operation : operations) {
    if (operation.kind == OperationKind::GetVersion ||
        operation.kind == OperationKind::RequireVersion) {
      return operation.integer;
    }
  }
  return 0;
}

LeaseId RecordLeases::find_other_lease(Operations operations, Instant now) const {
  const LeaseId own_id = find_named_lease(operations);
  for (const Operation& operation : operations) {
    if (const auto item = leases_.find(hash_bytes(operation.key));
        item != leases_.end() && item->second.id != own_id && now < item->second.deadline) {
      return item->second.id;
    }
  }
  return 0;
}

void RecordLeases::add_lease(LeaseId id, Operations operations, Instant now) {
  for (const Operation& operation : operations) {
    const std::int64_t duration_ms =
        std::clamp<std::int64_t>(parse_integer(operation.value).value_or(0), 0, max_lease_ms);
    if (leases_.size() < max_record_count) {
      leases_[hash_bytes(operation.key)] = {id, now + std::chrono::milliseconds(duration_ms)};
    }
  }
}

void RecordLeases::remove_lease(LeaseId id) {
  absl::erase_if(leases_, [&](const auto& item) { return item.second.id == id; });
}

void RecordLeases::remove_expired_leases(Instant now) {
  absl::erase_if(leases_, [&](const auto& item) { return item.second.deadline <= now; });
  if (leases_.empty()) {
    leases_.rehash(0);
  }
}

}  // namespace tandemkv

#include "shard/locks/record_leases.h"

#include <algorithm>
#include <chrono>

#include "common/keys.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

constexpr std::int64_t max_lease_ms = max_leader_wait_ms / 2;  // No request waits for longer.
constexpr Duration max_passed_lease_duration = std::chrono::seconds(1);
constexpr std::size_t max_record_count = 2 * max_operation_count;
constexpr std::size_t max_prefix_count = 1024;  // Every write is compared with each.

}  // namespace

LeaseId RecordLeases::find_named_lease(Operations operations) {
  for (const Operation& operation : operations) {
    if (operation.kind == OperationKind::GetVersion ||
        operation.kind == OperationKind::RequireVersion ||
        operation.kind == OperationKind::RequireKeyPrefixVersion) {
      return operation.integer;
    }
  }
  return 0;
}

LeaseId RecordLeases::find_lease(const Operation& operation, Instant now) const {
  const auto item = leases_.find(hash_bytes(operation.key));
  return item != leases_.end() && now < item->second.deadline ? item->second.id : 0;
}

LeaseId RecordLeases::find_other_lease(Operations operations, Instant now) const {
  const LeaseId own_id = find_named_lease(operations);
  for (const Operation& operation : operations) {
    if (const LeaseId id = find_lease(operation, now); id != 0 && id != own_id) {
      return id;
    }
    for (const auto& [key_prefix, lease] : prefix_leases_) {
      if (operation.key.starts_with(key_prefix) && now < lease.deadline && lease.id != own_id) {
        return lease.id;
      }
    }
  }
  return 0;
}

bool RecordLeases::has_own_lease(Operations operations, Instant now) const {
  const LeaseId own_id = is_empty() ? 0 : find_named_lease(operations);
  return own_id != 0 && std::ranges::any_of(operations, [&](const Operation& operation) {
           return find_lease(operation, now) == own_id;
         });
}

void RecordLeases::add_lease(LeaseId id, Operations operations, Instant now) {
  for (const Operation& operation : operations) {
    const std::int64_t duration_ms =
        std::clamp<std::int64_t>(parse_integer(operation.value).value_or(0), 0, max_lease_ms);
    const Lease lease{id, now, now + std::chrono::milliseconds(duration_ms)};
    if (operation.kind != OperationKind::GetKeyPrefixVersion) {
      if (leases_.size() < max_record_count) {
        leases_[hash_bytes(operation.key)] = lease;
      }
    } else if (prefix_leases_.size() < max_prefix_count) {
      prefix_leases_[std::string(operation.field)] = lease;
    }
  }
}

void RecordLeases::shorten_leases(Operations operations) {
  for (const Operation& operation : operations) {
    if (const auto item = leases_.find(hash_bytes(operation.key)); item != leases_.end()) {
      Lease& lease = item->second;
      lease.deadline = std::min(lease.deadline, lease.start_time + max_passed_lease_duration);
    }
  }
}

void RecordLeases::remove_lease(LeaseId id) {
  const auto has_id = [&](const auto& item) { return item.second.id == id; };
  absl::erase_if(leases_, has_id);
  std::erase_if(prefix_leases_, has_id);
}

void RecordLeases::remove_expired_leases(Instant now) {
  const auto has_expired = [&](const auto& item) { return item.second.deadline <= now; };
  absl::erase_if(leases_, has_expired);
  std::erase_if(prefix_leases_, has_expired);
  if (leases_.empty()) {
    leases_.rehash(0);
  }
}

}  // namespace tandemkv

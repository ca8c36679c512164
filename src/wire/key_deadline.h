#pragma once

// X8. A request stores the time to live of its idempotency key in place of a deadline. That needs
// no clock, so a witness can record the request. The leader assigns the deadline afterwards.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "wire/idempotency_record.h"

namespace tandemkv {

// A stored format: an unassigned deadline is this plus the time to live in ms.
inline constexpr std::int64_t unassigned_deadline_base = std::int64_t{1} << 62;

// The result is below INT64_MAX, which conditions take for the absence of a deadline.
constexpr std::int64_t make_unassigned_deadline(std::int64_t time_to_live_ms) {
  return unassigned_deadline_base + std::min(time_to_live_ms, unassigned_deadline_base - 2);
}

// Returns the time to live, or nothing unless deadline_ms of the record key is unassigned.
inline std::optional<std::int64_t> find_unassigned_time_to_live(
    std::string_view key, std::optional<std::int64_t> deadline_ms) {
  return deadline_ms >= unassigned_deadline_base && is_idempotency_record(key)
             ? std::optional(*deadline_ms - unassigned_deadline_base)
             : std::nullopt;
}

// Returns the deadline that counts time_to_live_ms from time_ms. It is never an unassigned one.
constexpr std::int64_t make_assigned_deadline(std::int64_t time_ms, std::int64_t time_to_live_ms) {
  return time_ms + std::min(time_to_live_ms, unassigned_deadline_base - 1 - time_ms);
}

// True if the effect or the result of operation needs the cluster time, whichever deadline its
// record has.
inline bool needs_cluster_time(const Operation& operation) {
  if (operation.kind == OperationKind::ExpireAfter) {
    return !is_idempotency_record(operation.key);
  }
  return get_traits(operation.kind).has_flag(OperationTraits::UsesTime) ||
         (operation.kind == OperationKind::GetExpiry && is_idempotency_record(operation.key));
}

inline bool needs_cluster_time(std::span<const Operation> operations) {
  return std::ranges::any_of(
      operations, [&](const Operation& operation) { return needs_cluster_time(operation); });
}

}  // namespace tandemkv

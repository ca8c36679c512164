#pragma once

// Whether a strong write or a prepare may complete in one round trip, before its commit. A failover
// replays it from the witnesses, after it has lost any suffix of the pending entries, and must get
// the result that the client has received.
//
// find_slow_reason has every condition on the request and its execution. The client, the witnesses
// and the leader call it with what they know, so the leader's verdict includes the others'.
// Otherwise a write is slow only if a witness cannot hold its record (Witness::record_request), or
// if the client expects that (WitnessPolicy).

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "wire/key_deadline.h"
#include "wire/messages.h"

namespace tandemkv {

// These bound the size of a vote and the time of a conflict test.
inline constexpr std::size_t max_witness_operation_count = 64;
inline constexpr std::size_t max_witness_request_bytes = 16384;
// A fast reply is a second copy of the result, which no memory pool accounts for.
inline constexpr std::size_t max_fast_result_bytes = 128 * kibibyte;

// Why a strong write was not fast at the leader (S2), or why a witness rejected it (S1).
enum class SlowReason : std::uint8_t {
  None,
  NotStamped,
  OldView,
  Unverified,
  Capacity,
  WitnessConflict,
  AlreadyResolved,
  PendingDependency,
  PendingWrite,
  Time,
  BadChecksum,
};
inline constexpr std::array slow_reason_names = {"none",
                                                 "not_stamped",
                                                 "old_view",
                                                 "unverified",
                                                 "capacity",
                                                 "witness_conflict",
                                                 "already_resolved",
                                                 "pending_dependency",
                                                 "pending_write",
                                                 "time",
                                                 "bad_checksum"};

struct FastPathInput {
  std::span<const Operation> operations;
  std::size_t request_bytes = 0;  // Of the encoded operations.

  // Only the leader knows the other fields, and their defaults exclude nothing.
  LogIndex commit_index = 0;
  LogIndex dependency_index = 0;
  LogIndex prefix_release_index = 0;  // K4: see Executor::get_prefix_release_index.
  bool is_outdated = false;  // R13: the log has later settings than the request and the leader.
  // The remaining fields are those of its Evaluation.
  LogIndex last_write_index = 0;
  ErrorCode outcome = ErrorCode::Ok;
  std::size_t result_bytes = 0;
  bool has_reached_size_limit = false;
  bool depends_on_time = false;
};

// S1, S2, S3. Returns None if the write may be fast.
inline SlowReason find_slow_reason(const FastPathInput& input) {
  // The write must be lost if the session's earlier causal writes are.
  if (input.dependency_index > input.commit_index) {
    return SlowReason::PendingDependency;
  }
  if (input.last_write_index > input.commit_index ||
      input.prefix_release_index > input.commit_index) {
    return SlowReason::PendingWrite;
  }
  if (input.is_outdated) {
    return SlowReason::OldView;
  }
  // A pending entry outside the footprint may have caused either of these.
  if (input.outcome == ErrorCode::Conflict || input.has_reached_size_limit) {
    return SlowReason::PendingWrite;
  }
  if (input.operations.size() > max_witness_operation_count ||
      input.request_bytes > max_witness_request_bytes ||
      input.result_bytes > max_fast_result_bytes) {
    return SlowReason::Capacity;
  }
  // A witness cannot confirm its clock, so no replay may depend on the time (X5).
  if (input.depends_on_time || needs_cluster_time(input.operations)) {
    return SlowReason::Time;
  }
  return SlowReason::None;
}

}  // namespace tandemkv

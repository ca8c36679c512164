#pragma once

#include "shard/counters.h"

namespace tandemkv {

// What S2 needs to know of a strong write that the leader has executed.
struct FastPathInput {
  LogIndex commit_index = 0;
  LogIndex dependency_index = 0;
  // The remaining fields are those of its Evaluation.
  LogIndex last_write_index = 0;
  ErrorCode outcome = ErrorCode::Ok;
  bool has_reached_size_limit = false;
  bool depends_on_time = false;
};

// S2. A failover replays a fast entry after losing any suffix of the pending entries, and must get
// the same result. Returns why it might not, or None.
inline SlowReason find_slow_reason(const FastPathInput& input) {
  // The write must be lost if the session's earlier causal writes are.
  if (input.dependency_index > input.commit_index) {
    return SlowReason::PendingDependency;
  }
  if (input.last_write_index > input.commit_index) {
    return SlowReason::PendingWrite;
  }
  // A pending entry outside the footprint may have caused either of these.
  if (input.outcome == ErrorCode::Conflict || input.has_reached_size_limit) {
    return SlowReason::PendingWrite;
  }
  return input.depends_on_time ? SlowReason::Time : SlowReason::None;
}

}  // namespace tandemkv

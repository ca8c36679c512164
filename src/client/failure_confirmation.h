#pragma once

// T8. A no vote takes no lock, so it and the other votes describe different instants.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/request_plan.h"

namespace tandemkv {

// The no vote of a part whose operation has failed.
struct OperationFailure {
  ShardId shard{};
  std::size_t operation_index = 0;  // In the whole request.
  ErrorCode outcome = ErrorCode::Ok;
  std::string result;
  std::vector<std::uint32_t> operation_indexes;  // Of the part.

  [[nodiscard]] CallResult get_vote() const {
    return {.reply = {.outcome = outcome, .result = result}};
  }
};

// G4: the strong reads that acquire and release a lease on the records of one part.
struct ShardLease {
  ShardId shard{};
  std::string acquire_operations;
  std::string release_operations;
};

// Returns nothing unless vote, the answer to part, names a failed operation.
std::optional<OperationFailure> find_failure(const RequestPart& part, const CallResult& vote);

// Returns the transaction that evaluates failure's part while it locks the earlier operations of
// the other shards, or nothing if they have none. It has no idempotency key, and can never commit:
// its decider's part ends with a false condition. A failure at the index plan.operation_count
// refutes `failure`, and one at the next index confirms it.
std::optional<RequestPlan> plan_confirmation(const RequestPlan& plan,
                                             const OperationFailure& failure);

// T7: a decider below another part's shard cannot queue for its locks. For such a confirmation,
// returns the leases that keep other locks off the parts up to the decider's, in the order of their
// shards, and makes those parts name lease_id. Otherwise returns none.
std::vector<ShardLease> plan_leases(RequestPlan& confirmation, std::int64_t lease_id);

}  // namespace tandemkv

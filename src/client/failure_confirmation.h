#pragma once

// T8. A no vote takes no lock, so it and the other votes describe different instants.

#include <cstddef>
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

// Returns nothing unless vote, the answer to part, names a failed operation.
std::optional<OperationFailure> find_failure(const RequestPart& part, const CallResult& vote);

// Returns the transaction that evaluates failure's part while it locks the earlier operations of
// the other shards, or nothing if they have none. It has no idempotency key, and can never commit:
// its decider's part ends with a false condition. A failure at the index plan.operation_count
// refutes `failure`, and one at the next index confirms it.
std::optional<RequestPlan> plan_confirmation(const RequestPlan& plan,
                                             const OperationFailure& failure);

}  // namespace tandemkv

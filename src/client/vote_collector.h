#pragma once

#include <span>
#include <string>

#include "client/request_plan.h"

namespace tandemkv {

// Collects the votes of one attempt of a request with idempotency keys, and builds what its decider
// receives. A request on a single shard has no votes.
class VoteCollector {
 public:
  void add_vote(const CallResult& vote, std::span<const std::uint32_t> operation_indexes);
  // Fails the request, and returns the error, if the decider could not store the votes' results.
  Status enforce_size_limit(const RequestPlan& plan);
  // True if every participant has evaluated its whole part, so that a failure is no transient error
  // and no effect of an earlier request with one of the keys.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

  // Stores the votes and the outcome of the decider's part (I2), or only the failed votes (I3).
  [[nodiscard]] std::string encode_decider_operations(const RequestPlan& plan) const;
  // Only fetches the outcome of an earlier request (I4).
  [[nodiscard]] static std::string encode_lookup_operations(const RequestPlan& plan);

 private:
  // Encoded PartOutcomes.
  std::string successes_;
  std::string failures_;
  bool is_complete_ = true;
};

}  // namespace tandemkv

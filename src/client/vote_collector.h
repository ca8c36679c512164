#pragma once

#include <span>
#include <string>

#include "client/request_plan.h"

namespace tandemkv {

// Collects the votes of one attempt of a request with idempotency keys, and builds what the result
// key's shard receives. A request on a single shard has no votes.
class VoteCollector {
 public:
  void add_vote(const CallResult& vote, std::span<const std::uint32_t> operation_indexes);
  // Fails the request, and returns the error, if the decider could not store the votes' results.
  // Only for cluster version 4, whose deciders cannot report that after their own failures.
  Status enforce_size_limit(const RequestPlan& plan);
  // True if a part has failed and every part that was sent has been evaluated, so that the failure
  // is no transient error and no effect of an earlier request with one of their keys.
  [[nodiscard]] bool has_final_failure() const { return is_complete_ && !failures_.empty(); }

  // I2, I5: what the key's part, or its commit decision, adds to the stored outcome.
  [[nodiscard]] std::string_view get_successes() const { return successes_; }
  [[nodiscard]] std::string_view get_failures() const { return failures_; }  // I3.

 private:
  // Encoded PartOutcomes.
  std::string successes_;
  std::string failures_;
  bool is_complete_ = true;
};

}  // namespace tandemkv

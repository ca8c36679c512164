#pragma once

#include <span>
#include <string>

#include "client/request_plan.h"

namespace tandemkv {

// Collects the votes of one attempt of a request with idempotency keys, and builds what the first
// key's shard receives. A request on a single shard has no votes.
class VoteCollector {
 public:
  void add_vote(const CallResult& vote, std::span<const std::uint32_t> operation_indexes);
  // Fails the request, and returns the error, if the decider could not store the votes' results.
  Status enforce_size_limit(const RequestPlan& plan, std::uint32_t feature_level);
  // True if a part has failed and every part that was sent has been evaluated, so that the failure
  // is no transient error and no effect of an earlier request with one of their keys.
  [[nodiscard]] bool has_final_failure() const { return is_complete_ && !failures_.empty(); }

  // Stores the votes and the outcome of the decider's part (I2), or only the failed votes (I3).
  [[nodiscard]] std::string encode_key_operations(const RequestPlan& plan) const;
  // I5: the part_outcomes of the commit decision.
  [[nodiscard]] std::string_view get_successes() const { return successes_; }
  // Only tests the idempotency keys of part (I3, I4). Empty if it has none.
  [[nodiscard]] static std::string encode_lookup_operations(const RequestPart& part);

 private:
  // Encoded PartOutcomes.
  std::string successes_;
  std::string failures_;
  bool is_complete_ = true;
};

}  // namespace tandemkv

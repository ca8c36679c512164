#pragma once

// The client's side of idempotency keys (I1 to I4). A request with keys is sent as:
//
//   RequireUnclaimed        on the record of each key, and on its version 1 record
//   Set, ExpireAfter        on the record of the first key, whose shard is the decider
//   StoreOutcome            on that record
//   Set, ExpireAfter        on the record of each further key
//   the request's own operations

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/shard_caller.h"
#include "tandemkv/request.h"

namespace tandemkv {

struct RequestPlan;

// Adds the operations that test and claim the idempotency keys of a request.
class IdempotencyPlanner {
 public:
  explicit IdempotencyPlanner(std::uint32_t shard_count) : shard_count_(shard_count) {}

  // Inserts them before operations, which are those of request. They are valid until the next call.
  // Returns InvalidArgument if request cannot have its keys.
  Status insert_operations(const Request& request, std::vector<Operation>& operations);

 private:
  std::uint32_t shard_count_;
  std::vector<std::string> shard_tags_;  // Empty before the first call.
  std::deque<std::string> record_keys_;
};

// Identifies the operations and the idempotency keys of request, in any process and release.
std::uint64_t compute_fingerprint(const Request& request);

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

// Replaces the outcome in reply by the stored one in result, which is the result of a part whose
// outcome is Duplicate. Returns false if it is malformed.
[[nodiscard]] bool decode_stored_outcome(const RequestPlan& plan, std::string_view result,
                                         Reply& reply);

}  // namespace tandemkv

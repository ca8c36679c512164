#include "client/vote_collector.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

// Exceeds what the decider's part gains besides the votes: the fingerprint and operation indexes.
constexpr std::size_t max_outcome_header_bytes = 4 * max_operation_count;

}  // namespace

void VoteCollector::add_vote(const CallResult& vote,
                             std::span<const std::uint32_t> operation_indexes) {
  const ErrorCode outcome = vote.reply.outcome;
  if (!vote.status.is_ok() || outcome == ErrorCode::Conflict || outcome == ErrorCode::Duplicate) {
    is_complete_ = false;
  } else {
    (outcome == ErrorCode::Ok ? successes_ : failures_) += encode_to_string(PartOutcome{
        {operation_indexes.begin(), operation_indexes.end()}, outcome, vote.reply.result});
  }
}

Status VoteCollector::enforce_size_limit(const RequestPlan& plan) {
  const std::size_t used_bytes = plan.parts.front().operations.size() + max_outcome_header_bytes;
  constexpr std::size_t max_part_bytes = max_request_bytes + max_stored_outcome_bytes;
  const std::size_t limit =
      std::min(max_stored_outcome_bytes, max_part_bytes - std::min(used_bytes, max_part_bytes));
  if (successes_.size() <= limit) {
    return {};
  }
  const std::string message = describe_outcome_limit(successes_.size(), limit);
  failures_ = encode_to_string(
      PartOutcome{{0},
                  ErrorCode::InvalidArgument,
                  encode_to_string(ResultItem{ResultItemKind::Failure, 0, {}, message})});
  return make_error(ErrorCode::InvalidArgument, "operation 0: {}", message);
}

}  // namespace tandemkv

#include "client/vote_collector.h"

#include "common/instrumentation.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {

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
  const std::size_t limit = get_max_vote_bytes(plan);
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

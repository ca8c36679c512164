#pragma once

#include <vector>

#include "common/instrumentation.h"
#include "data/evaluator.h"
#include "wire/leading_failure.h"
#include "wire/messages.h"
#include "wire/results.h"

namespace tandemkv {

// T4: returns the parts that prepare lists, except its own.
inline std::vector<TransactionId> list_other_parts(const ClientRequest& prepare) {
  std::vector<TransactionId> parts;
  if (prepare.is_parallel_prepare()) {
    parts = prepare.transactions;
    std::erase(parts, TransactionId{prepare.shard, prepare.id});
  }
  return parts;
}

// T5, I5: stands for a result that the shard does not store.
inline std::string_view get_omitted_result() {
  static const std::string result = encode_to_string(ResultItem{ResultItemKind::Omitted});
  return result;
}

inline bool is_leading_failure(const ClientRequest& request, const Evaluation& evaluation) {
  return is_leading_failure(request.leading_operation_count, evaluation.outcome, evaluation.result);
}

// I5, I7: returns an empty string if the part shares nothing.
inline std::string make_shared_outcome(const ClientRequest& request, const Evaluation& evaluation) {
  if (request.part_outcomes.empty() || (evaluation.outcome != ErrorCode::Ok &&
                                        !is_leading_failure(request, evaluation))) [[likely]] {
    return {};
  }
  return std::string(request.part_outcomes) +
         encode_to_string(evaluation.outcome, evaluation.result);
}

// I5: replaces a success whose result is too large to be shared by a conflict. So it does
// one that the prepare of a key cannot store, since a failure on another shard takes precedence.
inline void limit_shared_result(const ClientRequest& request, Evaluation& evaluation) {
  if ((!request.part_outcomes.empty() && evaluation.outcome == ErrorCode::Ok &&
       request.part_outcomes.size() + evaluation.result.size() > max_shared_outcome_bytes) ||
      (request.collects_outcomes && evaluation.exceeds_outcome_limit)) [[unlikely]] {
    COVER_BRANCH("I5_result_too_large");
    evaluation = {.outcome = ErrorCode::Conflict,
                  .result = get_omitted_result(),
                  .has_ineffective_mutation = true};
  }
}

}  // namespace tandemkv

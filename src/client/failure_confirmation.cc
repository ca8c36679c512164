#include "client/failure_confirmation.h"

#include <utility>

#include "wire/idempotency_record.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

bool is_key_operation(const Operation& operation) {
  return operation.kind == OperationKind::RequireUnclaimed ||
         (operation.is_mutation() && is_idempotency_record(operation.key));
}

}  // namespace

std::optional<OperationFailure> find_failure(const RequestPart& part, const CallResult& vote) {
  const ErrorCode outcome = vote.reply.outcome;
  ResultItem item;
  if (!vote.status.is_ok() ||
      (outcome != ErrorCode::ConditionFailed && outcome != ErrorCode::InvalidArgument) ||
      !decode_fields(vote.reply.result, item) || item.kind != ResultItemKind::Failure ||
      item.operation_index >= part.operation_indexes.size()) {
    return std::nullopt;
  }
  return OperationFailure{part.shard, part.operation_indexes[item.operation_index], outcome,
                          std::string(vote.reply.result), part.operation_indexes};
}

// A skip_count covers only consecutive operations of one shard, so none reaches past the end of a
// part.
std::optional<RequestPlan> plan_confirmation(const RequestPlan& plan,
                                             const OperationFailure& failure) {
  RequestPlan confirmation{.kind = plan.kind,
                           .has_mutation = plan.has_mutation,
                           .operation_count = plan.operation_count + 1,
                           .settings_version_bound = plan.settings_version_bound,
                           .named_decider = failure.shard,
                           .retries_conflicts = plan.retries_conflicts,
                           .reserves_results = plan.reserves_results};
  for (const RequestPart& part : plan.parts) {
    RequestPart new_part{.shard = part.shard, .record_hashes = part.record_hashes};
    const std::vector<Operation> operations = decode_unchecked_operations(part.operations);
    std::string_view failed_key;
    for (std::size_t position = 0; position < operations.size(); ++position) {
      const Operation& operation = operations[position];
      const std::uint32_t index = part.operation_indexes[position];
      if ((part.shard == failure.shard || index < failure.operation_index) &&
          !(plan.has_idempotency_key && is_key_operation(operation))) {
        append_operation(new_part.operations, operation);
        new_part.operation_indexes.push_back(index);
        failed_key = index == failure.operation_index ? operation.key : failed_key;
      }
    }
    if (!failed_key.empty()) {
      append_operation(
          new_part.operations,
          {.kind = OperationKind::RequireSizeAtMost, .key = failed_key, .integer = -1});
      new_part.operation_indexes.push_back(static_cast<std::uint32_t>(plan.operation_count));
    }
    if (!new_part.operations.empty()) {
      confirmation.parts.push_back(std::move(new_part));
    }
  }
  if (confirmation.parts.size() < 2) {
    return std::nullopt;
  }
  confirmation.shard = confirmation.parts.front().shard;
  return confirmation;
}

}  // namespace tandemkv

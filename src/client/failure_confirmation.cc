#include "client/failure_confirmation.h"

#include <algorithm>
#include <utility>

#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

void append_false_condition(RequestPart& part, std::string_view key, std::size_t index) {
  append_operation(part.operations,
                   {.kind = OperationKind::RequireSizeAtMost, .key = key, .integer = -1});
  part.operation_indexes.push_back(static_cast<std::uint32_t>(index));
}

// Ends part with its condition at failed_index, which now skips a false one. So the part votes yes,
// and takes its lock, exactly if that condition is its first false one.
void invert_condition(RequestPart& part, std::size_t failed_index, std::size_t added_index) {
  const auto count =
      static_cast<std::uint32_t>(std::ranges::upper_bound(part.operation_indexes, failed_index) -
                                 part.operation_indexes.begin());
  const std::string encoded_operations = std::exchange(part.operations, {});
  std::vector<Operation> operations = decode_unchecked_operations(encoded_operations);
  operations.resize(count);
  part.operation_indexes.resize(count);
  for (std::uint32_t position = 0; position < count; ++position) {
    Operation& operation = operations[position];
    operation.skip_count =
        position + 1 == count ? 1 : std::min(operation.skip_count, count - 1 - position);
    append_operation(part.operations, operation);
  }
  append_false_condition(part, operations.back().key, added_index);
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
  RequestPlan confirmation{.options = plan.options,
                           .kind = plan.kind,
                           .has_mutation = plan.has_mutation,
                           .operation_count = plan.operation_count + 2,

                           .named_decider = failure.shard,

                           .retries_conflicts = plan.retries_conflicts,
                           .reserves_results = plan.reserves_results};
  bool has_false_condition = false;
  for (const RequestPart& part : plan.parts) {
    RequestPart new_part{.shard = part.shard, .record_hashes = part.record_hashes};
    const std::vector<Operation> operations = decode_unchecked_operations(part.operations);
    std::string_view failed_key;
    for (std::size_t position = part.key_operation_count; position < operations.size();
         ++position) {
      const Operation& operation = operations[position];
      const std::uint32_t index = part.operation_indexes[position];
      if (part.shard == failure.shard || index < failure.operation_index) {
        append_operation(new_part.operations, operation);
        new_part.operation_indexes.push_back(index);
        failed_key = index == failure.operation_index ? operation.key : failed_key;
      }
    }
    if (!failed_key.empty()) {
      append_false_condition(new_part, failed_key, plan.operation_count);
      has_false_condition = failure.outcome == ErrorCode::ConditionFailed;
    }
    if (!new_part.operations.empty()) {
      confirmation.parts.push_back(std::move(new_part));
    }
  }
  if (confirmation.parts.size() < 2) {
    return std::nullopt;
  }
  confirmation.shard = confirmation.parts.front().shard;
  // T7: a decider below another part's shard cannot queue, so contention would starve it.
  RequestPart& last_part = *std::ranges::max_element(confirmation.parts, {}, &RequestPart::shard);
  if (has_false_condition && last_part.shard != failure.shard) {
    invert_condition(*std::ranges::find(confirmation.parts, failure.shard, &RequestPart::shard),
                     failure.operation_index, plan.operation_count);
    const std::string key(decode_unchecked_operations(last_part.operations).back().key);
    append_false_condition(last_part, key, plan.operation_count + 1);
    confirmation.named_decider = last_part.shard;
  }
  return confirmation;
}

}  // namespace tandemkv

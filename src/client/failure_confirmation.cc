#include "client/failure_confirmation.h"

#include <algorithm>
#include <set>
#include <string_view>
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

bool is_version_operation(const Operation& operation) {
  return operation.kind == OperationKind::GetVersion ||
         operation.kind == OperationKind::RequireVersion;
}

// A gateway's transaction may hold a lease already.
bool can_name_lease(const RequestPart& part) {
  const std::vector<Operation> operations = decode_unchecked_operations(part.operations);
  return operations.size() < max_operation_count &&
         std::ranges::none_of(operations, [](const Operation& operation) {
           return is_version_operation(operation) && operation.integer != 0;
         });
}

// Makes part name lease_id, also in an added operation with added_index.
ShardLease name_lease(RequestPart& part, std::int64_t lease_id, std::size_t added_index) {
  constexpr std::string_view duration_ms = "500";
  ShardLease lease{part.shard};
  const std::string encoded_operations = std::exchange(part.operations, {});
  std::set<std::string_view> keys;
  for (Operation& operation : decode_unchecked_operations(encoded_operations)) {
    operation.integer = is_version_operation(operation) ? lease_id : operation.integer;
    append_operation(part.operations, operation);
    if (keys.insert(operation.key).second) {
      append_operation(lease.acquire_operations,
                       {OperationKind::GetVersion, operation.key, {}, duration_ms, lease_id});
    }
  }
  append_operation(lease.release_operations,
                   {OperationKind::GetVersion, *keys.begin(), {}, {}, lease_id});
  part.operations += lease.release_operations;
  part.operation_indexes.push_back(static_cast<std::uint32_t>(added_index));
  return lease;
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
                           .operation_count = plan.operation_count + 2,
                           .settings_version_bound = plan.settings_version_bound,
                           .named_decider = failure.shard,
                           .retries_conflicts = plan.retries_conflicts,
                           .reserves_results = plan.reserves_results};
  bool has_false_condition = false;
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

std::vector<ShardLease> plan_leases(RequestPlan& confirmation, std::int64_t lease_id) {
  std::vector<ShardLease> leases;
  const auto is_above_decider = [&](const RequestPart& part) {
    return part.shard > confirmation.named_decider;
  };
  if (std::ranges::none_of(confirmation.parts, is_above_decider) ||
      !std::ranges::all_of(confirmation.parts, can_name_lease)) {
    return leases;
  }
  for (RequestPart& part : confirmation.parts) {
    if (!is_above_decider(part)) {
      leases.push_back(name_lease(part, lease_id, confirmation.operation_count - 2));
    }
  }
  std::ranges::sort(leases, {}, &ShardLease::shard);
  return leases;
}

}  // namespace tandemkv

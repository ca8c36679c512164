#include "client/validated_read.h"

#include <set>
#include <string_view>

#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

std::set<std::string_view> list_keys(const RequestPart& part) {
  std::set<std::string_view> keys;
  for (const Operation& operation : decode_unchecked_operations(part.operations)) {
    keys.insert(operation.key);
  }
  return keys;
}

}  // namespace

std::vector<RequestPart> plan_version_reads(const RequestPlan& plan) {
  std::vector<RequestPart> reads;
  std::uint32_t result_index = 0;
  for (const RequestPart& part : plan.parts) {
    RequestPart& read = reads.emplace_back(RequestPart{part.shard});
    for (const std::string_view key : list_keys(part)) {
      append_operation(read.operations, {OperationKind::GetVersion, key});
      read.operation_indexes.push_back(result_index++);
    }
  }
  return reads;
}

std::vector<RequestPart> plan_validated_reads(const RequestPlan& plan, const Reply& versions) {
  std::vector<RequestPart> reads;
  auto result = versions.results.begin();
  for (const RequestPart& part : plan.parts) {
    RequestPart& read = reads.emplace_back(RequestPart{part.shard});
    for (const std::string_view key : list_keys(part)) {
      append_operation(read.operations,
                       {OperationKind::RequireVersion, key, {}, (result++)->value.value_or("")});
      ++read.key_operation_count;
    }
    read.operations += part.operations;
    read.operation_indexes.resize(read.key_operation_count);  // A true condition has no result.
    read.operation_indexes.insert(read.operation_indexes.end(), part.operation_indexes.begin(),
                                  part.operation_indexes.end());
  }
  return reads;
}

bool has_version_changed(const RequestPart& part, const CallResult& result) {
  if (!result.status.is_ok() || result.reply.outcome != ErrorCode::ConditionFailed) {
    return false;
  }
  ResultItem item;
  Decoder{result.reply.result}(item);
  return item.operation_index < part.key_operation_count;
}

}  // namespace tandemkv

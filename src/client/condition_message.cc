#include "client/condition_message.h"

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

std::string describe_expectation(const Operation& condition) {
  const std::string key = "key " + quote_bytes(condition.key);
  const std::string field = fmt::format("field {} of {}", quote_bytes(condition.field), key);
  switch (condition.kind) {
    case OperationKind::RequireExists:
      return field + " to exist";
    case OperationKind::RequireAbsent:
    case OperationKind::RequireUnclaimed:
      return field + " to be absent";
    case OperationKind::RequireEqual:
      return fmt::format("{} to equal {}", field, quote_bytes(condition.value));
    case OperationKind::RequireAtLeast:
      return fmt::format("{} to be at least {}", field, condition.integer);
    case OperationKind::RequireAtMost:
      return fmt::format("{} to be at most {}", field, condition.integer);
    case OperationKind::RequireSizeAtMost:
      return fmt::format("the size of {} to be at most {}", field, condition.integer);
    case OperationKind::RequirePrefix:
    case OperationKind::RequireNoPrefix:
      return fmt::format(
          "{} to have {} field{}", key, condition.kind == OperationKind::RequirePrefix ? "a" : "no",
          condition.field.empty() ? "" : " with prefix " + quote_bytes(condition.field));
    case OperationKind::RequireExpiryAtLeast:
      return fmt::format("the deadline of {} to be at least {}", key, condition.integer);
    case OperationKind::RequireExpiryAtMost:
      return fmt::format("the deadline of {} to be at most {}", key, condition.integer);
    case OperationKind::RequireTimeToLiveAtLeast:
      return fmt::format("{} to have at least {} ms to live", key, condition.integer);
    case OperationKind::RequireTimeToLiveAtMost:
      return fmt::format("{} to have at most {} ms to live", key, condition.integer);
    case OperationKind::RequireType:
      return fmt::format("{} to be absent or have type={}", field, condition.integer);
    case OperationKind::RequireMember:
      return fmt::format("{} to have member {}", field, quote_bytes(condition.value));
    case OperationKind::RequireNoMember:
      return fmt::format("{} to lack member {}", field, quote_bytes(condition.value));
    case OperationKind::AddMember:
    case OperationKind::SetScore:
    case OperationKind::RemoveMember:
    case OperationKind::PushFront:
    case OperationKind::PushBack:
    case OperationKind::PushElements:
    case OperationKind::SetElement:
    case OperationKind::RemoveElements:
    case OperationKind::SetNextSequenceNumber:
    case OperationKind::RemoveRange:
    case OperationKind::PopRange:
    case OperationKind::KeepRange:
    case OperationKind::GetType:
    case OperationKind::GetMember:
    case OperationKind::GetRank:
    case OperationKind::GetRange:
    case OperationKind::CountRange:
    case OperationKind::GetFieldRange:
    case OperationKind::Set:
    case OperationKind::DeleteField:
    case OperationKind::Increment:
    case OperationKind::AddToField:
    case OperationKind::Append:
    case OperationKind::DeleteRecord:
    case OperationKind::ExpireAt:
    case OperationKind::ExpireAfter:
    case OperationKind::TrimList:
    case OperationKind::StoreOutcome:
    case OperationKind::GetVersion:
    case OperationKind::RequireVersion:
    case OperationKind::Preview:
    case OperationKind::GetKeyPrefixVersion:
    case OperationKind::RequireKeyPrefixVersion:
    case OperationKind::Get:
    case OperationKind::GetPrefix:
    case OperationKind::GetListTail:
    case OperationKind::GetSize:
    case OperationKind::CountPrefix:
    case OperationKind::ScanKeys:
    case OperationKind::GetExpiry:
    case OperationKind::GetTimeToLive:
      break;
  }
  return fmt::format("kind={} to hold for {}", condition.kind, key);
}

}  // namespace

void describe_false_condition(const Request& request, Reply& reply) {
  const std::vector<Operation> operations = request.get_operations();
  if (reply.failed_operation_index < operations.size()) {
    reply.status.message +=
        ": expected " + describe_expectation(operations[reply.failed_operation_index]);
  }
}

}  // namespace tandemkv

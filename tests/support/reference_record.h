#pragma once

// A model of one record for the in-memory stores of tests. It shares no logic with the evaluator,
// and ignores expiry, skip counts and type errors.

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "common/keys.h"
#include "tandemkv/reply.h"
#include "tandemkv/request.h"

namespace tandemkv {

using ReferenceRecord = std::map<std::string, Field, std::less<>>;

// Returns false if operation is a condition that does not hold.
inline bool apply_operation(const Operation& operation, ReferenceRecord& record,
                            OperationResult& result) {
  using enum OperationKind;
  const std::string name(operation.field);
  const bool exists = record.contains(name);
  const Field old_field = exists ? record[name] : Field{};
  const std::int64_t integer = parse_integer(old_field.value).value_or(0);
  std::vector<std::string> elements = old_field.elements;
  const auto keep_tail = [&] {
    elements.erase(elements.begin(), elements.end() - std::min<std::int64_t>(operation.integer,
                                                                             std::ssize(elements)));
  };
  switch (operation.kind) {
    case RequireExists:
    case RequireAbsent:
      return exists == (operation.kind == RequireExists);
    case RequireAtLeast:
      return integer >= operation.integer;
    case RequireAtMost:
      return integer <= operation.integer;
    case Set:
      record[name] = {name, false, std::string(operation.value)};
      break;
    case DeleteField:
      record.erase(name);
      break;
    case DeleteRecord:
      record.clear();
      break;
    case Increment:
      result.value = std::to_string(integer + operation.integer);
      record[name] = {name, false, *result.value};
      break;
    case AddToField:
      record[name] = {name, false, std::to_string(integer + operation.integer)};
      break;
    case Append:
      elements.emplace_back(operation.value);
      keep_tail();
      record[name] = {name, true, "", elements};
      result.value = std::to_string(elements.size());
      break;
    case GetListTail:
      keep_tail();
      [[fallthrough]];
    case Get:
      result.elements = elements;
      if (exists && !old_field.is_list) {
        result.value = old_field.value;
      }
      break;
    case GetPrefix:
      for (const auto& [field_name, field] : record) {
        if (field_name.starts_with(name)) {
          result.fields.push_back(field);
        }
      }
      break;
    case RequireEqual:
    case RequirePrefix:
    case RequireNoPrefix:
    case RequireExpiryAtLeast:
    case RequireExpiryAtMost:
    case RequireSizeAtMost:
    case RequireTimeToLiveAtLeast:
    case RequireTimeToLiveAtMost:
    case RequireUnclaimed:
    case ExpireAt:
    case ExpireAfter:
    case TrimList:
    case StoreOutcome:
    case ScanKeys:
    case GetVersion:
    case RequireVersion:
    case GetKeyPrefixVersion:
    case RequireKeyPrefixVersion:
    case Preview:
    case GetSize:
    case CountPrefix:
    case GetExpiry:
    case GetTimeToLive:
    case RequireType:
    case RequireMember:
    case RequireNoMember:
    case AddMember:
    case SetScore:
    case RemoveMember:
    case PushFront:
    case PushBack:
    case PushElements:
    case SetElement:
    case RemoveElements:
    case SetNextSequenceNumber:
    case RemoveRange:
    case PopRange:
    case KeepRange:
    case GetType:
    case GetMember:
    case GetRank:
    case GetRange:
    case CountRange:
    case GetFieldRange:
      break;
  }
  return true;
}

}  // namespace tandemkv

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tandemkv/range.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Numbers the requests of one session from 1, in the order of submission.
using RequestNumber = std::uint64_t;

struct Field {
  std::string name;
  bool is_list = false;
  std::string value;                  // Unless is_list.
  std::vector<std::string> elements;  // If is_list; oldest first.
  // Of a set or sorted set, `value` is the number of members. Request::get_range reads them.
  FieldType type = is_list ? FieldType::List : FieldType::Bytes;

  bool operator==(const Field&) const = default;
};

// A member of a set or sorted set, or an element of a list.
struct CollectionItem {
  std::string value;
  double score = 0;                  // In a sorted set.
  std::int64_t sequence_number = 0;  // In a list, unless only append_element has written it.

  bool operator==(const CollectionItem&) const = default;
};

struct OperationResult {
  // Set by Get of a bytes field, Increment, Append, GetSize, CountPrefix and GetExpiry.
  // Absent if the field or deadline does not exist.
  std::optional<std::string> value;
  std::vector<std::string> elements;  // Set by GetListTail, and by Get of a list.
  std::vector<Field> fields;          // Set by GetPrefix.
  bool is_skipped = false;            // A condition with skip_count was false, or skipped this one.
  std::vector<CollectionItem>
      items{};  // Set by the operations on collections, and by Get of a set.

  // Returns value as an integer, or nothing if it is absent or not canonical decimal text.
  [[nodiscard]] std::optional<std::int64_t> get_integer() const;
  bool operator==(const OperationResult&) const = default;
};

struct Reply {
  Status status;
  RequestNumber request_number = 0;
  std::vector<OperationResult> results;    // If is_ok(): one per operation, in order.
  std::size_t failed_operation_index = 0;  // For ConditionFailed: the false condition.
  std::vector<RequestNumber> lost_writes;  // For RolledBack: those not listed before, ascending.
  bool used_fast_path = false;             // A strong write completed through the witnesses.
  bool is_repeat = false;  // The outcome is that of an earlier request with the idempotency key.
  // The request whose reply interrupted the session: this one, an earlier one, or 0 for none.
  RequestNumber interrupted_by = 0;

  [[nodiscard]] bool is_ok() const { return status.is_ok(); }
  // True if this reply reports lost writes or a write that a fault stopped. The session's later
  // requests that were submitted before its delivery fail too.
  [[nodiscard]] bool is_interruption() const {
    return interrupted_by != 0 && interrupted_by == request_number;
  }
};

}  // namespace tandemkv

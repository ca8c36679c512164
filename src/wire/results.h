#pragma once

// The result of an executed request is a sequence of items. An operation that returns nothing has
// no item, so the result of a plain write is empty.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "tandemkv/reply.h"

namespace tandemkv {

enum class ResultItemKind : std::uint8_t {
  Value = 1,
  Element = 2,
  BytesField = 3,
  ListField = 4,
  FieldElement = 5,  // Belongs to the preceding ListField.
  Skipped = 6,
  Failure = 7,  // The only item if the outcome is not Ok. value is a message, or empty.
  Omitted = 8,  // T5: the only item of a result that the shard did not store.
  // These three are a CollectionItem with that value. name is empty, a score or a sequence number.
  Member = 16,
  ScoredMember = 17,
  NumberedElement = 18,
  SetField = 19,  // In these two, value is the number of members.
  SortedSetField = 20,
};

struct ResultItem {
  ResultItemKind kind = ResultItemKind::Value;
  std::uint32_t operation_index = 0;
  std::string_view name;
  std::string_view value;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind, self.operation_index, self.name, self.value);
  }
};

// Adds one shard's outcome and result to reply, whose results has one item per operation of the
// whole request. operation_indexes maps the shard's operations to those; empty means identity.
// Returns false if result is malformed.
[[nodiscard]] bool decode_result(ErrorCode outcome, std::string_view result,
                                 std::span<const std::uint32_t> operation_indexes, Reply& reply);

// The inverse of decode_result, for a success without operation_indexes.
std::string encode_results(std::span<const OperationResult> results);

// The memory that result has allocated.
std::size_t count_result_bytes(const OperationResult& result);

}  // namespace tandemkv

#pragma once

// I7. The failure of an operation that follows none on another shard is the request's outcome,
// whatever the other parts vote (T8). So the votes alone can store it under an idempotency key.

#include <cstdint>
#include <string_view>

#include "wire/codec.h"
#include "wire/results.h"

namespace tandemkv {

// outcome and result are those of a part with that ClientRequest::leading_operation_count.
inline bool is_leading_failure(std::uint32_t leading_operation_count, ErrorCode outcome,
                               std::string_view result) {
  ResultItem item;
  return (outcome == ErrorCode::ConditionFailed || outcome == ErrorCode::InvalidArgument) &&
         decode_fields(result, item) && item.kind == ResultItemKind::Failure &&
         item.operation_index < leading_operation_count;
}

}  // namespace tandemkv

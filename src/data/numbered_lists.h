#pragma once

// The operations on lists whose elements have sequence numbers.

#include "data/operation_context.h"

namespace tandemkv {

// Runs PushFront, PushBack or Append.
void push_element(OperationContext& context);
void push_elements(OperationContext& context);
void set_element(OperationContext& context);
void remove_elements(OperationContext& context);
void set_next_sequence_number(OperationContext& context);
// Runs TrimList.
void trim_numbered_list(OperationContext& context);

// Adds the last max_count elements to the result.
void read_numbered_elements(OperationContext& context, ResultItemKind kind, std::string_view field,
                            CollectionHeader header, std::int64_t max_count = Range::no_limit);

}  // namespace tandemkv

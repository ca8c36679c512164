#pragma once

// The operations on lists.

#include "data/operation_context.h"

namespace tandemkv {

void append_element(OperationContext& context);
void trim_list(OperationContext& context);
void read_list_tail(OperationContext& context);

// Adds the last max_count elements of a list to the result.
void read_elements(OperationContext& context, ResultItemKind kind, std::string_view field,
                   const ListHeader& header, std::int64_t max_count = max_list_capacity);
// If cell_value is a list header, deletes its elements with at most four effects.
void delete_elements(OperationContext& context, std::string_view field,
                     std::string_view cell_value);

}  // namespace tandemkv

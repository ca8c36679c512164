#pragma once

// The operations on the lists that Append creates: rings of slots, without sequence numbers. They
// leave any other list to data/numbered_lists.h.

#include "data/operation_context.h"

namespace tandemkv {

void append_element(OperationContext& context);
void trim_list(OperationContext& context);
void read_list_tail(OperationContext& context);

// Adds the last max_count elements of a list to the result.
void read_elements(OperationContext& context, ResultItemKind kind, std::string_view field,
                   const ListHeader& header, std::int64_t max_count = max_list_capacity);
// As Collection::read_items, for the operation's field.
bool read_ring_items(OperationContext& context, const ListHeader& header,
                     const RangeSelection& selection, std::uint64_t& read_count);
// If cell_value is the header of a list with a ring, deletes its slots with at most four effects.
void delete_elements(OperationContext& context, std::string_view field,
                     std::string_view cell_value);

// For a prefetch: adds the cells that an Append or a GetListTail probably uses, without reading
// them.
void guess_element_cells(const Record& record, const Operation& operation,
                         std::vector<const Cell*>& elements);

}  // namespace tandemkv

#pragma once

#include "data/operation_context.h"

namespace tandemkv {

// The cells of a record's lists interleave, so a load of elements also returns those of others.
inline constexpr std::size_t readahead_cells_per_element = 8;

// Sets value to the element in the cell `name` of either kind of list. A load includes some of the
// remaining_count elements from it on in direction. Returns false if it interrupts the slice.
bool read_element_cell(OperationContext& context, std::string_view name, Direction direction,
                       std::uint64_t remaining_count, std::string_view& value);

}  // namespace tandemkv

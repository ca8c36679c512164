#pragma once

// The operations on a Range of a list, set or sorted set.

#include "data/operation_context.h"

namespace tandemkv {

void read_range(OperationContext& context);
void count_range(OperationContext& context);
void remove_range(OperationContext& context, bool returns_items);
void keep_range(OperationContext& context);

}  // namespace tandemkv

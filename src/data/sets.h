#pragma once

// The operations on one member of a set or sorted set.

#include "data/operation_context.h"

namespace tandemkv {

void add_member(OperationContext& context);
void set_score(OperationContext& context);
void remove_member(OperationContext& context);
void read_member(OperationContext& context, bool returns_rank);
bool has_member(OperationContext& context);

}  // namespace tandemkv

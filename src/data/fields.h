#pragma once

// The operations on fields of any type, on integers, and on prefixes.

#include "data/operation_context.h"

namespace tandemkv {

void set_field(OperationContext& context);
void delete_field(OperationContext& context);
void increment_field(OperationContext& context);
void add_to_field(OperationContext& context);

void read_field(OperationContext& context);
void read_prefix(OperationContext& context);
void read_field_range(OperationContext& context);
void count_prefix(OperationContext& context);
// Tests context.field_cell_name.
bool has_prefix(OperationContext& context);

std::optional<std::int64_t> read_size(const OperationContext& context);
// Fails the request if the field has another type.
std::optional<std::int64_t> read_integer(OperationContext& context);

}  // namespace tandemkv

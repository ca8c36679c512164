#pragma once

// X10: a record without a field has no deadline. A function that returns false has interrupted the
// slice.

#include "data/operation_context.h"

namespace tandemkv {

// Call before each operation on a record with a deadline cell. Release 0.4.0 has stored deadlines
// of empty records, which this deletes for a mutation, and hides from a read.
bool handle_stale_deadline(OperationContext& context);
// Every deletion of the operation's field must use this.
void delete_field_cell(OperationContext& context);
// Call after the last operation.
bool delete_deadlines_of_empty_records(OperationContext& context);

}  // namespace tandemkv

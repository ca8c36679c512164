#pragma once

// X4: the deletion of a whole record, by a request or by its expiry.

#include "data/operation_context.h"

namespace tandemkv {

// The request's entry deletes up to max_field_count fields over all records. Expiry removes a
// record that exceeds this, before any later request uses it.
void delete_record(OperationContext& context, std::size_t max_field_count, bool is_used_again);

// Adds the effects of one step of an expiry, which deletes up to max_cell_count cells from
// next_name on. It interrupts the workspace unless this is the last step. If it needs a load before
// it can delete a cell, it has no effects.
void run_expiry_step(Workspace& workspace, Record& record, std::size_t max_cell_count,
                     std::string& next_name);

}  // namespace tandemkv

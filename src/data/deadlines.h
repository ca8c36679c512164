#pragma once

// The operations on a record's expiry deadline. Precondition: its cell is loaded.

#include "data/operation_context.h"

namespace tandemkv {

// These two return ms, or nothing if the record has no deadline. An unassigned one (X8) counts
// from the present.
std::optional<std::int64_t> read_deadline(OperationContext& context);
std::optional<std::int64_t> read_time_to_live(OperationContext& context);

// 0 deletes the deadline.
void write_deadline(OperationContext& context, std::int64_t deadline_ms);
void write_time_to_live(OperationContext& context);

}  // namespace tandemkv

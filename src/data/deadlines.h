#pragma once

// The operations on a record's expiry deadline. Precondition: its cell is loaded.

#include <span>

#include "data/operation_context.h"
#include "wire/key_deadline.h"

namespace tandemkv {

// The value of the deadline cell, which may be an unassigned deadline (X8).
inline std::optional<std::int64_t> read_deadline_cell(const PendingVersions& versions,
                                                      const Record& record, ReadPoint point = {}) {
  const Cell* const cell = record.find_deadline();
  return cell == nullptr ? std::nullopt : parse_deadline(versions.read_cell(*cell, point));
}
// The same, but an unassigned deadline counts as none.
inline std::optional<std::int64_t> find_assigned_deadline(const PendingVersions& versions,
                                                          const Record& record,
                                                          ReadPoint point = {}) {
  const std::optional<std::int64_t> deadline = read_deadline_cell(versions, record, point);
  return find_unassigned_time_to_live(record.get_key(), deadline) ? std::nullopt : deadline;
}
// True if one of records has an assigned deadline at or before time_ms.
bool has_deadline_until(const PendingVersions& versions, std::span<Record* const> records,
                        std::int64_t time_ms);

// These two return ms, or nothing if the record has no deadline. An unassigned one (X8) counts
// from the present.
std::optional<std::int64_t> read_deadline(OperationContext& context);
std::optional<std::int64_t> read_time_to_live(OperationContext& context);

// X10: a record without a field has no deadline. A function that returns false has interrupted the
// slice.
// Call before each operation on a record with a deadline cell. Release 0.4.0 has stored deadlines
// of empty records, which this deletes for a mutation, and hides from a read.
bool handle_stale_deadline(OperationContext& context);
// Every deletion of the operation's field must use this.
void delete_field_cell(OperationContext& context);
// Call after the last operation.
bool delete_deadlines_of_empty_records(OperationContext& context);

// 0 deletes the deadline.
void write_deadline(OperationContext& context, std::int64_t deadline_ms);
void write_time_to_live(OperationContext& context);

}  // namespace tandemkv

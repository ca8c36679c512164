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

// 0 deletes the deadline.
void write_deadline(OperationContext& context, std::int64_t deadline_ms);
void write_time_to_live(OperationContext& context);

}  // namespace tandemkv

#pragma once

#include <span>
#include <string>
#include <vector>

#include "tandemkv/status.h"
#include "wire/operations.h"

namespace tandemkv {

// True for a mutation that writes the deadline cell, which every request on the record reads.
inline bool is_record_mutation(const Operation& operation) {
  return get_traits(operation.kind).footprint == OperationTraits::Footprint::WholeRecord;
}

// X10: the deletion of any field can delete the deadline, so locks treat this as a read of all
// fields.
inline bool reads_deadline(const Operation& operation) {
  return get_traits(operation.kind).footprint == OperationTraits::Footprint::Deadline;
}

// K4: its footprint also has every record whose key starts with its `field`.
inline bool covers_key_prefix(const Operation& operation) {
  return operation.kind == OperationKind::RequireKeyPrefixVersion;
}

// Counts the operations that set, read or test a time to live.
std::ptrdiff_t count_times_to_live(Operations operations);

// T11: true if operation, which is one of operations, shares its record with the additions of other
// transactions. A decision loads and computes its sums in one step, so large requests do not.
inline bool is_commuting_addition(const Operation& operation, Operations operations) {
  return is_addition(operation) && operations.size() <= max_unpaced_operation_count;
}

// True if one list writes a cell that the other reads or writes.
bool has_conflict(Operations left, Operations right);
// T11: the same among locks, where an addition conflicts with no other addition, but with every
// other mutation of its record.
bool has_lock_conflict(Operations left, Operations right);

// Returns an encoded list without values that has the same conflicts and records as operations.
std::string encode_footprint(Operations operations);

// T9: returns operations, and a read of each record that they mutate. The result also conflicts
// with the mutations of those records' other fields.
std::vector<Operation> add_record_reads(Operations operations);

// T9, T11, X10: the same, except that a commuting addition gets no read, and a read of a deadline
// gets one. A replay has no record with a deadline (X5), and its lock must not exclude a write that
// the witnesses have accepted beside it.
std::vector<Operation> make_lock_footprint(Operations operations, bool is_replay = false);

// Returns a valid encoded list that has at least the conflicts of make_lock_footprint.
std::string encode_lock_footprint(Operations operations, bool is_replay = false);

// Returns InvalidArgument if a mutation could touch a field that matches one of patterns.
Status check_strong_only_fields(Operations operations, std::span<const std::string> patterns);

}  // namespace tandemkv

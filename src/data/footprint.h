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

// K4: its footprint also has every record whose key starts with its `field`.
inline bool covers_key_prefix(const Operation& operation) {
  return operation.kind == OperationKind::RequireKeyPrefixVersion;
}

// Counts the operations that set, read or test a time to live.
std::ptrdiff_t count_times_to_live(Operations operations);

// True if one list writes a cell that the other reads or writes.
bool has_conflict(Operations left, Operations right);

// Returns an encoded list without values that has the same conflicts and records as operations.
std::string encode_footprint(Operations operations);

// T9: returns operations, and a read of each record that they mutate. The result also conflicts
// with the mutations of those records' other fields.
std::vector<Operation> add_record_reads(Operations operations);

// T9: returns a valid encoded list that has at least the conflicts of add_record_reads(operations).
std::string encode_lock_footprint(Operations operations);

// Returns InvalidArgument if a mutation could touch a field that matches one of patterns.
Status check_strong_only_fields(Operations operations, std::span<const std::string> patterns);

}  // namespace tandemkv

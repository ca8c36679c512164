#pragma once

// The record of an idempotency key (I1). Its name and value are a stored format, which depends on
// no shard count: a change would let earlier requests be applied again.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/operation.h"
#include "tandemkv/status.h"

namespace tandemkv {

// It has no brace, so a {tag} in the idempotency key selects the record's shard.
inline constexpr std::string_view idempotency_record_prefix = "idempotency:v2:";
// Holds a marker, or the request's fingerprint followed by one PartOutcome per shard.
inline constexpr std::string_view outcome_field = "outcome";
// The key's request was applied, but this record does not have its results.
inline constexpr std::string_view applied_marker = "1";
// A restore may have replaced the effects of the key's request.
inline constexpr std::string_view replaced_marker = "0";
inline constexpr std::string_view replaced_effects_message =
    "the idempotency key was used before a restore that may have replaced its effects; the request "
    "was not run again";
inline constexpr std::string_view version_1_prefix = "idempotency:v1:";
// The only field of a version 1 record, which the gateway of release 0.1 wrote: applied_marker.
inline constexpr std::string_view version_1_field = "applied";

// What one shard answered to its part of a request. The decider appends its own last two fields.
struct PartOutcome {
  std::vector<std::uint32_t> operation_indexes;  // In the whole request.
  ErrorCode outcome = ErrorCode::Ok;
  std::string_view result;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.operation_indexes, self.outcome, self.result);
  }
};

// As the `integer` of StoreOutcome: a failure has no effect.
inline constexpr std::int64_t success_only_mode = 1;
// From cluster version 5 on, that `integer` also has this times the bytes of the other shards'
// results, if `value` omits them for their size. The part then fails unless an operation of it
// does.
inline constexpr std::int64_t omitted_bytes_factor = 2;

// What the record of a key tells a request. Of several keys, the highest state counts.
enum class KeyState : std::uint8_t { Unused, OtherFailed, OtherApplied, Replaced, Repeated };

// outcome is the value of outcome_field. Returns Repeated only if it has fingerprint.
KeyState get_key_state(std::string_view outcome, std::optional<std::uint64_t> fingerprint = {});

inline bool is_idempotency_record(std::string_view key) {
  return key.starts_with(idempotency_record_prefix);
}

// Fails if an application may not write key, as for one that backups omit.
Status check_key_writable(std::string_view key);

std::string make_idempotency_record_key(std::string_view idempotency_key);

// Returns the error message for results that are too large to be stored.
std::string describe_outcome_limit(std::size_t result_bytes, std::size_t max_bytes);

// Returns the idempotency key in record_key, or nothing unless that names a version 1 record.
std::optional<std::string_view> parse_version_1_record_key(std::string_view record_key);
// Returns the operations that claim the key of a version 1 record in today's format. Several such
// records can have the same key: the first claim stays, with the latest deadline.
std::vector<Operation> make_claim_operations(std::string_view record_key, std::string_view marker,
                                             std::int64_t deadline_ms);

}  // namespace tandemkv

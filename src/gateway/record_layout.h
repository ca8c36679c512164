#pragma once

// How Redis types are stored in records, and the operations that several command families share.
//
//   hash     The record's own fields. It has no content_field.
//   string   content_field holds the bytes.
//   others   content_field holds the list, set or sorted set. marker_field holds "set", "zset", or
//            the order in which a list is stored.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/gateway_record.h"
#include "gateway/command.h"

namespace tandemkv::gateway {

inline constexpr std::string_view content_field;
inline constexpr std::string_view marker_field = "list_order";
inline constexpr std::string_view wrong_type_error =
    "WRONGTYPE Operation against a key holding the wrong kind of value";

// Each fails the command with WRONGTYPE if key exists with another type. require_hash reads one
// cell, so that commands on different fields of a record do not conflict.
void require_hash(Command& command, std::string_view key);
void require_string(Command& command, std::string_view key);

// Returns the index of a result that is_skipped if key does not exist, followed by that of
// deadline_read.
std::size_t add_existence_read(Command& command, std::string_view key,
                               OperationKind deadline_read = OperationKind::GetExpiry);

// Returns the index of the sum. non_integer_error must be static.
std::size_t add_increment(Command& command, std::string_view key, std::string_view field,
                          std::int64_t amount, std::string_view non_integer_error);

void add_deadline_removal(Command& command, std::string_view key);
// Holds if key has a deadline, even without a field.
Operation make_deadline_condition(std::string_view key);
// Removes the deadline if key has no field, since it would delete the next record with this key.
void add_stale_deadline_removal(Command& command, std::string_view key);

struct TimeFormat {
  std::int64_t unit_ms = 1;
  bool is_absolute = false;
};
inline constexpr TimeFormat relative_seconds{1000, false};
inline constexpr TimeFormat relative_milliseconds{1, false};
inline constexpr TimeFormat absolute_seconds{1000, true};
inline constexpr TimeFormat absolute_milliseconds{1, true};

// A Unix time or a time to live. Only the shard's leader compares it with the present.
struct Deadline {
  std::int64_t time_ms = 0;
  bool is_absolute = false;
};

Deadline parse_deadline(Command& command, std::string_view text, TimeFormat format,
                        bool requires_positive);
// Deletes key if deadline has passed.
void add_deadline(Command& command, std::string_view key, Deadline deadline);

}  // namespace tandemkv::gateway

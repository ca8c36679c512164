#pragma once

// The encoding of scores, sequence numbers and ranges in operations, results and cells.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/range.h"
#include "tandemkv/request.h"

namespace tandemkv {

inline constexpr std::size_t sortable_number_bytes = 8;
// With a cursor of this byte and a member, GetRange reads a sorted set in the order of its members,
// from that one on. Of the range, only the limit applies.
inline constexpr char member_cursor_tag = 'm';
// Of set_next_sequence_number. No number of pushes then overflows.
inline constexpr std::int64_t max_assigned_sequence_number = std::int64_t{1} << 62;

// Of one PushElements. A request then adds no more items than it may remove.
inline constexpr std::size_t max_pushed_element_count =
    max_removed_item_count / max_operation_count;

// The encodings have sortable_number_bytes, and sort like the numbers. A score of -0 becomes 0.
std::string encode_score(double score);
std::string encode_sequence_number(std::int64_t sequence_number);
// Precondition: bytes starts with an encoding.
double decode_score(std::string_view bytes);
std::int64_t decode_sequence_number(std::string_view bytes);

std::string encode_range(const Range& range);
std::optional<Range> decode_range(std::string_view bytes);

// The value of PushElements. The result is empty if bytes is invalid.
std::string encode_elements(std::span<const std::string_view> elements);
std::vector<std::string_view> decode_elements(std::string_view bytes);

// Returns the reason why an operation with the flag Collection is invalid, or an empty string.
std::string find_collection_violation(const Operation& operation);

}  // namespace tandemkv

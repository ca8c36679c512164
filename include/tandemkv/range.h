#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace tandemkv {

// The values of these enumerations are part of the wire format and of the C API.
enum class FieldType : std::uint8_t { Absent = 0, Bytes = 1, List = 2, Set = 3, SortedSet = 4 };
enum class Direction : std::uint8_t { Ascending = 0, Descending = 1 };

// For Request::set_score. They combine as the options NX, XX, GT, LT and INCR of Redis's ZADD.
struct ScoreFlags {
  static constexpr unsigned if_absent = 1;
  static constexpr unsigned if_present = 2;
  static constexpr unsigned if_greater = 4;  // This and the next do not prevent an addition.
  static constexpr unsigned if_less = 8;
  static constexpr unsigned increment = 16;
};

// Selects consecutive items of a list, set or sorted set, or fields of a record. The bounds apply
// first. Then, in the direction, the cursor, the offset and the limit do. The default selects all.
struct Range {
  enum class Unit : std::uint8_t { Index = 0, Score = 1, Name = 2, SequenceNumber = 3 };
  struct Bound {
    std::int64_t integer = 0;  // An index or a sequence number.
    double score = 0;
    std::string name;
    bool is_exclusive = false;
  };
  static constexpr std::int64_t no_limit = std::numeric_limits<std::int64_t>::max();

  // The bounds of these four are inclusive. An index, or rank, counts from 0 in the direction of
  // the range, and a negative one from the other end: -1 is the last.
  static Range select_indexes(std::int64_t first_index, std::int64_t last_index) {
    return {Unit::Index, Bound{first_index, 0, {}}, Bound{last_index, 0, {}}};
  }
  static Range select_scores(double minimum, double maximum) {
    return {Unit::Score, Bound{0, minimum, {}}, Bound{0, maximum, {}}};
  }
  // Of fields or members. In a sorted set it selects among the members with the lowest score.
  static Range select_names(std::string_view minimum,
                            std::optional<std::string_view> maximum = std::nullopt) {
    return {Unit::Name, Bound{0, 0, std::string(minimum)},
            maximum ? std::optional(Bound{0, 0, std::string(*maximum)}) : std::nullopt};
  }
  static Range select_sequence_numbers(std::int64_t minimum, std::int64_t maximum = no_limit) {
    return {Unit::SequenceNumber, Bound{minimum, 0, {}}, Bound{maximum, 0, {}}};
  }
  // The first item_count items in direction.
  static Range select_first(std::int64_t item_count, Direction direction = Direction::Ascending) {
    return Range().set_limit(item_count).set_direction(direction);
  }

  Range& set_direction(Direction new_direction) {
    direction = new_direction;
    return *this;
  }
  Range& set_limit(std::int64_t item_count) {
    limit = item_count;
    return *this;
  }
  Range& set_cursor(std::string_view new_cursor) {
    cursor = new_cursor;
    return *this;
  }

  Unit unit = Unit::Index;
  std::optional<Bound> minimum{};
  std::optional<Bound> maximum{};
  Direction direction = Direction::Ascending;
  // OperationResult::value of the previous page, after whose last item this one starts, or empty.
  std::string cursor{};
  std::int64_t offset = 0;
  std::int64_t limit = no_limit;
  // A removal deletes a set that it empties. It keeps an empty list, whose sequence numbers then
  // continue, unless this is set.
  bool deletes_empty_list = false;
};

}  // namespace tandemkv

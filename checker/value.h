#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string_view>

namespace tandemkv::checker {

inline constexpr std::int64_t min_integer = std::numeric_limits<std::int64_t>::min();
inline constexpr std::int64_t max_integer = std::numeric_limits<std::int64_t>::max();

// What the history tells about the content of a field.
struct Value {
  enum class Kind : std::uint8_t {
    Absent,
    Bytes,           // `text`, which is not an integer.
    Integer,         // `number`.
    List,            // The last element is `text`. The length is `number`, or unknown if that is 0.
    UnknownInteger,  // The previous value plus `number`.
    Unknown,
  };

  Kind kind = Kind::Absent;
  std::string_view text;
  std::int64_t number = 0;

  static Value parse_bytes(std::string_view bytes);
  [[nodiscard]] bool is_known() const { return kind < Kind::UnknownInteger; }
  // Equal for values that one exact predicate accepts. Requires is_known().
  [[nodiscard]] std::uint64_t compute_token() const;
};

// What a result or a condition implies about a Value.
struct Predicate {
  enum class Kind : std::uint8_t {
    Equal,         // To `value`. The length of a list is also in [minimum, maximum].
    IntegerRange,  // An integer in [minimum, maximum]; absent counts as 0.
    Size,          // The byte or element count is `minimum`.
    NotList,
  };

  Kind kind = Kind::Equal;
  bool is_negated = false;
  Value value;
  std::int64_t minimum = min_integer;
  std::int64_t maximum = max_integer;

  // Returns false only if candidate certainly does not satisfy this predicate.
  [[nodiscard]] bool may_accept(const Value& candidate) const;
  // Returns the only accepted value, if there is one. Integer 0 may stand for Absent too.
  [[nodiscard]] std::optional<Value> get_exact_value() const;
};

// These wrap around, so that no history can cause undefined behavior.
inline std::int64_t add_integers(std::int64_t left, std::int64_t right) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(left) +
                                   static_cast<std::uint64_t>(right));
}
inline std::int64_t subtract_integers(std::int64_t left, std::int64_t right) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(left) -
                                   static_cast<std::uint64_t>(right));
}

}  // namespace tandemkv::checker

#include "checker/value.h"

#include <fmt/format.h>

#include "checker/history.h"
#include "common/keys.h"

namespace tandemkv::checker {
namespace {

// Returns nothing if the history does not determine the answer.
std::optional<bool> evaluate_predicate(const Predicate& predicate, const Value& value) {
  using enum Value::Kind;
  if (value.kind == Unknown) {
    return std::nullopt;
  }
  const auto is_in_range = [&] {
    return predicate.minimum <= value.number && value.number <= predicate.maximum;
  };
  switch (predicate.kind) {
    case Predicate::Kind::Equal:
      if (value.kind == UnknownInteger && predicate.value.kind == Integer) {
        return std::nullopt;
      }
      if (value.kind != predicate.value.kind || value.text != predicate.value.text) {
        return false;
      }
      return value.kind == List ? value.number == 0 || is_in_range()
                                : value.number == predicate.value.number;
    case Predicate::Kind::IntegerRange:
      if (value.kind == UnknownInteger) {
        return std::nullopt;
      }
      return (value.kind == Integer || value.kind == Absent) && is_in_range();
    case Predicate::Kind::Size:
      if (value.kind == UnknownInteger || (value.kind == List && value.number == 0)) {
        return std::nullopt;
      }
      if (value.kind == Integer) {
        return predicate.minimum == static_cast<int>(fmt::format_int(value.number).size());
      }
      return value.kind != Absent &&
             predicate.minimum ==
                 (value.kind == List ? value.number : get_original_size(value.text));
    case Predicate::Kind::NotList:
      return value.kind != List;
  }
  return std::nullopt;
}

}  // namespace

Value Value::parse_bytes(std::string_view bytes) {
  if (const std::optional<std::int64_t> integer = parse_integer(bytes)) {
    return {.kind = Kind::Integer, .number = *integer};
  }
  return {.kind = Kind::Bytes, .text = bytes};
}

std::uint64_t Value::compute_token() const {
  return kind == Kind::Bytes || kind == Kind::List ? hash_bytes(text)
                                                   : static_cast<std::uint64_t>(number);
}

bool Predicate::may_accept(const Value& candidate) const {
  const std::optional<bool> result = evaluate_predicate(*this, candidate);
  return !result || *result != is_negated;
}

std::optional<Value> Predicate::get_exact_value() const {
  if (!is_negated && kind == Kind::Equal) {
    return value;
  }
  if (!is_negated && kind == Kind::IntegerRange && minimum == maximum) {
    return Value{.kind = Value::Kind::Integer, .number = minimum};
  }
  return std::nullopt;
}

}  // namespace tandemkv::checker

#include "wire/collection_arguments.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;

enum class BoundKind : std::uint8_t { Absent, Inclusive, Exclusive };

struct EncodedBound {
  BoundKind kind = BoundKind::Absent;
  std::string bytes;  // A name, or a sortable number.

  static void visit_fields(auto& self, auto& visit) { visit(self.kind, self.bytes); }
};

std::string encode_big_endian(std::uint64_t bits) {
  const auto bytes = std::bit_cast<std::array<char, sizeof bits>>(__builtin_bswap64(bits));
  return {bytes.data(), bytes.size()};
}

std::uint64_t decode_big_endian(std::string_view bytes) {
  std::uint64_t bits = 0;
  CHECK_INVARIANT(bytes.size() >= sizeof bits, "a number has {} bytes", bytes.size());
  std::memcpy(&bits, bytes.data(), sizeof bits);
  return __builtin_bswap64(bits);
}

EncodedBound encode_bound(Range::Unit unit, const std::optional<Range::Bound>& bound) {
  if (!bound) {
    return {};
  }
  const BoundKind kind = bound->is_exclusive ? BoundKind::Exclusive : BoundKind::Inclusive;
  if (unit == Range::Unit::Name) {
    return {kind, bound->name};
  }
  return {kind, unit == Range::Unit::Score ? encode_score(bound->score)
                                           : encode_sequence_number(bound->integer)};
}

bool decode_bound(Range::Unit unit, EncodedBound encoded, std::optional<Range::Bound>& bound) {
  if (encoded.kind == BoundKind::Absent) {
    return true;
  }
  bound = Range::Bound{.is_exclusive = encoded.kind == BoundKind::Exclusive};
  if (unit == Range::Unit::Name) {
    bound->name = std::move(encoded.bytes);
  } else if (encoded.bytes.size() != sortable_number_bytes) {
    return false;
  } else if (unit == Range::Unit::Score) {
    bound->score = decode_score(encoded.bytes);
  } else {
    bound->integer = decode_sequence_number(encoded.bytes);
  }
  return encoded.kind <= BoundKind::Exclusive;
}

std::string find_range_violation(const Operation& operation) {
  const std::optional<Range> range = decode_range(operation.value);
  if (!range) {
    return "the range is malformed";
  }
  if (range->offset < 0 || range->limit < 0) {
    return fmt::format("offset={} or limit={} is negative", range->offset, range->limit);
  }
  if ((range->minimum && std::isnan(range->minimum->score)) ||
      (range->maximum && std::isnan(range->maximum->score))) {
    return "a bound of the range is not a number";
  }
  if (operation.kind == OperationKind::GetFieldRange && range->unit != Range::Unit::Name &&
      (range->minimum || range->maximum)) {
    return "the bounds of a field range must be names";
  }
  return {};
}

std::string find_member_violation(std::string_view member) {
  return member.size() > max_member_bytes
             ? fmt::format("member has {} bytes; the limit is {}", member.size(), max_member_bytes)
             : "";
}

std::string find_integer_violation(std::string_view name, std::int64_t value, std::int64_t minimum,
                                   std::int64_t maximum) {
  return value < minimum || value > maximum
             ? fmt::format("{}={}; expected {} to {}", name, value, minimum, maximum)
             : "";
}

std::string find_score_violation(const Operation& operation) {
  if (operation.value.size() < sortable_number_bytes || std::isnan(decode_score(operation.value))) {
    return "the score is not a number";
  }
  const auto flags = static_cast<std::uint64_t>(operation.integer);
  const auto has_several = [&](unsigned mask) { return std::popcount(flags & mask) > 1; };
  if (flags / 2 >= ScoreFlags::increment ||
      has_several(ScoreFlags::if_absent | ScoreFlags::if_present) ||
      has_several(ScoreFlags::if_absent | ScoreFlags::if_greater | ScoreFlags::if_less)) {
    return fmt::format("flags={} has an unknown flag, or conditions that exclude each other",
                       flags);
  }
  return find_member_violation(operation.value.substr(sortable_number_bytes));
}

}  // namespace

std::string encode_score(double score) {
  const auto bits = std::bit_cast<std::uint64_t>(score == 0 ? 0.0 : score);
  return encode_big_endian((bits & sign_bit) != 0 ? ~bits : bits | sign_bit);
}

double decode_score(std::string_view bytes) {
  const std::uint64_t bits = decode_big_endian(bytes);
  return std::bit_cast<double>((bits & sign_bit) != 0 ? bits ^ sign_bit : ~bits);
}

std::string encode_sequence_number(std::int64_t sequence_number) {
  return encode_big_endian(static_cast<std::uint64_t>(sequence_number) ^ sign_bit);
}

std::int64_t decode_sequence_number(std::string_view bytes) {
  return static_cast<std::int64_t>(decode_big_endian(bytes) ^ sign_bit);
}

std::string encode_range(const Range& range) {
  return encode_to_string(range.unit, encode_bound(range.unit, range.minimum),
                          encode_bound(range.unit, range.maximum), range.direction, range.cursor,
                          range.offset, range.limit, range.deletes_empty_list);
}

std::optional<Range> decode_range(std::string_view bytes) {
  Range range;
  EncodedBound minimum;
  EncodedBound maximum;
  if (decode_fields(bytes, range.unit, minimum, maximum, range.direction, range.cursor,
                    range.offset, range.limit, range.deletes_empty_list) &&
      range.unit <= Range::Unit::SequenceNumber && range.direction <= Direction::Descending &&
      decode_bound(range.unit, std::move(minimum), range.minimum) &&
      decode_bound(range.unit, std::move(maximum), range.maximum)) {
    return range;
  }
  return std::nullopt;
}

std::string encode_elements(std::span<const std::string_view> elements) {
  ByteBuffer bytes;
  for (const std::string_view element : elements) {
    encode_fields(bytes, element);
  }
  return std::string(bytes.get_view());
}

std::vector<std::string_view> decode_elements(std::string_view bytes) {
  std::vector<std::string_view> elements;
  for (Decoder decoder(bytes); !decoder.is_at_end();) {
    decoder(elements.emplace_back());
    if (!decoder.is_ok() || elements.size() > max_pushed_element_count) {
      return {};
    }
  }
  return elements;
}

std::string find_collection_violation(const Operation& operation) {
  using enum OperationKind;
  const std::int64_t integer = operation.integer;
  const auto is_one_of = [&](auto... kinds) { return ((operation.kind == kinds) || ...); };
  if (is_one_of(RequireType)) {
    return find_integer_violation("type", integer, 0, static_cast<int>(FieldType::SortedSet));
  }
  if (is_one_of(GetRank) && integer != 0 && integer != 1) {
    return find_integer_violation("direction", integer, 0, 1);
  }
  if (is_one_of(GetRank, RequireMember, RequireNoMember, AddMember, RemoveMember, GetMember)) {
    return find_member_violation(operation.value);
  }
  if (is_one_of(SetScore)) {
    return find_score_violation(operation);
  }
  if (is_one_of(PushFront, PushBack) && integer < 0) {
    return fmt::format("capacity={} is negative", integer);
  }
  if (is_one_of(PushElements)) {
    // The name of each element's cell repeats the field, and is a part of the entry.
    return operation.field.empty() && !decode_elements(operation.value).empty()
               ? find_integer_violation("is_front", integer, 0, 1)
               : fmt::format("PushElements needs the empty field, and 1 to {} elements",
                             max_pushed_element_count);
  }
  if (is_one_of(SetNextSequenceNumber)) {
    return find_integer_violation("sequence_number", integer, -max_assigned_sequence_number,
                                  max_assigned_sequence_number);
  }
  return is_one_of(RemoveRange, PopRange, KeepRange, GetRange, CountRange, GetFieldRange)
             ? find_range_violation(operation)
             : "";
}

}  // namespace tandemkv

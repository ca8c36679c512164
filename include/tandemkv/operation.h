#pragma once

#include <cstdint>
#include <string_view>

namespace tandemkv {

// The values are part of the wire format and of the C API. An integer is stored as its canonical
// decimal text, and an absent field counts as 0 in integer conditions and increments.
enum class OperationKind : std::uint8_t {
  // Conditions.
  RequireExists = 1,
  RequireAbsent = 2,
  RequireEqual = 3,     // The field holds the bytes `value`.
  RequireAtLeast = 4,   // The field is at least `integer`.
  RequireAtMost = 5,    // The field is at most `integer`.
  RequirePrefix = 6,    // Some field starts with `field`; with an empty `field`, the record exists.
  RequireNoPrefix = 7,  // The negation of RequirePrefix.
  RequireExpiryAtLeast = 8,  // Compares the deadline with `integer`. None counts as INT64_MAX.
  RequireExpiryAtMost = 9,
  RequireSizeAtMost = 10,         // GetSize is at most `integer`. An absent field has size 0.
  RequireTimeToLiveAtLeast = 13,  // As RequireExpiryAtLeast, for the result of GetTimeToLive.
  RequireTimeToLiveAtMost = 14,
  // Internal. As RequireAbsent, but fails with Duplicate and the field's value.
  RequireUnclaimed = 15,
  // Mutations.
  Set = 16,
  DeleteField = 17,
  Increment = 18,     // Adds `integer` and returns the sum.
  Append = 19,        // Appends `value`, keeps the last `integer` elements, returns the length.
  DeleteRecord = 20,  // Deletes every field and the expiry deadline.
  ExpireAt = 21,      // `integer` is Unix time in ms, or 0 for never. Ignored without a record.
  ExpireAfter = 22,   // `integer` is a time to live in ms, which counts from the execution.
  TrimList = 23,      // Keeps the last `integer` elements, at least 1. Ignored without the field.
  // Internal. Sets the field to `value` followed by the outcome and the result of the later
  // operations. If one of those fails, this and the earlier mutations still take effect.
  StoreOutcome = 24,
  // Reads.
  Get = 32,            // Returns the bytes of a field, or all elements of a list.
  GetPrefix = 33,      // Returns the fields that start with `field`, in byte order.
  GetListTail = 34,    // Returns the last `integer` elements, oldest first.
  GetSize = 35,        // Returns the byte count of a field, or the element count of a list.
  CountPrefix = 36,    // Returns the number of fields that start with `field`.
  GetExpiry = 37,      // Returns the deadline in Unix ms, if the record has one.
  GetTimeToLive = 38,  // Returns the ms until the deadline, if the record has one.
};

struct OperationTraits {
  enum class Role : std::uint8_t { Unknown, Condition, Mutation, Read };
  // What a mutation writes, or another operation reads. Conflicts follow from it.
  enum class Footprint : std::uint8_t { Field, Prefix, Deadline, WholeRecord };
  // What Operation::integer holds, which determines its valid range.
  enum class Integer : std::uint8_t { AnyValue, Capacity, ElementCount, ExpiryTime };
  enum Flag : std::uint8_t {
    UsesTime = 1,  // It sets, reads or tests a time to live.
    Internal = 2,  // Only the client library sends it, for idempotency keys.
    Blind = 4,     // It replaces its field, and its result does not depend on the old value.
    AddsData = 8,  // A full disk refuses it.
  };

  constexpr OperationTraits(Role role, Footprint footprint, Integer integer = Integer::AnyValue,
                            std::uint8_t flags = 0)
      : role(role), footprint(footprint), integer(integer), flags(flags) {}

  [[nodiscard]] constexpr bool has_flag(Flag flag) const { return (flags & flag) != 0; }

  Role role;
  Footprint footprint;
  Integer integer;
  std::uint8_t flags;
};

// The table of operations. A kind that it lacks fails to compile.
#pragma GCC diagnostic push
#pragma GCC diagnostic error "-Wswitch"
constexpr OperationTraits get_traits(OperationKind kind) {
  using enum OperationKind;
  using enum OperationTraits::Role;
  using enum OperationTraits::Footprint;
  using enum OperationTraits::Integer;
  switch (kind) {
    case RequireExists:
    case RequireAbsent:
    case RequireEqual:
    case RequireAtLeast:
    case RequireAtMost:
    case RequireSizeAtMost:
      return {Condition, Field};
    case RequirePrefix:
    case RequireNoPrefix:
      return {Condition, Prefix};
    case RequireExpiryAtLeast:
    case RequireExpiryAtMost:
      return {Condition, Deadline};
    case RequireTimeToLiveAtLeast:
    case RequireTimeToLiveAtMost:
      return {Condition, Deadline, AnyValue, OperationTraits::UsesTime};
    case RequireUnclaimed:
      return {Condition, Field, AnyValue, OperationTraits::Internal};
    case Set:
      return {Mutation, Field, AnyValue, OperationTraits::Blind | OperationTraits::AddsData};
    case DeleteField:
      return {Mutation, Field, AnyValue, OperationTraits::Blind};
    case Increment:
      return {Mutation, Field, AnyValue, OperationTraits::AddsData};
    case Append:
      return {Mutation, Field, Capacity, OperationTraits::AddsData};
    case TrimList:
      return {Mutation, Field, Capacity};
    case DeleteRecord:
      return {Mutation, WholeRecord};
    case ExpireAt:
      return {Mutation, WholeRecord, ExpiryTime};
    case ExpireAfter:
      return {Mutation, WholeRecord, ExpiryTime, OperationTraits::UsesTime};
    case StoreOutcome:
      return {Mutation, Field, AnyValue, OperationTraits::Internal | OperationTraits::Blind};
    case Get:
    case GetSize:
      return {Read, Field};
    case GetListTail:
      return {Read, Field, ElementCount};
    case GetPrefix:
    case CountPrefix:
      return {Read, Prefix};
    case GetExpiry:
      return {Read, Deadline};
    case GetTimeToLive:
      return {Read, Deadline, AnyValue, OperationTraits::UsesTime};
  }
  return {Unknown, WholeRecord};  // A byte from the wire or the C API that names no kind.
}
#pragma GCC diagnostic pop

// One step of a request. The views do not own their bytes.
struct Operation {
  OperationKind kind = OperationKind::Get;
  std::string_view key;
  std::string_view field;
  std::string_view value;
  std::int64_t integer = 0;
  // Conditions only. If not 0, a false condition skips this many following operations instead of
  // failing the request. The skipped operations must be on the condition's shard.
  std::uint32_t skip_count = 0;

  [[nodiscard]] bool is_condition() const {
    return get_traits(kind).role == OperationTraits::Role::Condition;
  }
  [[nodiscard]] bool is_mutation() const {
    return get_traits(kind).role == OperationTraits::Role::Mutation;
  }
};

}  // namespace tandemkv

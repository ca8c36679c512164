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
  // operations. If one of those fails, this and the earlier mutations still take effect, unless
  // `integer` is 1.
  StoreOutcome = 24,
  AddToField = 25,  // As Increment without the result, so that transactions commute.
  // Reads.
  Get = 32,            // Returns the bytes of a field, or all elements of a list.
  GetPrefix = 33,      // Returns the fields that start with `field`, in byte order.
  GetListTail = 34,    // Returns the last `integer` elements, oldest first.
  GetSize = 35,        // Returns the byte count of a field, or the element count of a list.
  CountPrefix = 36,    // Returns the number of fields that start with `field`.
  GetExpiry = 37,      // Returns the deadline in Unix ms, if the record has one.
  GetTimeToLive = 38,  // Returns the ms until the deadline, if the record has one.
  // Collections and ranges: see the functions of Request, which also encode `value` where it holds
  // a Range or a score.
  RequireType = 64,    // The field is absent or has the FieldType `integer`.
  RequireMember = 65,  // In this and the other operations on a member, that is `value`.
  RequireNoMember = 66,
  AddMember = 72,
  SetScore = 73,  // `value` is a score and a member, and `integer` has ScoreFlags.
  RemoveMember = 74,
  PushFront = 75,  // `value` is the element, and `integer` the capacity or 0.
  PushBack = 76,
  SetElement = 77,             // `integer` is the index.
  RemoveElements = 78,         // `integer` is the signed count.
  SetNextSequenceNumber = 79,  // To `integer`.
  RemoveRange = 80,            // In this and the other operations on a Range, that is `value`.
  PopRange = 81,
  KeepRange = 82,
  GetType = 96,
  GetMember = 97,
  GetRank = 98,  // `integer` is a Direction.
  GetRange = 99,
  CountRange = 100,
  GetFieldRange = 101,  // `field` is a prefix.
  // The only operation of its request. Returns up to `integer` keys that start with `field`, from
  // the cursor `value` on. `key` is unused.
  ScanKeys = 119,
  // Internal, for the gateway's optimistic transactions.
  GetVersion = 120,      // Returns opaque bytes that change with every write to the record.
  RequireVersion = 121,  // GetVersion returns `value`.
  Preview = 122,         // As the first operation, makes a read of the request: it has no effect.
  // Internal, for operators' commands. As GetVersion and RequireVersion, for all present and future
  // records on the shard of `key` whose keys start with `field`.
  GetKeyPrefixVersion = 123,
  RequireKeyPrefixVersion = 124,
  // Internal, for the gateway. As one PushFront if `integer` is 1, or else one PushBack, for each
  // element in `value`.
  PushElements = 125,
};

struct OperationTraits {
  enum class Role : std::uint8_t { Unknown, Condition, Mutation, Read };
  // What a mutation writes, or another operation reads. Conflicts follow from it.
  enum class Footprint : std::uint8_t { Field, Prefix, Deadline, WholeRecord };
  // What Operation::integer holds, which determines its valid range.
  enum class Integer : std::uint8_t { AnyValue, Capacity, ElementCount, ExpiryTime };
  enum Flag : std::uint8_t {
    UsesTime = 1,      // It sets, reads or tests a time to live.
    Internal = 2,      // Only the client library or the gateway sends it.
    Blind = 4,         // It replaces its field, and its result does not depend on the old value.
    AddsData = 8,      // A full disk refuses it.
    Collection = 128,  // It needs feature level 2, and wire/collection_arguments.h validates it.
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
[[gnu::always_inline]] constexpr OperationTraits get_traits(OperationKind kind) {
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
    case GetVersion:
      return {Read, Prefix, AnyValue, OperationTraits::Internal};
    case RequireVersion:
      return {Condition, Prefix, AnyValue, OperationTraits::Internal};
    case RequireKeyPrefixVersion:
      return {Condition, Deadline, AnyValue, OperationTraits::Internal};
    case GetKeyPrefixVersion:
    case Preview:
      return {Read, Deadline, AnyValue, OperationTraits::Internal};
    case Set:
      return {Mutation, Field, AnyValue, OperationTraits::Blind | OperationTraits::AddsData};
    case DeleteField:
      return {Mutation, Field, AnyValue, OperationTraits::Blind};
    case Increment:
    case AddToField:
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
    case ScanKeys:
      return {Read, Prefix};
    case GetExpiry:
      return {Read, Deadline};
    case GetTimeToLive:
      return {Read, Deadline, AnyValue, OperationTraits::UsesTime};
    case RequireType:
    case RequireMember:
    case RequireNoMember:
      return {Condition, Field, AnyValue, OperationTraits::Collection};
    case AddMember:
    case SetScore:
    case PushFront:
    case PushBack:
    case SetElement:
    case SetNextSequenceNumber:
      return {Mutation, Field, AnyValue, OperationTraits::Collection | OperationTraits::AddsData};
    case PushElements:
      return {Mutation, Field, AnyValue,
              OperationTraits::Collection | OperationTraits::AddsData | OperationTraits::Internal};
    case RemoveMember:
    case RemoveElements:
    case RemoveRange:
    case PopRange:
    case KeepRange:
      return {Mutation, Field, AnyValue, OperationTraits::Collection};
    case GetType:
    case GetMember:
    case GetRank:
    case GetRange:
    case CountRange:
      return {Read, Field, AnyValue, OperationTraits::Collection};
    case GetFieldRange:
      return {Read, Prefix, AnyValue, OperationTraits::Collection};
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

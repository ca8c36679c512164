#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tandemkv {

inline constexpr std::size_t max_key_bytes = 1024;
inline constexpr std::size_t max_field_bytes = 1024;
inline constexpr std::size_t max_value_bytes = std::size_t{8} << 20;
inline constexpr std::size_t max_request_bytes = std::size_t{16} << 20;
inline constexpr std::size_t max_reply_bytes = std::size_t{32} << 20;
inline constexpr std::size_t max_operation_count = 4096;
inline constexpr std::int64_t max_list_capacity = 65536;
// Per request and shard: the fields that prefix operations visit, and the fields and list elements
// of the records that it deletes and then uses again.
inline constexpr std::size_t max_scanned_field_count = std::size_t{1} << 20;
inline constexpr std::size_t max_deleted_cell_count = std::size_t{1} << 17;
inline constexpr std::size_t max_idempotency_key_bytes = 256;
// Of all results of a request that has an idempotency key.
inline constexpr std::size_t max_stored_outcome_bytes = std::size_t{4} << 20;
inline constexpr std::chrono::milliseconds default_idempotency_time_to_live =
    std::chrono::hours(24);
inline constexpr std::chrono::milliseconds max_request_timeout = std::chrono::hours(24);

enum class Consistency : std::uint8_t { Causal = 0, Strong = 1 };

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
  // Mutations.
  Set = 16,
  DeleteField = 17,
  Increment = 18,     // Adds `integer` and returns the sum.
  Append = 19,        // Appends `value`, keeps the last `integer` elements, returns the length.
  DeleteRecord = 20,  // Deletes every field and the expiry deadline.
  ExpireAt = 21,      // `integer` is Unix time in ms, or 0 for never. Ignored without a record.
  ExpireAfter = 22,   // `integer` is a time to live in ms, which counts from the execution.
  TrimList = 23,      // Keeps the last `integer` elements, at least 1. Ignored without the field.
  // Reads.
  Get = 32,            // Returns the bytes of a field, or all elements of a list.
  GetPrefix = 33,      // Returns the fields that start with `field`, in byte order.
  GetListTail = 34,    // Returns the last `integer` elements, oldest first.
  GetSize = 35,        // Returns the byte count of a field, or the element count of a list.
  CountPrefix = 36,    // Returns the number of fields that start with `field`.
  GetExpiry = 37,      // Returns the deadline in Unix ms, if the record has one.
  GetTimeToLive = 38,  // Returns the ms until the deadline, if the record has one.
};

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

  [[nodiscard]] bool is_condition() const { return kind < OperationKind::Set; }
  [[nodiscard]] bool is_mutation() const { return !is_condition() && kind < OperationKind::Get; }
};

// See Request::set_idempotency_key.
struct IdempotencyKey {
  std::string key;
  std::chrono::milliseconds time_to_live = default_idempotency_time_to_live;
  // The gateway of release 0.1 stored key per first key of a command. Empty: that of the request.
  std::string first_key;
};

// A list of operations that run in order and take effect all together or not at all. Each sees the
// effects of those before it. A strong request may span shards, which makes it a transaction. A
// causal request may span shards only if it has no mutation; its reads then have no mutual order.
// Builder functions copy their arguments. Limits are checked when the request is submitted.
class Request {
 public:
  explicit Request(Consistency consistency = Consistency::Strong) : consistency_(consistency) {}

  Request& add_operation(const Operation& operation);

  Request& require_exists(std::string_view key, std::string_view field);
  Request& require_absent(std::string_view key, std::string_view field);
  Request& require_equal(std::string_view key, std::string_view field, std::string_view value);
  Request& require_at_least(std::string_view key, std::string_view field, std::int64_t minimum);
  Request& require_at_most(std::string_view key, std::string_view field, std::int64_t maximum);
  Request& require_record(std::string_view key);
  Request& require_no_record(std::string_view key);

  Request& set_field(std::string_view key, std::string_view field, std::string_view value);
  Request& set_integer(std::string_view key, std::string_view field, std::int64_t value);
  Request& delete_field(std::string_view key, std::string_view field);
  Request& increment_field(std::string_view key, std::string_view field, std::int64_t amount);
  Request& append_element(std::string_view key, std::string_view field, std::string_view element,
                          std::int64_t capacity);
  Request& delete_record(std::string_view key);
  Request& set_expiry(std::string_view key, std::chrono::milliseconds time_to_live);
  Request& clear_expiry(std::string_view key);

  Request& get_field(std::string_view key, std::string_view field);
  Request& get_prefix(std::string_view key, std::string_view field_prefix);
  Request& get_record(std::string_view key);
  Request& get_list_tail(std::string_view key, std::string_view field, std::int64_t element_count);
  Request& get_size(std::string_view key, std::string_view field);
  Request& count_prefix(std::string_view key, std::string_view field_prefix);
  Request& get_expiry(std::string_view key);
  Request& get_time_to_live(std::string_view key);

  // Overrides ClientOptions::default_timeout. The timeout includes every wait in the client.
  Request& set_timeout(std::chrono::milliseconds timeout);
  // Makes the shard of key the decider of a transaction, which keeps locks off that shard.
  // The default is the shard of the first operation.
  Request& set_decider(std::string_view key);
  // If false, a transaction that meets a lock fails with Conflict at once instead of retrying.
  Request& set_conflict_retry(bool is_enabled);
  // Makes the store keep the outcome of this strong request under key for time_to_live: its
  // results, or its false condition. A request from any process with that key and the same
  // operations gets this outcome, with Reply::is_repeat. One with other operations gets an error.
  // Neither has an effect. The shard of key is the decider, so a {tag} in key can avoid a
  // transaction.
  Request& set_idempotency_key(std::string_view key, std::chrono::milliseconds time_to_live =
                                                         default_idempotency_time_to_live);
  // Adds to the keys. The request is applied only if all are unused. The first keeps the outcome.
  Request& add_idempotency_key(IdempotencyKey key);
  // For tools that restore a backup: permits mutations of the records of idempotency keys.
  Request& permit_reserved_keys();

  [[nodiscard]] Consistency get_consistency() const { return consistency_; }
  [[nodiscard]] std::optional<std::chrono::milliseconds> get_timeout() const { return timeout_; }
  [[nodiscard]] bool get_conflict_retry() const { return is_conflict_retry_enabled_; }
  [[nodiscard]] const std::string& get_decider() const { return decider_key_; }
  [[nodiscard]] const std::vector<IdempotencyKey>& get_idempotency_keys() const {
    return idempotency_keys_;
  }
  [[nodiscard]] bool permits_reserved_keys() const { return permits_reserved_keys_; }
  [[nodiscard]] const std::string& get_encoded_operations() const { return encoded_operations_; }
  // The views are valid until this request is changed, moved or destroyed.
  [[nodiscard]] std::vector<Operation> get_operations() const;

 private:
  Consistency consistency_;
  bool is_conflict_retry_enabled_ = true;
  bool permits_reserved_keys_ = false;
  std::optional<std::chrono::milliseconds> timeout_;
  std::vector<IdempotencyKey> idempotency_keys_;
  std::string decider_key_;
  std::string encoded_operations_;
};

}  // namespace tandemkv

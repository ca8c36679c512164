#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/operation.h"
#include "tandemkv/range.h"

namespace tandemkv {

inline constexpr std::size_t max_key_bytes = 1024;
inline constexpr std::size_t max_field_bytes = 1024;
inline constexpr std::size_t max_value_bytes = std::size_t{8} << 20;
inline constexpr std::size_t max_request_bytes = std::size_t{16} << 20;
inline constexpr std::size_t max_reply_bytes = std::size_t{32} << 20;
inline constexpr std::size_t max_operation_count = 4096;
inline constexpr std::int64_t max_list_capacity = 65536;  // Of append_element.
inline constexpr std::size_t max_member_bytes = 4096;
// Per request and shard: the items that it removes from collections, other than by delete_record.
inline constexpr std::size_t max_removed_item_count = 65536;
// Per request and shard: the fields that prefix operations visit, and the fields and list elements
// of the records that it deletes and then uses again.
inline constexpr std::size_t max_scanned_field_count = std::size_t{1} << 20;
inline constexpr std::size_t max_deleted_cell_count = std::size_t{1} << 17;
inline constexpr std::int64_t max_scan_key_count = 1000;  // Per reply.
inline constexpr std::size_t max_idempotency_key_bytes = 256;
// Of all results of a request that has an idempotency key.
inline constexpr std::size_t max_stored_outcome_bytes = std::size_t{4} << 20;
inline constexpr std::chrono::milliseconds default_idempotency_time_to_live =
    std::chrono::hours(24);
inline constexpr std::chrono::milliseconds max_request_timeout = std::chrono::hours(24);

enum class Consistency : std::uint8_t { Causal = 0, Strong = 1 };

// See Request::set_idempotency_key.
struct IdempotencyKey {
  std::string key;
  std::chrono::milliseconds time_to_live = default_idempotency_time_to_live;
};

// A list of operations that run in order and take effect all together or not at all. Each sees the
// effects of those before it. A strong request may span shards, which makes it a transaction. A
// causal request may span shards only if it has no mutation; its reads then have no mutual order.
// Builder functions copy their arguments. Limits are checked when the request is submitted.
class Request {
 public:
  explicit Request(Consistency consistency = Consistency::Strong) : consistency_(consistency) {}

  Request& add_operation(const Operation& operation);
  // Adds the operations of other, but none of its options.
  Request& add_operations(const Request& other);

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
  // As increment_field, without a result. Transactions that change a record only in this way do not
  // wait for each other. It needs cluster version 4.
  Request& add_to_field(std::string_view key, std::string_view field, std::int64_t amount);
  Request& append_element(std::string_view key, std::string_view field, std::string_view element,
                          std::int64_t capacity);
  Request& delete_record(std::string_view key);
  // The request is invalid unless time_to_live is positive.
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
  // Returns `fields`, and a cursor in `value` if the limit left some out. Bounds are whole names.
  Request& get_field_range(std::string_view key, std::string_view field_prefix, const Range& range);

  // A collection is a list, set or sorted set in one field. An absent field counts as an empty one,
  // and another type fails with InvalidArgument. get_size returns the number of items.
  Request& require_type(std::string_view key, std::string_view field,
                        FieldType type);                            // Or absent.
  Request& get_type(std::string_view key, std::string_view field);  // Returns a FieldType.
  // Returns `items`, and a cursor in `value` if the limit left some out.
  Request& get_range(std::string_view key, std::string_view field, const Range& range);
  Request& count_range(std::string_view key, std::string_view field, const Range& range);
  // These three return the number of removed items, and pop_range also returns them in `items`.
  Request& remove_range(std::string_view key, std::string_view field, const Range& range);
  Request& pop_range(std::string_view key, std::string_view field, const Range& range);
  Request& keep_range(std::string_view key, std::string_view field, const Range& range);

  // Adds to a set. Returns 1, or 0 if it had the member.
  Request& add_member(std::string_view key, std::string_view field, std::string_view member);
  // Writes to a sorted set. Returns 1 if it added the member, 2 if it changed the score, or else 0.
  // Unless the ScoreFlags in flags prevented the write, items[0].score is the member's score.
  Request& set_score(std::string_view key, std::string_view field, std::string_view member,
                     double score, unsigned flags = 0);
  Request& increment_score(std::string_view key, std::string_view field, std::string_view member,
                           double amount);
  // These five are for both kinds of set.
  Request& require_member(std::string_view key, std::string_view field, std::string_view member);
  Request& require_no_member(std::string_view key, std::string_view field, std::string_view member);
  // Returns 1, or 0 if the member was absent.
  Request& remove_member(std::string_view key, std::string_view field, std::string_view member);
  // Returns the member with its score in `items`, which is empty if it is absent.
  Request& get_member(std::string_view key, std::string_view field, std::string_view member);
  // The same, and its index in direction.
  Request& get_rank(std::string_view key, std::string_view field, std::string_view member,
                    Direction direction = Direction::Ascending);

  // These two return the length, and items[0].sequence_number. If capacity is not 0, they remove
  // the elements beyond it at the other end.
  Request& push_front(std::string_view key, std::string_view field, std::string_view element,
                      std::int64_t capacity = 0);
  Request& push_back(std::string_view key, std::string_view field, std::string_view element,
                     std::int64_t capacity = 0);
  // Returns 1, or 0 if the list has no such index. A negative index counts from the back.
  Request& set_element(std::string_view key, std::string_view field, std::int64_t index,
                       std::string_view element);
  // Removes the first max_count elements that equal element, the last -max_count, or with 0 all.
  // Returns their number.
  Request& remove_elements(std::string_view key, std::string_view field, std::string_view element,
                           std::int64_t max_count = 0);
  // Sets the number that the next push_back assigns, which must exceed that of the last element.
  // Creates an empty list if the field is absent.
  Request& set_next_sequence_number(std::string_view key, std::string_view field,
                                    std::int64_t sequence_number);
  // Must be the only operation. The result's elements are up to limit keys, possibly none, and its
  // value is the next cursor, which is absent after the last key. The first cursor is empty.
  Request& scan_keys(std::string_view key_prefix, std::string_view cursor = {},
                     std::int64_t limit = max_scan_key_count);

  // Overrides ClientOptions::default_timeout. The timeout includes every wait in the client.
  Request& set_timeout(std::chrono::milliseconds timeout);
  // Makes the shard of key the decider, which takes no lock, unless several shards are contended.
  // That takes a second round trip. By default, the client chooses one only after a conflict.
  Request& set_decider(std::string_view key);
  // If false, a transaction that meets a lock fails with Conflict at once instead of retrying.
  Request& set_conflict_retry(bool is_enabled);
  // Makes the store keep the outcome of this strong request under key for time_to_live: its
  // results, or its false condition. A request from any process with that key and the same
  // operations gets this outcome, with Reply::is_repeat. One with other operations gets an error.
  // Neither has an effect. A {tag} in key selects the shard that stores it, which can avoid a
  // transaction.
  Request& set_idempotency_key(std::string_view key, std::chrono::milliseconds time_to_live =
                                                         default_idempotency_time_to_live);
  // Adds to the keys. The request is applied only if all are unused. The first keeps the outcome.
  Request& add_idempotency_key(IdempotencyKey key);
  // For restores and the gateway: permits internal operations, and mutations of the records of
  // idempotency keys.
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

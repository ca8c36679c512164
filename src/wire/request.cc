#include "tandemkv/request.h"

#include "wire/collection_arguments.h"
#include "wire/operations.h"

namespace tandemkv {

Request& Request::add_operation(const Operation& operation) {
  append_operation(encoded_operations_, operation);
  return *this;
}

Request& Request::add_operations(const Request& other) {
  encoded_operations_ += other.encoded_operations_;
  return *this;
}

Request& Request::require_exists(std::string_view key, std::string_view field) {
  return add_operation({OperationKind::RequireExists, key, field});
}

Request& Request::require_absent(std::string_view key, std::string_view field) {
  return add_operation({OperationKind::RequireAbsent, key, field});
}

Request& Request::require_equal(std::string_view key, std::string_view field,
                                std::string_view value) {
  return add_operation({OperationKind::RequireEqual, key, field, value});
}

Request& Request::require_at_least(std::string_view key, std::string_view field,
                                   std::int64_t minimum) {
  return add_operation({OperationKind::RequireAtLeast, key, field, {}, minimum});
}

Request& Request::require_at_most(std::string_view key, std::string_view field,
                                  std::int64_t maximum) {
  return add_operation({OperationKind::RequireAtMost, key, field, {}, maximum});
}

Request& Request::require_record(std::string_view key) {
  return add_operation({OperationKind::RequirePrefix, key});
}

Request& Request::require_no_record(std::string_view key) {
  return add_operation({OperationKind::RequireNoPrefix, key});
}

Request& Request::set_field(std::string_view key, std::string_view field, std::string_view value) {
  return add_operation({OperationKind::Set, key, field, value});
}

Request& Request::set_integer(std::string_view key, std::string_view field, std::int64_t value) {
  return add_operation({OperationKind::Set, key, field, std::to_string(value)});
}

Request& Request::delete_field(std::string_view key, std::string_view field) {
  return add_operation({OperationKind::DeleteField, key, field});
}

Request& Request::increment_field(std::string_view key, std::string_view field,
                                  std::int64_t amount) {
  return add_operation({OperationKind::Increment, key, field, {}, amount});
}

Request& Request::add_to_field(std::string_view key, std::string_view field, std::int64_t amount) {
  return add_operation({OperationKind::AddToField, key, field, {}, amount});
}

Request& Request::append_element(std::string_view key, std::string_view field,
                                 std::string_view element, std::int64_t capacity) {
  return add_operation({OperationKind::Append, key, field, element, capacity});
}

Request& Request::delete_record(std::string_view key) {
  return add_operation({OperationKind::DeleteRecord, key});
}

Request& Request::set_expiry(std::string_view key, std::chrono::milliseconds time_to_live) {
  // An unset duration must not delete the record, so it becomes a value that validation refuses.
  const std::int64_t time_to_live_ms = time_to_live.count() != 0 ? time_to_live.count() : -1;
  return add_operation({OperationKind::ExpireAfter, key, {}, {}, time_to_live_ms});
}

Request& Request::clear_expiry(std::string_view key) {
  return add_operation({OperationKind::ExpireAt, key});
}

Request& Request::get_field(std::string_view key, std::string_view field) {
  return add_operation({OperationKind::Get, key, field});
}

Request& Request::get_prefix(std::string_view key, std::string_view field_prefix) {
  return add_operation({OperationKind::GetPrefix, key, field_prefix});
}

Request& Request::get_record(std::string_view key) {
  return add_operation({OperationKind::GetPrefix, key});
}

Request& Request::get_list_tail(std::string_view key, std::string_view field,
                                std::int64_t element_count) {
  return add_operation({OperationKind::GetListTail, key, field, {}, element_count});
}

Request& Request::get_size(std::string_view key, std::string_view field) {
  return add_operation({OperationKind::GetSize, key, field});
}

Request& Request::scan_keys(std::string_view key_prefix, std::string_view cursor,
                            std::int64_t limit) {
  return add_operation({OperationKind::ScanKeys, {}, key_prefix, cursor, limit});
}

Request& Request::count_prefix(std::string_view key, std::string_view field_prefix) {
  return add_operation({OperationKind::CountPrefix, key, field_prefix});
}

Request& Request::get_expiry(std::string_view key) {
  return add_operation({OperationKind::GetExpiry, key});
}

Request& Request::get_time_to_live(std::string_view key) {
  return add_operation({OperationKind::GetTimeToLive, key});
}

Request& Request::get_field_range(std::string_view key, std::string_view field_prefix,
                                  const Range& range) {
  return add_operation({OperationKind::GetFieldRange, key, field_prefix, encode_range(range)});
}

Request& Request::require_type(std::string_view key, std::string_view field, FieldType type) {
  return add_operation(
      {OperationKind::RequireType, key, field, {}, static_cast<std::int64_t>(type)});
}

Request& Request::get_type(std::string_view key, std::string_view field) {
  return add_operation({OperationKind::GetType, key, field});
}

Request& Request::get_range(std::string_view key, std::string_view field, const Range& range) {
  return add_operation({OperationKind::GetRange, key, field, encode_range(range)});
}

Request& Request::count_range(std::string_view key, std::string_view field, const Range& range) {
  return add_operation({OperationKind::CountRange, key, field, encode_range(range)});
}

Request& Request::remove_range(std::string_view key, std::string_view field, const Range& range) {
  return add_operation({OperationKind::RemoveRange, key, field, encode_range(range)});
}

Request& Request::pop_range(std::string_view key, std::string_view field, const Range& range) {
  return add_operation({OperationKind::PopRange, key, field, encode_range(range)});
}

Request& Request::keep_range(std::string_view key, std::string_view field, const Range& range) {
  return add_operation({OperationKind::KeepRange, key, field, encode_range(range)});
}

Request& Request::add_member(std::string_view key, std::string_view field,
                             std::string_view member) {
  return add_operation({OperationKind::AddMember, key, field, member});
}

Request& Request::require_member(std::string_view key, std::string_view field,
                                 std::string_view member) {
  return add_operation({OperationKind::RequireMember, key, field, member});
}

Request& Request::require_no_member(std::string_view key, std::string_view field,
                                    std::string_view member) {
  return add_operation({OperationKind::RequireNoMember, key, field, member});
}

Request& Request::remove_member(std::string_view key, std::string_view field,
                                std::string_view member) {
  return add_operation({OperationKind::RemoveMember, key, field, member});
}

Request& Request::get_member(std::string_view key, std::string_view field,
                             std::string_view member) {
  return add_operation({OperationKind::GetMember, key, field, member});
}

Request& Request::set_score(std::string_view key, std::string_view field, std::string_view member,
                            double score, unsigned flags) {
  return add_operation(
      {OperationKind::SetScore, key, field, encode_score(score).append(member), flags});
}

Request& Request::increment_score(std::string_view key, std::string_view field,
                                  std::string_view member, double amount) {
  return set_score(key, field, member, amount, ScoreFlags::increment);
}

Request& Request::get_rank(std::string_view key, std::string_view field, std::string_view member,
                           Direction direction) {
  return add_operation(
      {OperationKind::GetRank, key, field, member, static_cast<std::int64_t>(direction)});
}

Request& Request::push_front(std::string_view key, std::string_view field, std::string_view element,
                             std::int64_t capacity) {
  return add_operation({OperationKind::PushFront, key, field, element, capacity});
}

Request& Request::push_back(std::string_view key, std::string_view field, std::string_view element,
                            std::int64_t capacity) {
  return add_operation({OperationKind::PushBack, key, field, element, capacity});
}

Request& Request::set_element(std::string_view key, std::string_view field, std::int64_t index,
                              std::string_view element) {
  return add_operation({OperationKind::SetElement, key, field, element, index});
}

Request& Request::remove_elements(std::string_view key, std::string_view field,
                                  std::string_view element, std::int64_t max_count) {
  return add_operation({OperationKind::RemoveElements, key, field, element, max_count});
}

Request& Request::set_next_sequence_number(std::string_view key, std::string_view field,
                                           std::int64_t sequence_number) {
  return add_operation({OperationKind::SetNextSequenceNumber, key, field, {}, sequence_number});
}

Request& Request::set_timeout(std::chrono::milliseconds timeout) {
  timeout_ = timeout;
  return *this;
}

Request& Request::set_conflict_retry(bool is_enabled) {
  is_conflict_retry_enabled_ = is_enabled;
  return *this;
}

Request& Request::set_decider(std::string_view key) {
  decider_key_ = key;
  return *this;
}

Request& Request::set_idempotency_key(std::string_view key,
                                      std::chrono::milliseconds time_to_live) {
  idempotency_keys_.clear();
  return add_idempotency_key({std::string(key), time_to_live});
}

Request& Request::add_idempotency_key(IdempotencyKey key) {
  idempotency_keys_.push_back(std::move(key));
  return *this;
}

Request& Request::permit_reserved_keys() {
  permits_reserved_keys_ = true;
  return *this;
}

}  // namespace tandemkv

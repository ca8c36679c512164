#include "wire/operations.h"

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/collection_arguments.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

[[gnu::flatten]] void visit_operation(auto& operation, auto& visit) {
  visit(operation.kind, operation.key, operation.field, operation.value, operation.integer,
        operation.skip_count);
}

// Returns the reason why operation is invalid, or an empty string.
std::string find_violation(const Operation& operation) {
  using enum OperationTraits::Integer;
  const OperationTraits traits = get_traits(operation.kind);
  if (traits.role == OperationTraits::Role::Unknown) {
    return fmt::format("kind={} is unknown", operation.kind);
  }
  if (operation.kind == OperationKind::ScanKeys) [[unlikely]] {
    if (operation.integer < 1) {
      return fmt::format("limit={}; expected at least 1", operation.integer);
    }
  } else if (operation.key.empty() || operation.key.size() > max_key_bytes) {
    return fmt::format("key has {} bytes; expected 1 to {}", operation.key.size(), max_key_bytes);
  }
  if (operation.field.size() > max_field_bytes) {
    return fmt::format("field has {} bytes; the limit is {}", operation.field.size(),
                       max_field_bytes);
  }
  if (operation.value.size() > max_value_bytes) {
    return fmt::format("value has {} bytes; the limit is {}", operation.value.size(),
                       max_value_bytes);
  }
  if (traits.integer == Capacity &&
      (operation.integer < 1 || operation.integer > max_list_capacity)) {
    return fmt::format("capacity={}; expected 1 to {}", operation.integer, max_list_capacity);
  }
  if (operation.integer < 0 && traits.integer == ElementCount) {
    return fmt::format("element_count={} is negative", operation.integer);
  }
  if (operation.integer < 0 && traits.integer == ExpiryTime) {
    return operation.kind == OperationKind::ExpireAfter
               ? "the time to live is below 1 ms; delete_record deletes a record at once"
               : fmt::format("expiry time of {} ms is negative", operation.integer);
  }
  // The stored value, which also holds a failure's message, must be one that a restore can set.
  if (operation.kind == OperationKind::StoreOutcome &&
      (!is_idempotency_record(operation.key) ||
       operation.value.size() > (max_stored_outcome_bytes + max_value_bytes) / 2)) {
    return fmt::format("kind={} is reserved for idempotency keys", operation.kind);
  }
  if (operation.skip_count != 0 && !operation.is_condition()) {
    return fmt::format("skip_count={} is set on a non-condition", operation.skip_count);
  }
  if (traits.has_flag(OperationTraits::Collection)) [[unlikely]] {
    return find_collection_violation(operation);
  }
  return {};
}

// Counts the bytes of the operations that a client adds to a request: those of idempotency keys,
// with the results of other shards (I2), and the conditions of a confirmation (T8).
std::size_t count_added_bytes(Operations operations) {
  std::string added_operations;
  for (const Operation& operation : operations) {
    if (is_false_condition(operation) ||
        (is_idempotency_record(operation.key) &&
         (operation.is_mutation() || operation.kind == OperationKind::RequireUnclaimed))) {
      append_operation(added_operations, operation);
    }
  }
  return std::min(added_operations.size(), max_stored_outcome_bytes);
}

}  // namespace

void append_operation(std::string& encoded_operations, const Operation& operation) {
  // With this capacity, most requests need one allocation, of a size that glibc has a fast bin for.
  constexpr std::size_t min_capacity = 111;
  ByteBuffer buffer;  // An exit handler may build a request after a thread_local was destroyed.
  Encoder encoder(buffer);
  visit_operation(operation, encoder);
  if (encoded_operations.empty()) {
    encoded_operations.reserve(std::max(min_capacity, buffer.get_size()));
  }
  encoded_operations.append(buffer.get_view());
}

Status decode_operations(std::string_view encoded_operations, std::vector<Operation>& operations) {
  constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
  operations.clear();
  std::size_t skip_end = 0;
  for (Decoder decoder(encoded_operations); !decoder.is_at_end();) {
    const std::size_t index = operations.size();
    if (index == max_operation_count) {
      return make_error(invalid, "request has more than {} operations", max_operation_count);
    }
    Operation& operation = operations.emplace_back();
    visit_operation(operation, decoder);
    if (!decoder.is_ok()) {
      return make_error(invalid, "operation {} is malformed", index);
    }
    if (const std::string violation = find_violation(operation); !violation.empty()) {
      return make_error(invalid, "operation {}: {}", index, violation);
    }
    if (operation.kind == OperationKind::ScanKeys && (index > 0 || !decoder.is_at_end())) {
      return make_error(invalid, "operation {}: a key scan must be the only operation", index);
    }
    skip_end = std::max(skip_end, index + 1 + operation.skip_count);
  }
  if (operations.empty()) {
    return make_error(invalid, "request has no operation");
  }
  if (skip_end > operations.size()) {
    return make_error(invalid, "a skip_count reaches past operation_count={}", operations.size());
  }
  if (encoded_operations.size() > max_request_bytes &&
      encoded_operations.size() > max_request_bytes + count_added_bytes(operations)) {
    return make_error(invalid, "request has {} bytes; the limit is {}", encoded_operations.size(),
                      max_request_bytes);
  }
  return {};
}

void decode_trusted_operations(std::string_view encoded_operations,
                               std::vector<Operation>& operations) {
  const Status status = decode_operations(encoded_operations, operations);
  CHECK_INVARIANT(status.is_ok(), "{}", status.message);
}

bool names_key_prefix(Operations operations) {
  return std::ranges::any_of(operations, [](const Operation& operation) {
    return operation.kind == OperationKind::GetKeyPrefixVersion ||
           operation.kind == OperationKind::RequireKeyPrefixVersion;
  });
}

bool has_mutation(Operations operations) {
  return !is_preview(operations) &&
         std::any_of(operations.begin(), operations.end(),
                     [](const Operation& operation) { return operation.is_mutation(); });
}

bool has_addition(Operations operations) { return std::ranges::any_of(operations, is_addition); }

std::vector<Operation> decode_unchecked_operations(std::string_view encoded_operations) {
  std::vector<Operation> operations;
  for (Decoder decoder(encoded_operations); !decoder.is_at_end();) {
    visit_operation(operations.emplace_back(), decoder);
  }
  return operations;
}

std::vector<Operation> Request::get_operations() const {
  return decode_unchecked_operations(encoded_operations_);
}

}  // namespace tandemkv

#include "client/idempotency.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/check.h"
#include "common/instrumentation.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

using enum OperationKind;

constexpr ErrorCode invalid = ErrorCode::InvalidArgument;

Status validate_idempotency_key(const IdempotencyKey& key) {
  if (key.key.empty() || key.key.size() > max_idempotency_key_bytes) {
    return make_error(invalid, "the idempotency key has {} bytes; expected 1 to {}", key.key.size(),
                      max_idempotency_key_bytes);
  }
  if (key.time_to_live.count() <= 0) {
    return make_error(invalid, "time_to_live of idempotency key {} is below 1 ms",
                      quote_bytes(key.key));
  }
  return {};
}

}  // namespace

Status validate_idempotency_keys(const std::vector<IdempotencyKey>& keys) {
  absl::flat_hash_set<std::string_view> earlier_keys;
  for (const IdempotencyKey& key : keys) {
    if (Status status = validate_idempotency_key(key); !status.is_ok()) {
      return status;
    }
    // All checks precede all claims, so the operations of both uses would apply.
    if (!earlier_keys.insert(key.key).second) {
      return make_error(invalid, "the request has the idempotency key {} twice",
                        quote_bytes(key.key));
    }
  }
  return {};
}

Status IdempotencyPlanner::insert_operations(const Request& request,
                                             std::vector<Operation>& operations) {
  // A failover could lose a causal write together with its key, after a repeat had reported it.
  if (request.get_consistency() != Consistency::Strong) {
    return {invalid, "an idempotency key requires strong consistency"};
  }
  if (Status status = validate_idempotency_keys(request.get_idempotency_keys()); !status.is_ok()) {
    return status;
  }
  record_keys_.clear();
  std::vector<Operation> checks;
  std::vector<Operation> claims;
  std::vector<IdempotencyKey> keys = request.get_idempotency_keys();
  const auto result_key = keys.begin() + (&find_result_key(keys) - keys.data());
  std::rotate(keys.begin(), result_key, result_key + 1);
  // I3: one shard cannot store a failure under all keys.
  const std::int64_t mode = keys.size() > 1 ? success_only_mode : 0;
  for (const IdempotencyKey& key : keys) {
    const std::string& record = record_keys_.emplace_back(make_idempotency_record_key(key.key));
    checks.push_back({OperationKind::RequireUnclaimed, record, outcome_field});
    const bool is_first = claims.empty();
    claims.push_back({Set, record, outcome_field, applied_marker});
    claims.push_back({ExpireAfter, record, {}, {}, key.time_to_live.count()});
    if (is_first) {
      claims.push_back({OperationKind::StoreOutcome, record, outcome_field, {}, mode});
    }
  }
  if (const std::size_t count = checks.size() + claims.size();
      operations.size() + count > max_operation_count) {
    return make_error(invalid,
                      "request has {} operations and its idempotency keys need {}; the limit is {}",
                      operations.size(), count, max_operation_count);
  }
  operations.insert(operations.begin(), claims.begin(), claims.end());
  operations.insert(operations.begin(), checks.begin(), checks.end());
  return {};
}

const IdempotencyKey& find_result_key(const std::vector<IdempotencyKey>& keys) {
  return *std::ranges::max_element(keys, {}, &IdempotencyKey::time_to_live);
}

std::uint64_t compute_fingerprint(const Request& request) {
  ByteBuffer input;
  encode_fields(input, hash_bytes(request.get_encoded_operations()));
  for (const IdempotencyKey& key : request.get_idempotency_keys()) {
    encode_fields(input, key.key);
  }
  return hash_bytes(input.get_view());
}

}  // namespace tandemkv

#include "client/idempotency.h"

#include <algorithm>

#include "client/request_plan.h"
#include "common/check.h"
#include "common/instrumentation.h"
#include "common/keys.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

using enum OperationKind;

constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
// Exceeds what the decider's part gains besides the votes: the fingerprint and operation indexes.
constexpr std::size_t max_outcome_header_bytes = 4 * max_operation_count;

Status validate_key(const IdempotencyKey& key) {
  if (key.key.empty() || key.key.size() > max_idempotency_key_bytes) {
    return make_error(invalid, "the idempotency key has {} bytes; expected 1 to {}", key.key.size(),
                      max_idempotency_key_bytes);
  }
  if (key.time_to_live.count() <= 0) {
    return make_error(invalid, "time_to_live of idempotency key {} is {} ms; expected at least 1",
                      quote_bytes(key.key), key.time_to_live.count());
  }
  return {};
}

}  // namespace

Status IdempotencyPlanner::insert_operations(const Request& request,
                                             std::vector<Operation>& operations) {
  // A failover could lose a causal write together with its key, after a repeat had reported it.
  if (request.get_consistency() != Consistency::Strong) {
    return {invalid, "an idempotency key requires strong consistency"};
  }
  if (shard_tags_.empty()) {
    shard_tags_ = make_key_per_shard(shard_count_);
  }
  record_keys_.clear();
  std::vector<Operation> checks;
  std::vector<Operation> claims;
  for (const IdempotencyKey& key : request.get_idempotency_keys()) {
    if (Status status = validate_key(key); !status.is_ok()) {
      return status;
    }
    const std::string& record = record_keys_.emplace_back(make_idempotency_record_key(key.key));
    const std::string_view first_key = key.first_key.empty() ? operations[0].key : key.first_key;
    const std::string& version_1_record = record_keys_.emplace_back(make_version_1_record_key(
        key.key, first_key, shard_tags_[to_integer(get_key_shard(first_key, shard_count_))]));
    checks.push_back({OperationKind::RequireUnclaimed, record, outcome_field});
    checks.push_back({OperationKind::RequireUnclaimed, version_1_record, version_1_field});
    const bool is_first = claims.empty();
    claims.push_back({Set, record, outcome_field, applied_marker});
    claims.push_back({ExpireAfter, record, {}, {}, key.time_to_live.count()});
    if (is_first) {
      claims.push_back({OperationKind::StoreOutcome, record, outcome_field});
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

std::uint64_t compute_fingerprint(const Request& request) {
  ByteBuffer input;
  encode_fields(input, hash_bytes(request.get_encoded_operations()));
  for (const IdempotencyKey& key : request.get_idempotency_keys()) {
    encode_fields(input, key.key);
  }
  return hash_bytes(input.get_view());
}

void VoteCollector::add_vote(const CallResult& vote,
                             std::span<const std::uint32_t> operation_indexes) {
  const ErrorCode outcome = vote.reply.outcome;
  if (!vote.status.is_ok() || outcome == ErrorCode::Conflict || outcome == ErrorCode::Duplicate) {
    is_complete_ = false;
  } else if (outcome != ErrorCode::Ok || !IS_MUTATED("I2_omit_participant_results")) {
    (outcome == ErrorCode::Ok ? successes_ : failures_) += encode_to_string(PartOutcome{
        {operation_indexes.begin(), operation_indexes.end()}, outcome, vote.reply.result});
  }
}

Status VoteCollector::enforce_size_limit(const RequestPlan& plan) {
  const std::size_t used_bytes = plan.parts.front().operations.size() + max_outcome_header_bytes;
  const std::size_t limit = std::min(max_stored_outcome_bytes,
                                     max_request_bytes - std::min(used_bytes, max_request_bytes));
  if (successes_.size() <= limit) {
    return {};
  }
  const std::string message = describe_outcome_limit(successes_.size(), limit);
  failures_ = encode_to_string(PartOutcome{
      {0}, invalid, encode_to_string(ResultItem{ResultItemKind::Failure, 0, {}, message})});
  return make_error(invalid, "operation 0: {}", message);
}

std::string VoteCollector::encode_decider_operations(const RequestPlan& plan) const {
  const RequestPart& part = plan.parts.front();
  const std::string outcome_prefix = encode_to_string(plan.fingerprint) +
                                     (failures_.empty() ? successes_ : failures_) +
                                     encode_to_string(part.operation_indexes);
  std::string encoded_operations;
  for (Operation& operation : decode_unchecked_operations(part.operations)) {
    operation.value =
        operation.kind == OperationKind::StoreOutcome ? outcome_prefix : operation.value;
    append_operation(encoded_operations, operation);
    if (operation.kind == OperationKind::StoreOutcome && !failures_.empty()) {
      break;
    }
  }
  return encoded_operations;
}

std::string VoteCollector::encode_lookup_operations(const RequestPlan& plan) {
  std::string encoded_operations;
  append_operation(encoded_operations,
                   decode_unchecked_operations(plan.parts.front().operations).front());
  return encoded_operations;
}

bool decode_stored_outcome(const RequestPlan& plan, std::string_view result, Reply& reply) {
  ResultItem item;
  if (!decode_fields(result, item)) {
    return false;
  }
  if (item.value == applied_marker) {
    reply.status = {ErrorCode::Duplicate,
                    "a request with this idempotency key was already applied, and its results are "
                    "not stored"};
    return true;
  }
  Decoder decoder(item.value);
  std::uint64_t fingerprint = 0;
  decoder(fingerprint);
  std::vector<PartOutcome> parts;
  bool was_applied = true;
  while (!decoder.is_at_end()) {
    decoder(parts.emplace_back());
    was_applied &= parts.back().outcome == ErrorCode::Ok;
  }
  if (!decoder.is_ok() || parts.empty()) {
    return false;
  }
  if (fingerprint != plan.fingerprint && !IS_MUTATED("I1_ignore_fingerprint")) {
    COVER_BRANCH("I1_different_operations");
    reply.failed_operation_index = 0;
    reply.status = make_error(was_applied ? ErrorCode::Duplicate : invalid,
                              "the idempotency key belongs to a request with different operations, "
                              "which {}",
                              was_applied ? "was applied" : "failed");
    return true;
  }
  COVER_BRANCH("I1_repeat");
  reply = {.used_fast_path = reply.used_fast_path, .is_repeat = true};
  reply.results.resize(plan.operation_count);
  for (const PartOutcome& part : parts) {
    merge_part_result(plan, {.reply = {.outcome = part.outcome, .result = part.result}},
                      part.operation_indexes, reply);
  }
  return true;
}

}  // namespace tandemkv

#include "client/request_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/instrumentation.h"
#include "common/keys.h"
#include "wire/idempotency_record.h"
#include "wire/key_scan.h"
#include "wire/operations.h"
#include "wire/results.h"

namespace tandemkv {
namespace {

// One large transaction must not fill the client's table of contended records.
constexpr std::size_t max_record_hash_count = 8;

auto find_part(auto& parts, ShardId shard) {
  return std::find_if(parts.begin(), parts.end(),
                      [&](const RequestPart& part) { return part.shard == shard; });
}

// Of two outcomes, the caller gets the one with the lower rank. With an idempotency key, a failed
// operation counts only once it is stored, since it may have failed on the first request's effects.
std::pair<int, std::size_t> rank_outcome(const RequestPlan& plan, ErrorCode code,
                                         std::size_t failed_operation_index) {
  switch (code) {
    case ErrorCode::RolledBack:
    case ErrorCode::Duplicate:
      return {0, 0};
    case ErrorCode::ConditionFailed:
    case ErrorCode::InvalidArgument:
      // A part of a read that was not evaluated may have an earlier failure.
      if (plan.kind == RequestKind::CausalRead || plan.kind == RequestKind::StrongRead) {
        return {4, failed_operation_index};
      }
      return {plan.has_idempotency_key ? 4 : 1, failed_operation_index};
    case ErrorCode::Conflict:
      return {3, 0};
    case ErrorCode::Ok:
      return {5, 0};
    case ErrorCode::Unavailable:
    case ErrorCode::Overloaded:
    case ErrorCode::Indeterminate:
    case ErrorCode::Unauthorized:
    case ErrorCode::IoError:
      break;
  }
  return {2, 0};
}

bool returns_stored_values(const Operation& operation) {
  using enum OperationKind;
  const OperationKind kind = operation.kind;
  return kind == Get || kind == GetPrefix || kind == GetListTail || kind == GetRange ||
         kind == PopRange || kind == GetFieldRange;
}

Status check_reserved_operations(Operations operations, bool permits_reserved_keys) {
  for (const Operation& operation : operations) {
    const auto index = &operation - operations.data();
    if (get_traits(operation.kind).has_flag(OperationTraits::Internal) && !permits_reserved_keys) {
      return make_error(ErrorCode::InvalidArgument, "operation {}: kind={} is internal", index,
                        operation.kind);
    }
    if (operation.is_mutation() && !permits_reserved_keys) {
      if (const Status status = check_key_writable(operation.key); !status.is_ok()) {
        return make_error(status.code, "operation {}: {}", index, status.message);
      }
    }
  }
  return {};
}

Status check_unlocked_read(const Request& request, const RequestPlan& plan) {
  CHECK_INVARIANT(!plan.has_mutation, "a request with is_unlocked_read has a mutation");
  std::vector<Operation> operations;
  Status status = plan.parts.empty()
                      ? decode_operations(request.get_encoded_operations(), operations)
                      : Status{};
  for (auto part = plan.parts.begin(); part != plan.parts.end() && status.is_ok(); ++part) {
    status = decode_operations(part->operations, operations);
  }
  return status;
}

// Replaces the outcome in reply by the stored one in result, which is the result of a part whose
// outcome is Duplicate. Returns false if it is malformed.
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
  if (item.value == replaced_marker) {
    reply.status = {ErrorCode::Indeterminate, std::string(replaced_effects_message)};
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
  if (fingerprint != plan.fingerprint) {
    COVER_BRANCH("I1_different_operations");
    reply.failed_operation_index = 0;
    reply.status = make_error(was_applied ? ErrorCode::Duplicate : ErrorCode::InvalidArgument,
                              "the idempotency key belongs to a request with different operations, "
                              "which {}",
                              was_applied ? "was applied" : "failed");
    return true;
  }
  // An import can store any bytes.
  if (std::ranges::count(parts, ErrorCode::Duplicate, &PartOutcome::outcome) > 0) {
    return false;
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

}  // namespace

bool RequestPlan::uses_shard(ShardId other_shard) const {
  return shard == other_shard || find_part(parts, other_shard) != parts.end();
}

Status RequestPlanner::plan_request(const Request& request, std::optional<ShardId> fixed_shard,
                                    RequestPlan& plan) {
  plan.split_count = context_.shards.get_split_count();
  if (plan.options.is_unlocked_read && !request.get_encoded_operations().empty()) [[unlikely]] {
    operations_ = request.get_operations();  // The limits apply to each part.
  } else if (Status status = decode_operations(request.get_encoded_operations(), operations_);
             !status.is_ok()) {
    return status;
  }
  if (Status status = check_reserved_operations(operations_, request.permits_reserved_keys());
      !status.is_ok()) {
    return status;
  }
  plan.operation_count = operations_.size();
  plan.has_idempotency_key = !request.get_idempotency_keys().empty();
  if (operations_.front().kind == OperationKind::ScanKeys) [[unlikely]] {
    if (plan.has_idempotency_key) {
      return {ErrorCode::InvalidArgument, "a key scan cannot have an idempotency key"};
    }
    const Result<ScanCursor> start = find_scan_start(operations_.front(), context_.shards);
    return start.is_ok()
               ? assign_shards(request, context_.shards.get_hash_shard(start->first_hash), plan)
               : start.get_status();
  }
  if (!plan.has_idempotency_key) {
    const Status status = assign_shards(request, fixed_shard, plan);
    return status.is_ok() && plan.options.is_unlocked_read ? check_unlocked_read(request, plan)
                                                           : status;
  }
  if (is_preview(operations_)) {
    return {ErrorCode::InvalidArgument, "a preview cannot have an idempotency key"};
  }
  plan.has_several_keys = request.get_idempotency_keys().size() > 1;
  plan.fingerprint = compute_fingerprint(request);
  Status status = idempotency_planner_.insert_operations(request, operations_);
  if (status.is_ok()) {
    status = assign_shards(request, fixed_shard, plan);
  }
  if (status.is_ok()) {
    plan.parts.front().operations = encode_key_part(plan, "");
  }
  return status;
}

Status RequestPlanner::assign_shards(const Request& request, std::optional<ShardId> fixed_shard,
                                     RequestPlan& plan) {
  const auto get_shard = [&](std::string_view key) {
    return fixed_shard ? *fixed_shard : context_.shards.get_key_shard(key);
  };
  bool has_many_shards = false;
  shards_.clear();
  for (const Operation& operation : operations_) {
    shards_.push_back(get_shard(operation.key));
    has_many_shards |= shards_.back() != shards_.front();
  }
  plan.shard = shards_.front();
  plan.has_mutation = has_mutation(operations_);
  plan.retries_conflicts = request.get_conflict_retry();
  plan.reserves_results = has_many_shards && context_.result_budget != nullptr &&
                          std::ranges::any_of(operations_, returns_stored_values);
  if (const std::string& decider = request.get_decider(); !decider.empty()) {
    if (std::ranges::find(shards_, get_shard(decider)) != shards_.end()) {
      plan.named_decider = get_shard(decider);
    } else if (!plan.has_idempotency_key && count_keys_in_founding_shard(decider) == 0) {
      // With a key, or if only a split has separated it from the operations, it is ignored.
      return make_error(ErrorCode::InvalidArgument, "no operation is on the shard of decider={}",
                        quote_bytes(decider));
    }
  }
  if (request.get_consistency() == Consistency::Strong) {
    const bool needs_locks =
        has_many_shards && !is_preview(operations_) && !plan.options.is_unlocked_read;
    plan.kind =
        plan.has_mutation || needs_locks ? RequestKind::StrongWrite : RequestKind::StrongRead;
  } else if (plan.has_mutation && has_many_shards) {
    if (count_keys_in_founding_shard(operations_.front().key) != operations_.size()) {
      return {
          ErrorCode::InvalidArgument,
          "a causal write has keys on several shards; use strong consistency or a common {tag}"};
    }
    COVER_BRANCH("SP8_causal_write_spans_split");
    plan.kind = RequestKind::StrongWrite;  // It was valid before the split, and stays atomic.
  } else if (has_many_shards && !is_preview(operations_) && has_split_separated_keys()) {
    COVER_BRANCH("SP8_causal_read_spans_split");
    // The conditions on the versions must fit in each part. Otherwise it is a transaction.
    plan.validates_versions = 2 * operations_.size() <= max_operation_count &&
                              3 * request.get_encoded_operations().size() <= max_request_bytes;
    plan.kind = !plan.validates_versions        ? RequestKind::StrongWrite
                : plan.options.is_unlocked_read ? RequestKind::StrongRead
                                                : RequestKind::CausalRead;
  } else if (plan.options.is_unlocked_read) {
    plan.kind = RequestKind::StrongRead;
  } else {
    plan.kind = plan.has_mutation ? RequestKind::CausalWrite : RequestKind::CausalRead;
  }
  return has_many_shards || plan.has_idempotency_key ? split_operations(plan) : Status{};
}

std::size_t RequestPlanner::count_keys_in_founding_shard(std::string_view key) const {
  const ShardId shard = get_founding_shard(key);
  return std::ranges::count_if(operations_, [&](const Operation& operation) {
    return get_founding_shard(operation.key) == shard;
  });
}

// Returns true if two keys are on different shards, and were on one founding shard.
bool RequestPlanner::has_split_separated_keys() const {
  if (context_.shards.get_split_count() == 0) {
    return false;
  }
  absl::flat_hash_map<ShardId, ShardId> shards;  // By founding shard.
  for (std::size_t index = 0; index < operations_.size(); ++index) {
    const ShardId founding_shard = get_founding_shard(operations_[index].key);
    if (shards.try_emplace(founding_shard, shards_[index]).first->second != shards_[index]) {
      return true;
    }
  }
  return false;
}

Status RequestPlanner::split_operations(RequestPlan& plan) {
  const auto inserted_count = static_cast<std::uint32_t>(operations_.size() - plan.operation_count);
  plan.parts.reserve(plan.has_idempotency_key ? 3 : 2);
  plan.parts.push_back({plan.shard});
  for (std::uint32_t index = 0; index < operations_.size(); ++index) {
    const Operation& operation = operations_[index];
    const ShardId shard = shards_[index];
    const auto skipped_shards = std::span(shards_).subspan(index + 1, operation.skip_count);
    if (std::any_of(skipped_shards.begin(), skipped_shards.end(),
                    [&](ShardId skipped_shard) { return skipped_shard != shard; })) {
      plan.refusal = make_error(ErrorCode::InvalidArgument,
                                "operation {}: skip_count={} covers an operation on another shard",
                                index - inserted_count, operation.skip_count);
      // The request may have been applied before a split separated these keys.
      const bool was_valid = std::ranges::all_of(
          std::span(operations_).subspan(index + 1, operation.skip_count),
          [&](const Operation& skipped) {
            return get_founding_shard(skipped.key) == get_founding_shard(operation.key);
          });
      if (!plan.has_idempotency_key || !was_valid) {
        return plan.refusal;
      }
    }
    const auto found_part = find_part(plan.parts, shard);
    RequestPart& part =
        found_part != plan.parts.end() ? *found_part : plan.parts.emplace_back(RequestPart{shard});
    // G3: each part of a preview is one. It has the kind of a read, so no node would apply it.
    if (part.operations.empty() && is_preview(operations_) &&
        operation.kind != OperationKind::Preview) [[unlikely]] {
      append_operation(part.operations, {OperationKind::Preview, operation.key});
      part.operation_indexes.push_back(0);
    }
    append_operation(part.operations, operation);
    part.operation_indexes.push_back(index - std::min(index, inserted_count));
    part.key_operation_count += index < inserted_count ? 1 : 0;
    if (plan.kind == RequestKind::StrongWrite && index >= inserted_count &&
        part.record_hashes.size() < max_record_hash_count) {
      if (const std::uint64_t hash = hash_bytes(operation.key);
          std::ranges::count(part.record_hashes, hash) == 0) {
        part.record_hashes.push_back(hash);
      }
    }
  }
  return {};
}

bool reserve_part_results(MemoryBudget& budget, const RequestPart& part, std::size_t copy_count,
                          Reply& reply, std::optional<Reservation>& reservation) {
  std::size_t byte_count = reservation ? reservation->get_byte_count() : 0;
  // The operations of idempotency keys and versions have index 0, but no result.
  for (const std::uint32_t index :
       std::span(part.operation_indexes).subspan(part.key_operation_count)) {
    byte_count +=
        index < reply.results.size() ? copy_count * count_result_bytes(reply.results[index]) : 0;
  }
  const bool is_refused = reply.is_ok() && budget.is_full_for(MemoryPool::Transactions, byte_count);
  if (is_refused) {
    reply.status = {ErrorCode::Overloaded, "the memory for results of several shards is full"};
  }
  if (!reply.is_ok()) {
    reply.results = std::vector<OperationResult>(reply.results.size());
  }
  reservation = budget.reserve_bytes(MemoryPool::Transactions, reply.is_ok() ? byte_count : 0);
  return !is_refused;
}

void merge_part_result(const RequestPlan& plan, const CallResult& result,
                       std::span<const std::uint32_t> operation_indexes, Reply& reply) {
  Status earlier_status = std::exchange(reply.status, result.status);
  const std::size_t earlier_index = reply.failed_operation_index;
  // I1: the stored outcome replaces all that the parts of this attempt have answered.
  const bool is_stored = result.status.is_ok() && result.reply.outcome == ErrorCode::Duplicate;
  if (result.status.is_ok() &&
      !(is_stored
            ? decode_stored_outcome(plan, result.reply.result, reply)
            : decode_result(result.reply.outcome, result.reply.result, operation_indexes, reply))) {
    reply.status = make_error(ErrorCode::Indeterminate, "shard {} sent a malformed result",
                              result.reply.shard);
  }
  if (!is_stored && rank_outcome(plan, earlier_status.code, earlier_index) <
                        rank_outcome(plan, reply.status.code, reply.failed_operation_index)) {
    reply.status = std::move(earlier_status);
    reply.failed_operation_index = earlier_index;
  }
}

std::size_t get_max_vote_bytes(const RequestPlan& plan) {
  // Exceeds what the part gains besides the votes: the fingerprint and operation indexes.
  constexpr std::size_t max_outcome_header_bytes = 4 * max_operation_count;
  constexpr std::size_t max_part_bytes = max_request_bytes + max_stored_outcome_bytes;
  const std::size_t used_bytes = plan.parts.front().operations.size() + max_outcome_header_bytes;
  return std::min(max_stored_outcome_bytes, max_part_bytes - std::min(used_bytes, max_part_bytes));
}

std::string encode_key_part(const RequestPlan& plan, std::string_view votes) {
  const RequestPart& part = plan.parts.front();
  std::size_t omitted_bytes = 0;
  if (votes.size() > get_max_vote_bytes(plan)) [[unlikely]] {
    omitted_bytes = std::max(std::exchange(votes, {}).size(), max_stored_outcome_bytes);
  }
  const std::string outcome_prefix = encode_to_string(plan.fingerprint) + std::string(votes) +
                                     encode_to_string(part.operation_indexes);
  std::string encoded_operations;
  for (Operation& operation : decode_unchecked_operations(part.operations)) {
    if (operation.kind == OperationKind::StoreOutcome) {
      operation.value = outcome_prefix;
      operation.integer += omitted_bytes_factor * static_cast<std::int64_t>(omitted_bytes);
    }
    append_operation(encoded_operations, operation);
  }
  return encoded_operations;
}

RequestPlan plan_failure_claim(const RequestPlan& plan, std::string_view failures) {
  RequestPlan claim{.kind = plan.kind,
                    .shard = plan.shard,
                    .has_mutation = true,
                    .operation_count = 1,
                    .retries_conflicts = plan.retries_conflicts};
  const std::string outcome = encode_to_string(plan.fingerprint) + std::string(failures);
  // StoreOutcome, which a leader counts toward the reserve of a full disk, adds an empty success.
  const std::string outcome_prefix = outcome + encode_to_string(std::vector<std::uint32_t>());
  for (const RequestPart& part : plan.parts) {
    if (part.key_operation_count == 0) {
      continue;
    }
    RequestPart& claim_part = claim.parts.emplace_back(
        RequestPart{.shard = part.shard,
                    .operation_indexes = std::vector<std::uint32_t>(part.key_operation_count)});
    std::vector<Operation> operations = decode_unchecked_operations(part.operations);
    for (Operation& operation : std::span(operations).first(part.key_operation_count)) {
      if (operation.kind == OperationKind::Set) {
        operation.value = outcome;
      } else if (operation.kind == OperationKind::StoreOutcome) {
        operation.value = outcome_prefix;
      }
      append_operation(claim_part.operations, operation);
    }
  }
  return claim;
}

std::string encode_key_lookup(const RequestPart& part, std::size_t skipped_count) {
  std::string encoded_operations;
  const std::vector<Operation> operations = decode_unchecked_operations(part.operations);
  for (std::size_t index = skipped_count;
       index < operations.size() && operations[index].kind == OperationKind::RequireUnclaimed;
       ++index) {
    append_operation(encoded_operations, operations[index]);
  }
  return encoded_operations;
}

}  // namespace tandemkv

#include "gateway/idempotency.h"

#include <algorithm>
#include <chrono>

#include "common/keys.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

constexpr std::size_t max_idempotency_key_bytes = 256;
constexpr std::chrono::milliseconds idempotency_key_lifetime = std::chrono::hours(24);
constexpr std::string_view applied_field = "applied";
constexpr std::string_view duplicate_error =
    "DUPLICATE a command with this idempotency key was already applied";

// The record is on the shard of first_key, so that it does not turn a write into a transaction.
// Its key is a stored format: a change would let earlier commands be applied again.
std::string make_record_key(std::string_view idempotency_key, std::string_view first_key,
                            std::uint32_t shard_count) {
  const ShardId shard = get_key_shard(first_key, shard_count);
  std::uint64_t tag = 0;
  while (get_key_shard(fmt::format_int(tag).c_str(), shard_count) != shard) {
    ++tag;
  }
  return fmt::format("idempotency:v1:{{{}}}:{:016x}:{}", tag, hash_bytes(first_key),
                     idempotency_key);
}

}  // namespace

void add_idempotency_check(Command& command, std::string_view idempotency_key,
                           std::string_view first_key) {
  if (idempotency_key.empty() || idempotency_key.size() > max_idempotency_key_bytes) {
    command.set_error(fmt::format("ERR the idempotency key has {} bytes; expected 1 to {}",
                                  idempotency_key.size(), max_idempotency_key_bytes));
  }
  if (command.plan.is_causal()) {
    command.set_error("ERR an idempotency key requires strong consistency; use STRONG APPLY");
  }
  const std::string& record = command.plan.idempotency_records.emplace_back(
      make_record_key(idempotency_key, first_key, command.environment.config.shard_count));
  command.add_guard({RequireAbsent, record, applied_field}, duplicate_error);
  command.add_operation({Set, record, applied_field, "1"});
  command.add_operation({ExpireAfter, record, {}, {}, idempotency_key_lifetime.count()});
}

Request make_duplicate_check(const Plan& plan) {
  Request request(Consistency::Strong);
  for (const std::string& record : plan.idempotency_records) {
    request.require_absent(record, applied_field);
  }
  return request;
}

std::size_t find_duplicate_condition(const Plan& plan) {
  return std::find_if(plan.failure_rules.begin(), plan.failure_rules.end(),
                      [](const FailureRule& rule) { return rule.false_error == duplicate_error; })
      ->operation_index;
}

}  // namespace tandemkv::gateway

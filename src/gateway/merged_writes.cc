#include "gateway/merged_writes.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "client/idempotency.h"
#include "common/keys.h"
#include "gateway/guarded_request.h"
#include "gateway/waiting_pops.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"
#include "wire/results.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

constexpr std::size_t max_merged_write_count = 256;
// The rest of max_operation_count is for the conditions on versions or on strong-only fields.
constexpr std::size_t max_write_operation_count = max_operation_count / 2;
constexpr std::size_t max_merged_write_bytes = 256 * kibibyte;
constexpr std::size_t claim_operation_count = 3;

// Whether equal versions give operation the result of its preview. The merged request permits
// reserved keys, so no command may name one.
bool is_previewable(const Operation& operation) {
  constexpr std::array deadline_reads{GetExpiry,
                                      GetTimeToLive,
                                      RequireExpiryAtLeast,
                                      RequireExpiryAtMost,
                                      RequireTimeToLiveAtLeast,
                                      RequireTimeToLiveAtMost};
  return std::ranges::count(deadline_reads, operation.kind) == 0 &&
         check_key_writable(operation.key).is_ok();
}

bool is_mergeable(const Plan& plan, const WaitingPops& waiting_pops) {
  return !plan.legacy_plan && waiting_pops.find_affected_keys(plan.request).keys.empty() &&
         can_run_merged(plan);
}

}  // namespace

bool can_run_merged(const Plan& plan) {
  const std::vector<IdempotencyKey>& keys = plan.request.get_idempotency_keys();
  return plan.action == Plan::Action::SubmitRequest && plan.has_mutation &&
         plan.publications.empty() &&
         (keys.empty() || (keys.size() == 1 && validate_idempotency_keys(keys).is_ok() &&
                           std::ranges::all_of(plan.request.get_operations(), is_previewable)));
}

std::optional<WriteMerge> select_write_merge(const std::deque<Plan>& plans, ShardId written_shard,
                                             const WaitingPops& waiting_pops) {
  WriteMerge merge;
  std::size_t operation_count = 0;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < plans.size() && merge.writes.size() < max_merged_write_count;
       ++index) {
    const Plan& plan = plans[index];
    if (!plan.refusal.empty() || plan.affects_later_writes()) {
      break;
    }
    if (plan.action == Plan::Action::WriteReply && !plan.format_reply) {
      continue;
    }
    operation_count +=
        plan.operation_count + (plan.has_idempotency_key ? claim_operation_count : 0);
    byte_count += plan.byte_count;
    // The conditions on strong-only fields are for plain writes, and precede all operations.
    if (plan.has_idempotency_key != plans.front().has_idempotency_key ||
        operation_count > max_write_operation_count || byte_count > max_merged_write_bytes ||
        !is_mergeable(plan, waiting_pops)) {
      break;
    }
    merge.writes.push_back(&plan);
    merge.plan_count = index + 1;
    if (merge.decider_key.empty() && plan.shard == written_shard) {
      merge.decider_key = plan.request.get_operations().front().key;
    }
  }
  return merge.writes.size() > 1 && !merge.decider_key.empty() ? std::optional(merge)
                                                               : std::nullopt;
}

Task<Reply> MergedWrites::run_request() {
  Request writes;
  for (const Plan* plan : merge_.writes) {
    writes.add_operations(plan->request);
    operation_count_ += plan->operation_count;
  }
  const bool has_keys = merge_.writes.front()->has_idempotency_key;
  Request request = merge_.conditions;
  // Under contention, retries of so large a transaction would starve, unlike single writes.
  request.set_conflict_retry(false).set_decider(merge_.decider_key);
  try {
    if (has_keys) {
      co_await add_previewed_claims(writes, request);
    }
    const Reservation reservation =
        context_.reserve_bytes(request.add_operations(writes).get_encoded_operations().size());
    Reply reply = co_await context_.execute_request(std::move(request), !has_keys);
    remove_added_results(reply);
    co_return reply;
  } catch (const CommandError& error) {
    co_return Reply{{ErrorCode::Overloaded, error.text}};
  } catch (const RequestFailure& error) {
    co_return Reply{error.status};
  }
}

// A request stores one outcome, but each key needs that of its own command, for a repeat on any
// gateway (I1). So a preview (G3) yields the results, which hold while the versions do (G1).
Task<> MergedWrites::add_previewed_claims(const Request& writes, Request& request) {
  std::set<std::string_view> keys;
  for (const Operation& operation : writes.get_operations()) {
    keys.insert(operation.key);
  }
  std::vector<std::string> records;
  for (const Plan* plan : merge_.writes) {
    records.push_back(make_idempotency_record_key(plan->request.get_idempotency_keys()[0].key));
  }
  Request preview;
  preview.permit_reserved_keys().add_operation({Preview, *keys.begin()});
  for (const std::string_view key : keys) {
    preview.add_operation({GetVersion, key});
  }
  // Unlike the claims' conditions, this is refused while old keys are unconverted (I6).
  for (const std::string& record : records) {
    preview.add_operation({RequireUnclaimed, record, outcome_field});
  }
  Reply reply;
  try {
    reply = co_await context_.read_without_locks(std::move(preview.add_operations(writes)));
  } catch (const RequestFailure& error) {
    reply.status = error.status;
  }
  if (!reply.is_ok()) {
    // A stored outcome can be Indeterminate, but the preview has no effect.
    throw RequestFailure{{is_transient(reply) ? reply.status.code : ErrorCode::InvalidArgument,
                          reply.status.message}};
  }
  request.permit_reserved_keys();
  auto version = reply.results.begin() + 1;
  for (const std::string_view key : keys) {
    request.add_operation({RequireVersion, key, {}, (version++)->value.value()});
  }
  Results results = Results(reply.results).last(operation_count_);
  auto record = records.begin();
  for (const Plan* plan : merge_.writes) {
    const std::string result = encode_results(results.first(plan->operation_count));
    results = results.subspan(plan->operation_count);
    if (request.get_encoded_operations().size() + result.size() > max_merged_write_bytes) {
      throw RequestFailure{{ErrorCode::InvalidArgument, "the results are too large to be merged"}};
    }
    request.require_absent(*record, outcome_field)
        .set_field(
            *record, outcome_field,
            encode_to_string(compute_fingerprint(plan->request), PartOutcome{.result = result}))
        .set_expiry(*record, plan->request.get_idempotency_keys()[0].time_to_live);
    ++record;
  }
}

void MergedWrites::remove_added_results(Reply& reply) const {
  if (reply.is_ok()) {
    reply.results.erase(reply.results.begin(),
                        reply.results.end() - static_cast<std::ptrdiff_t>(operation_count_));
  }
}

}  // namespace tandemkv::gateway

#include "gateway/pipeline_merge.h"

#include <algorithm>

#include "common/config.h"

namespace tandemkv::gateway {
namespace {

constexpr std::size_t max_merged_operation_count = 1024;
constexpr std::size_t max_merged_bytes = 256 * kibibyte;
// A transaction takes two durable round trips and locks, which fewer writes do not repay.
constexpr std::size_t min_transaction_write_count = 4;

}  // namespace

Merge select_merge(const std::deque<Plan>& plans, MergePolicy policy) {
  const Plan& first = plans.front();
  const bool permits_transaction = policy.permits_transaction && first.has_mutation;
  std::size_t plan_count = 0;
  std::size_t single_shard_count = 0;
  std::size_t write_count = 0;
  std::size_t operation_count = 0;
  std::size_t byte_count = 0;
  for (const Plan& plan : plans) {
    operation_count += plan.operation_count;
    byte_count += plan.byte_count;
    const bool is_single_shard =
        single_shard_count == plan_count && plan.shard == first.shard && !plan.spans_shards;
    // An idempotency key covers its whole request, so its plan is submitted alone.
    if (!plan.refusal.empty() || plan.has_idempotency_key ||
        plan.action != Plan::Action::SubmitRequest ||
        operation_count > max_merged_operation_count || byte_count > max_merged_bytes ||
        (!is_single_shard && !permits_transaction)) {
      break;
    }
    ++plan_count;
    single_shard_count += is_single_shard ? 1 : 0;
    write_count += plan.has_mutation && !is_single_shard ? 1 : 0;
  }
  if (write_count >= min_transaction_write_count) {
    return {plan_count, true};
  }
  return {std::max<std::size_t>(single_shard_count, 1)};
}

}  // namespace tandemkv::gateway

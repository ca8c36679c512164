#include "gateway/pipeline_merge.h"

#include <algorithm>

#include "common/config.h"

namespace tandemkv::gateway {
namespace {

constexpr std::size_t max_merged_operation_count = 1024;
constexpr std::size_t max_merged_bytes = 256 * kibibyte;

}  // namespace

std::size_t select_merge(const std::deque<Plan>& plans) {
  std::size_t plan_count = 0;
  std::size_t operation_count = 0;
  std::size_t byte_count = 0;
  for (const Plan& plan : plans) {
    operation_count += plan.operation_count;
    byte_count += plan.byte_count;
    if (!plan.refusal.empty() || plan.has_mutation || plan.action != Plan::Action::SubmitRequest ||
        operation_count > max_merged_operation_count || byte_count > max_merged_bytes ||
        plan.shard != plans.front().shard || plan.spans_shards) {
      break;
    }
    ++plan_count;
  }
  return std::max<std::size_t>(plan_count, 1);
}

}  // namespace tandemkv::gateway

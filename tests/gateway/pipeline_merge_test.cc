#include "gateway/pipeline_merge.h"

#include <gtest/gtest.h>

#include <cctype>
#include <string_view>
#include <utility>

namespace tandemkv::gateway {
namespace {

// Each letter of shards is one plan on that shard: a write in upper case, a read in lower case.
std::deque<Plan> make_plans(std::string_view shards,
                            Consistency consistency = Consistency::Strong) {
  std::deque<Plan> plans;
  for (const char letter : shards) {
    Plan& plan = plans.emplace_back(consistency);
    plan.action = Plan::Action::SubmitRequest;
    plan.shard = static_cast<ShardId>(std::tolower(letter));
    plan.has_mutation = std::isupper(letter) != 0;
  }
  return plans;
}

std::pair<int, bool> get_merge(const std::deque<Plan>& plans, MergePolicy policy = {}) {
  const Merge merge = select_merge(plans, policy);
  return {merge.plan_count, merge.is_transaction};
}

TEST(PipelineMergeTest, UsesATransactionOnlyForSeveralWrites) {
  EXPECT_EQ(get_merge(make_plans("AaBCdAB")), std::pair(7, true));
  EXPECT_EQ(get_merge(make_plans("AaBCdA")), std::pair(2, false));
  EXPECT_EQ(get_merge(make_plans("aabcdefg")), std::pair(2, false));
  EXPECT_EQ(get_merge(make_plans("AaBCdAB", Consistency::Causal)), std::pair(7, true));
  EXPECT_EQ(get_merge(make_plans("AaBCdAB"), {.permits_transaction = false}), std::pair(2, false));
}

TEST(PipelineMergeTest, MergesReadsAndWritesOfOneShard) {
  EXPECT_EQ(get_merge(make_plans("aaAa", Consistency::Causal)).first, 4);
  EXPECT_EQ(get_merge(make_plans("AaaA", Consistency::Causal)).first, 4);
  EXPECT_EQ(get_merge(make_plans("aaAa")).first, 4);
}

TEST(PipelineMergeTest, StopsAtAPlanThatCannotShareTheRequest) {
  std::deque<Plan> plans = make_plans("AAAAAA");
  plans[5].action = Plan::Action::FlushSession;
  EXPECT_EQ(get_merge(plans).first, 5);
  plans[4].has_idempotency_key = true;
  EXPECT_EQ(get_merge(plans).first, 4);
  plans[3].refusal = "ABORTED";
  EXPECT_EQ(get_merge(plans).first, 3);
  plans[2].operation_count = max_operation_count;
  EXPECT_EQ(get_merge(plans).first, 2);
  plans[0].byte_count = max_value_bytes;
  EXPECT_EQ(get_merge(plans).first, 1);
}

}  // namespace
}  // namespace tandemkv::gateway

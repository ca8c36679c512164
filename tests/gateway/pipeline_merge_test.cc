#include "gateway/pipeline_merge.h"

#include <gtest/gtest.h>

#include <cctype>
#include <string_view>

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

TEST(PipelineMergeTest, MergesReadsOfOneShard) {
  EXPECT_EQ(select_merge(make_plans("aaaba")), 3);
  EXPECT_EQ(select_merge(make_plans("aaaba", Consistency::Causal)), 3);
}

TEST(PipelineMergeTest, SubmitsEachWriteAlone) {
  EXPECT_EQ(select_merge(make_plans("AAAA")), 1);
  EXPECT_EQ(select_merge(make_plans("ABCDEF")), 1);
  EXPECT_EQ(select_merge(make_plans("Aaaa")), 1);
  EXPECT_EQ(select_merge(make_plans("aaAa")), 2);
}

TEST(PipelineMergeTest, StopsAtAPlanThatCannotShareTheRequest) {
  std::deque<Plan> plans = make_plans("aaaaaa");
  plans[5].action = Plan::Action::FlushSession;
  EXPECT_EQ(select_merge(plans), 5);
  plans[4].spans_shards = true;
  EXPECT_EQ(select_merge(plans), 4);
  plans[3].refusal = "ABORTED";
  EXPECT_EQ(select_merge(plans), 3);
  plans[2].operation_count = max_operation_count;
  EXPECT_EQ(select_merge(plans), 2);
  plans[0].byte_count = max_value_bytes;
  EXPECT_EQ(select_merge(plans), 1);
}

}  // namespace
}  // namespace tandemkv::gateway

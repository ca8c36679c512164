#include "wire/fast_path.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

TEST(FastPathTest, IsFastOnlyIfNoPendingEntryCanHaveInfluencedTheResult) {
  using enum SlowReason;
  const std::vector<std::pair<FastPathInput, SlowReason>> cases = {
      {{.commit_index = 7}, None},
      {{.commit_index = 7, .dependency_index = 7, .last_write_index = 7}, None},
      {{.commit_index = 7, .outcome = ErrorCode::ConditionFailed}, None},
      {{.commit_index = 7, .dependency_index = 8}, PendingDependency},
      {{.commit_index = 7, .last_write_index = 8}, PendingWrite},
      {{.commit_index = 7, .outcome = ErrorCode::Conflict}, PendingWrite},
      {{.commit_index = 7, .has_reached_size_limit = true}, PendingWrite},
      {{.commit_index = 7, .depends_on_time = true}, Time},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(find_slow_reason(cases[index].first), cases[index].second) << "case " << index;
  }
}

TEST(FastPathTest, IsFastOnlyForSmallRequestThatNeedsNoTime) {
  using enum SlowReason;
  const std::vector<Operation> reads(max_witness_operation_count + 1, {.key = "player"});
  const std::array expiry{Operation{.kind = OperationKind::ExpireAfter, .key = "player"}};
  const std::vector<std::pair<FastPathInput, SlowReason>> cases = {
      {{.operations = std::span(reads).subspan(1),
        .request_bytes = max_witness_request_bytes,
        .result_bytes = max_fast_result_bytes},
       None},
      {{.operations = reads}, Capacity},
      {{.request_bytes = max_witness_request_bytes + 1}, Capacity},
      {{.result_bytes = max_fast_result_bytes + 1}, Capacity},
      {{.operations = expiry}, Time},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    EXPECT_EQ(find_slow_reason(cases[index].first), cases[index].second) << "case " << index;
  }
}

}  // namespace
}  // namespace tandemkv

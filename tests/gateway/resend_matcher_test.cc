#include "gateway/resend_matcher.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace tandemkv::gateway {
namespace {

std::shared_ptr<StoredHistory> make_history(std::initializer_list<Fingerprint> fingerprints) {
  auto history = std::make_shared<StoredHistory>();
  history->state = DeliveryState::Failed;
  history->library_name = "redis-py";
  for (const Fingerprint fingerprint : fingerprints) {
    history->append_write(fingerprint);
  }
  return history;
}

TEST(ResendMatcherTest, MatchesThePipelineOfAnyPredecessorAndConsumesThatOne) {
  const Predecessors predecessors{make_history({1, 2}), make_history({1, 3})};
  ResendMatcher matcher(predecessors, 1);
  EXPECT_TRUE(matcher.match_write(1));
  EXPECT_FALSE(matcher.may_be_complete());
  EXPECT_TRUE(matcher.match_write(3));
  EXPECT_TRUE(matcher.may_be_complete());
  EXPECT_FALSE(matcher.match_write(1));
  EXPECT_EQ(matcher.consume_predecessor({}), predecessors[1]);
  EXPECT_EQ(predecessors[0]->get_write_count(), 2);
}

TEST(ResendMatcherTest, LeavesTheLongerHistoryToTheLongerResend) {
  const Predecessors predecessors{make_history({1, 1}), make_history({1})};
  ResendMatcher matcher(predecessors, 1);
  EXPECT_TRUE(matcher.match_write(1));
  EXPECT_EQ(matcher.consume_predecessor({}), predecessors[1]);
}

TEST(ResendMatcherTest, KeepsAPartlyMatchedHistoryForTheShortLifetime) {
  const Predecessors predecessors{make_history({1, 2})};
  EXPECT_EQ(predecessors[0]->get_expiry_time(), Instant() + long_history_lifetime);
  ResendMatcher matcher(predecessors, 1);
  EXPECT_TRUE(matcher.match_write(1));
  EXPECT_EQ(matcher.consume_predecessor({}), nullptr);
  EXPECT_EQ(predecessors[0]->get_expiry_time(), Instant() + short_history_lifetime);
}

TEST(ResendMatcherTest, MatchesAPipelineBeyondTheCapacityOfAHistory) {
  constexpr Fingerprint write_count = WriteHistory::max_write_count + 100;
  const std::shared_ptr<StoredHistory> history = make_history({});
  for (Fingerprint fingerprint = 1; fingerprint <= write_count; ++fingerprint) {
    history->append_write(fingerprint);
  }
  ASSERT_TRUE(history->may_contain(1));
  ResendMatcher matcher({history}, 1);
  for (Fingerprint fingerprint = 1; fingerprint <= write_count; ++fingerprint) {
    ASSERT_TRUE(matcher.match_write(fingerprint));
  }
  EXPECT_TRUE(matcher.is_exhausted());
}

}  // namespace
}  // namespace tandemkv::gateway

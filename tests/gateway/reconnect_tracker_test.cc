#include "gateway/reconnect_tracker.h"

#include <gtest/gtest.h>

namespace tandemkv::gateway {
namespace {

class ReconnectTrackerTest : public testing::Test, public Clock {
 public:
  [[nodiscard]] Instant get_time() const override { return time; }
  [[nodiscard]] Duration get_wall_time() const override { return time.time_since_epoch(); }

  Instant time;
  ReconnectTracker tracker{*this};
};

TEST_F(ReconnectTrackerTest, ReportsOnlyEarlierFlushesOfTheSameIdentity) {
  const auto first = tracker.begin_flush(1);
  const auto second = tracker.begin_flush(1);
  EXPECT_TRUE(tracker.has_flush(1, first));
  EXPECT_FALSE(tracker.has_flush(2, second));
  tracker.end_flush(1, first);
  EXPECT_FALSE(tracker.has_flush(1, first));
  EXPECT_TRUE(tracker.has_flush(1, second));
}

TEST_F(ReconnectTrackerTest, DeliversEachNoticeOnceInOrder) {
  tracker.add_notice(2, "first");
  tracker.add_notice(2, "second");
  EXPECT_EQ(tracker.take_notice(1), std::nullopt);
  EXPECT_EQ(tracker.take_notice(2), "first");
  EXPECT_EQ(tracker.take_notice(2), "second");
  EXPECT_EQ(tracker.take_notice(2), std::nullopt);
}

TEST_F(ReconnectTrackerTest, ExpiresFingerprints) {
  tracker.add_fingerprint(1, 100);
  tracker.add_fingerprint(1, 100);
  time += ReconnectTracker::fingerprint_lifetime - Duration(1);
  EXPECT_TRUE(tracker.take_fingerprint(1, 100));
  time += Duration(1);
  EXPECT_FALSE(tracker.take_fingerprint(1, 100));
  EXPECT_FALSE(tracker.has_fingerprints());
}

TEST_F(ReconnectTrackerTest, EvictsTheOldestEntryAtTheLimit) {
  for (std::uint64_t index = 0; index <= ReconnectTracker::max_entry_count; ++index) {
    tracker.add_fingerprint(0, index);
  }
  EXPECT_FALSE(tracker.take_fingerprint(0, 0));
  EXPECT_TRUE(tracker.take_fingerprint(0, 1));
}

}  // namespace
}  // namespace tandemkv::gateway

#include "client/input_queue_gauge.h"

#include <gtest/gtest.h>

#include <vector>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr Instant start_time{1s};
constexpr Duration max_delay = 100ms;

std::vector<InputQueueGauge::Stamp> stamp_requests(InputQueueGauge& gauge, std::size_t count) {
  std::vector<InputQueueGauge::Stamp> stamps(count);
  for (InputQueueGauge::Stamp& stamp : stamps) {
    stamp = gauge.stamp_request(start_time);
  }
  return stamps;
}

TEST(InputQueueGaugeTest, ReportsALongQueueOnlyWhileTheNodeWorksThroughIt) {
  InputQueueGauge gauge;
  const auto stamps = stamp_requests(gauge, 1000);
  EXPECT_FALSE(gauge.is_congested(start_time + 200ms, max_delay));
  gauge.record_reply(stamps[10], start_time + 200ms);
  EXPECT_TRUE(gauge.is_congested(start_time + 210ms, max_delay));
  EXPECT_FALSE(gauge.is_congested(start_time + 400ms, max_delay));
  gauge.record_reply(stamps[990], start_time + 400ms);
  EXPECT_FALSE(gauge.is_congested(start_time + 400ms, max_delay));
}

TEST(InputQueueGaugeTest, ReportsAShorterQueueOnlyDuringAnOverload) {
  InputQueueGauge gauge;
  Instant now = start_time;
  const auto is_congested_at = [&](Duration queue_delay) {
    const InputQueueGauge::Stamp stamp = gauge.stamp_request(now);
    stamp_requests(gauge, 1000);
    gauge.record_reply(stamp, now += queue_delay);
    return gauge.is_congested(now, max_delay);
  };
  EXPECT_FALSE(is_congested_at(80ms));
  EXPECT_TRUE(is_congested_at(120ms));
  EXPECT_TRUE(is_congested_at(80ms));
  EXPECT_FALSE(gauge.is_congested(now, 200ms));
  EXPECT_FALSE(is_congested_at(20ms));
  EXPECT_TRUE(is_congested_at(80ms));
  now += 1s;
  EXPECT_FALSE(is_congested_at(80ms));
}

TEST(InputQueueGaugeTest, IgnoresAnEarlierOverloadWhenABurstFollowsASlowReply) {
  InputQueueGauge gauge;
  gauge.record_reply(stamp_requests(gauge, 1000).front(), start_time + 2s);
  const InputQueueGauge::Stamp stamp = gauge.stamp_request(start_time + 1h);
  gauge.record_reply(stamp, stamp.time + 60ms);
  stamp_requests(gauge, 1000);
  EXPECT_FALSE(gauge.is_congested(stamp.time + 60ms, max_delay));
}

TEST(InputQueueGaugeTest, IgnoresALateReplyThatOthersHaveOvertaken) {
  InputQueueGauge gauge;
  const auto stamps = stamp_requests(gauge, 1000);
  gauge.record_reply(stamps[500], start_time + 1ms);
  gauge.record_reply(stamps[0], start_time + 900ms);
  EXPECT_FALSE(gauge.is_congested(start_time + 900ms, max_delay));
}

}  // namespace
}  // namespace tandemkv

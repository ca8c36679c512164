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

TEST(InputQueueGaugeTest, IgnoresALateReplyThatOthersHaveOvertaken) {
  InputQueueGauge gauge;
  const auto stamps = stamp_requests(gauge, 1000);
  gauge.record_reply(stamps[500], start_time + 1ms);
  gauge.record_reply(stamps[0], start_time + 900ms);
  EXPECT_FALSE(gauge.is_congested(start_time + 900ms, max_delay));
}

}  // namespace
}  // namespace tandemkv

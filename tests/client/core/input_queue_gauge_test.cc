#include "client/input_queue_gauge.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// A node that answers the requests of all clients in their order of arrival, in steps of 1 ms.
class InputQueueGaugeTest : public testing::Test {
 protected:
  struct Totals {
    int refused_count = 0;
    int answered_count = 0;
    int late_count = 0;  // Answered after more than 100 ms.
    Duration max_delay{};
    std::vector<int> answered_counts;  // By client.
  };
  struct QueuedRequest {
    std::size_t client_index = 0;
    InputQueueGauge::Stamp stamp;
  };

  // Both rates are per millisecond.
  Totals run_load(Duration duration, int offered_rate, int service_rate) {
    Totals totals{.answered_counts = std::vector<int>(gauges_.size())};
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      for (int count = 0; count < service_rate && !queue_.empty() &&
                          queue_.front().stamp.time + round_trip_ <= now_;
           ++count, queue_.pop_front()) {
        answer_request(queue_.front(), totals);
      }
      for (int count = 0; count < offered_rate && queue_.size() < max_unanswered_count_; ++count) {
        const std::size_t index = random_() % gauges_.size();
        if (gauges_[index].admit_request(now_, timeout_)) {
          queue_.push_back({index, gauges_[index].stamp_request(now_)});
        } else {
          ++totals.refused_count;
        }
      }
    }
    return totals;
  }

  void answer_request(const QueuedRequest& request, Totals& totals) {
    const Duration delay = now_ - request.stamp.time;
    if (delay >= timeout_) {
      gauges_[request.client_index].record_late_reply(timeout_, now_);
      return;
    }
    gauges_[request.client_index].record_reply(request.stamp, now_, is_client_late_);
    ++totals.answered_count;
    ++totals.answered_counts[request.client_index];
    totals.late_count += delay > 100ms ? 1 : 0;
    totals.max_delay = std::max(totals.max_delay, delay);
  }

  std::vector<InputQueueGauge> gauges_{1};
  std::deque<QueuedRequest> queue_;
  std::mt19937 random_{1};
  Instant now_{1h};
  Duration timeout_ = 2s;
  Duration round_trip_ = 1ms;
  bool is_client_late_ = false;
  std::size_t max_unanswered_count_ = SIZE_MAX;
};

TEST_F(InputQueueGaugeTest, KeepsAnOverloadedNodeBusyWithAShortQueue) {
  for (const int offered_rate : {25, 40, 100}) {
    run_load(4s, offered_rate, 20);
    const Totals totals = run_load(5s, offered_rate, 20);
    EXPECT_EQ(totals.answered_count, 100'000) << "offered_rate=" << offered_rate;
    EXPECT_LE(totals.max_delay, 30ms) << "offered_rate=" << offered_rate;
    run_load(100ms, 10, 20);
    EXPECT_EQ(run_load(1s, 10, 20).refused_count, 0);
  }
}

TEST_F(InputQueueGaugeTest, SharesAnOverloadedNodeAmongFewOrThousandsOfClients) {
  for (const int client_count : {10, 200, 2000}) {
    SCOPED_TRACE(testing::Message() << "client_count=" << client_count);
    queue_.clear();
    gauges_.assign(client_count, {});
    run_load(1s, 10, 20);
    run_load(6s, 40, 20);
    const Totals totals = run_load(10s, 40, 20);
    EXPECT_GE(totals.answered_count, 190'000);
    EXPECT_LE(totals.late_count, totals.answered_count / 100);
    EXPECT_GE(std::ranges::min(totals.answered_counts), totals.answered_count / client_count / 4);
    run_load(6s, 10, 20);
    EXPECT_EQ(run_load(2s, 10, 20).refused_count, 0);
  }
}

TEST_F(InputQueueGaugeTest, AddsALongRoundTripToTheWindow) {
  round_trip_ = 80ms;
  run_load(4s, 40, 20);
  const Totals totals = run_load(5s, 40, 20);
  EXPECT_GE(totals.answered_count, 95'000);
  EXPECT_LE(totals.max_delay, 120ms);
}

TEST_F(InputQueueGaugeTest, RecoversIfTheRoundTripRisesDuringAnOverload) {
  run_load(4s, 40, 20);
  round_trip_ = 80ms;
  run_load(160s, 10, 20);
  EXPECT_EQ(run_load(1s, 10, 20).refused_count, 0);
}

TEST_F(InputQueueGaugeTest, RefusesNothingAfterAStallOrABurstThatFollowsAnEarlierOverload) {
  ASSERT_GT(run_load(2s, 40, 20).refused_count, 0);
  run_load(1s, 16, 20);
  EXPECT_EQ(run_load(600ms, 16, 0).refused_count, 0);
  EXPECT_EQ(run_load(4s, 16, 20).refused_count, 0);
  EXPECT_EQ(run_load(1ms, 15'000, 20).refused_count, 0);
  EXPECT_EQ(run_load(4s, 16, 20).refused_count, 0);
}

TEST_F(InputQueueGaugeTest, RefusesNothingWhileANodeIsSlowOrStallsTwiceWithinASecond) {
  for (const int client_count : {1, 15, 2000}) {
    queue_.clear();
    gauges_.assign(client_count, {});
    int refused_count = run_load(1s, 12, 20).refused_count;
    for (const int service_rate : {0, 2, 6}) {
      refused_count += run_load(500ms, 12, service_rate).refused_count;
      refused_count += run_load(2s, 12, 20).refused_count;
      refused_count += run_load(300ms, 12, service_rate).refused_count;
      refused_count += run_load(100ms, 12, 20).refused_count;
      refused_count += run_load(300ms, 12, service_rate).refused_count;
      refused_count += run_load(2s, 12, 20).refused_count;
    }
    EXPECT_EQ(refused_count, 0) << "client_count=" << client_count;
  }
}

TEST_F(InputQueueGaugeTest, RefusesNothingToAProgramThatWaitsForItsReplies) {
  max_unanswered_count_ = 10'000;
  const Totals totals = run_load(5s, 10'000, 20);
  EXPECT_GT(totals.max_delay, timeout_ / 8);
  EXPECT_EQ(totals.refused_count, 0);
}

TEST_F(InputQueueGaugeTest, AdmitsRequestsWithALongerTimeoutAndThoseForASilentNode) {
  run_load(4s, 40, 20);
  EXPECT_FALSE(gauges_[0].admit_request(now_, timeout_));
  EXPECT_TRUE(gauges_[0].admit_request(now_, 30s));
  EXPECT_TRUE(gauges_[0].admit_request(now_ + timeout_ / 8, timeout_));
}

TEST_F(InputQueueGaugeTest, RefusesWhatWaitedInItsSessionOnlyBehindAStandingQueue) {
  max_unanswered_count_ = 4000;
  run_load(1s, 10, 20);
  EXPECT_TRUE(gauges_[0].admit_request(now_, timeout_, 1500ms));
  ASSERT_EQ(run_load(3s, 4000, 20).refused_count, 0);
  EXPECT_TRUE(gauges_[0].admit_request(now_, timeout_, 500ms));
  EXPECT_FALSE(gauges_[0].admit_request(now_, timeout_, 1500ms));
  run_load(300ms, 0, 20);
  EXPECT_TRUE(gauges_[0].admit_request(now_, timeout_));
  EXPECT_FALSE(gauges_[0].admit_request(now_, timeout_, 50ms));
}

TEST_F(InputQueueGaugeTest, DoesNotBlameTheNodeForASessionsWaitInAFailover) {
  max_unanswered_count_ = 2000;
  run_load(1s, 10, 20);
  run_load(1300ms, 2000, 20);
  EXPECT_TRUE(gauges_[0].admit_request(now_, timeout_, 1800ms));
}

TEST_F(InputQueueGaugeTest, LateClientRefusesOnlyRequestsThatRiskTheirTimeout) {
  run_load(1s, 10, 20);
  is_client_late_ = true;
  Totals totals = run_load(3s, 10, 7);
  EXPECT_GT(totals.max_delay, 800ms);
  EXPECT_EQ(totals.refused_count, 0);
  is_client_late_ = false;
  EXPECT_EQ(run_load(3s, 10, 20).refused_count, 0);

  is_client_late_ = true;
  run_load(5s, 10, 5);
  totals = run_load(5s, 10, 5);
  EXPECT_EQ(totals.answered_count, 5 * 5000);
  EXPECT_LE(totals.max_delay, 30ms);
}

TEST_F(InputQueueGaugeTest, SmallClientsStopRefusingSoonAfterAnOverload) {
  gauges_.assign(2000, {});
  run_load(5s, 4, 20);
  ASSERT_GT(run_load(6s, 4, 3).refused_count, 0);
  run_load(4s, 4, 20);
  const auto count = std::ranges::count_if(
      gauges_, [&](InputQueueGauge& gauge) { return !gauge.admit_request(now_, timeout_, 50ms); });
  EXPECT_LE(count, gauges_.size() / 100);
}

TEST_F(InputQueueGaugeTest, IgnoresALateReplyThatOthersHaveOvertaken) {
  const InputQueueGauge::Stamp late_stamp = gauges_[0].stamp_request(now_);
  run_load(4s, 40, 20);
  run_load(100ms, 0, 20);
  gauges_[0].record_reply(late_stamp, now_);
  EXPECT_TRUE(gauges_[0].admit_request(now_, timeout_));
}

}  // namespace
}  // namespace tandemkv

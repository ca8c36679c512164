#include "client/closed_loop_detector.h"

#include <gtest/gtest.h>

#include <queue>
#include <random>

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// Returns the share of submissions that count as a closed loop. Without a rate, each reply causes
// the next submission. Replies arrive in groups, at multiples of 200 us.
double measure_closed_share(int concurrency, double requests_per_second) {
  constexpr int submission_count = 50000;
  std::mt19937_64 random(1);
  std::exponential_distribution<double> interval_us(std::max(requests_per_second, 1.0) / 1e6);
  std::priority_queue<std::pair<double, bool>, std::vector<std::pair<double, bool>>, std::greater<>>
      events;
  for (int count = 0; count < concurrency; ++count) {
    events.emplace(0, true);
  }
  ClosedLoopDetector detector;
  std::size_t unanswered_count = 0;
  int closed_count = 0;
  for (int count = 0; count < submission_count; events.pop()) {
    const auto [time_us, is_submission] = events.top();
    const Instant now{Duration(static_cast<Duration::rep>(time_us))};
    if (!is_submission) {
      detector.record_answer(--unanswered_count, now);
      if (requests_per_second == 0) {
        events.emplace(time_us + 10, true);
      }
      continue;
    }
    ++count;
    detector.record_submission(++unanswered_count, now);
    closed_count += detector.is_closed_loop(now) ? 1 : 0;
    events.emplace(std::ceil((time_us + 30) / 200) * 200, false);
    if (requests_per_second > 0) {
      events.emplace(time_us + interval_us(random), true);
    }
  }
  return static_cast<double>(closed_count) / submission_count;
}

TEST(ClosedLoopDetectorTest, DetectsProgramsThatWaitForReplies) {
  for (const int concurrency : {1, 2, 16, 64}) {
    EXPECT_GT(measure_closed_share(concurrency, 0), 0.95) << "concurrency=" << concurrency;
  }
}

TEST(ClosedLoopDetectorTest, IgnoresIndependentArrivals) {
  for (const double rate : {50, 1000, 5000, 20000, 200000}) {
    EXPECT_EQ(measure_closed_share(1, rate), 0) << "rate=" << rate;
  }
}

}  // namespace
}  // namespace tandemkv

#include "client/closed_loop_detector.h"

#include <gtest/gtest.h>

#include <map>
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
  SessionId last_session = 0;  // No session is used twice.
  int closed_count = 0;
  for (int count = 0; count < submission_count; events.pop()) {
    const auto [time_us, is_submission] = events.top();
    const Instant now{Duration(static_cast<Duration::rep>(time_us))};
    if (!is_submission) {
      detector.record_answer(++last_session, --unanswered_count, now);
      if (requests_per_second == 0) {
        events.emplace(time_us + 10, true);
      }
      continue;
    }
    ++count;
    detector.record_submission(++last_session, ++unanswered_count, now);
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

// The sessions submit in turn, 25 us apart. Each reply takes a pseudorandom time of up to 100 us.
bool is_round_robin_closed(SessionId session_count) {
  ClosedLoopDetector detector;
  std::mt19937_64 random(1);
  std::multimap<Instant, SessionId> replies;
  Instant now;
  for (SessionId index = 0; index < 2000; ++index, now += 25us) {
    for (; !replies.empty() && replies.begin()->first <= now; replies.erase(replies.begin())) {
      detector.record_answer(replies.begin()->second, replies.size() - 1, replies.begin()->first);
    }
    replies.emplace(now + Duration(random() % 100), index % session_count);
    detector.record_submission(index % session_count, replies.size(), now);
  }
  return detector.is_closed_loop(now);
}

TEST(ClosedLoopDetectorTest, DetectsAProgramThatIsSlowerThanItsReplies) {
  EXPECT_TRUE(is_round_robin_closed(16));
  EXPECT_FALSE(is_round_robin_closed(1000));
}

TEST(ClosedLoopDetectorTest, IgnoresIndependentArrivals) {
  for (const double rate : {50, 1000, 5000, 20000, 200000}) {
    EXPECT_EQ(measure_closed_share(1, rate), 0) << "rate=" << rate;
  }
}

}  // namespace
}  // namespace tandemkv

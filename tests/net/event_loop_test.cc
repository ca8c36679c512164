#include "runtime/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <numeric>
#include <thread>

#include "runtime/polling_policy.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

TEST(EventLoopTest, SpacesIterationsUnlessAHookIsDue) {
  EventLoop loop;
  loop.run_iteration();
  const Instant start_time = loop.get_time();
  loop.set_iteration_interval(30ms);
  loop.wake_up();
  loop.run_iteration();
  EXPECT_GE(loop.get_time() - start_time, 30ms);
  // The test would time out if this iteration waited.
  loop.set_iteration_interval(1h);
  loop.add_work_hook([&] { return loop.get_time(); });
  loop.run_iteration();
}

TEST(EventLoopTest, SleepsUntilTheTimeThatAHookReturns) {
  EventLoop loop;
  const Instant deadline = loop.get_time() + 30ms;
  int iteration_count = 0;
  loop.add_work_hook([&] {
    ++iteration_count;
    if (loop.get_time() >= deadline) {
      loop.request_stop();
    }
    return deadline;
  });
  loop.run_until_stopped();
  EXPECT_GE(loop.get_time(), deadline);
  EXPECT_LE(iteration_count, 3);
}

TEST(EventLoopTest, RunsTasksFromAnotherThreadInOrder) {
  EventLoop loop;
  std::vector<int> expected(50000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> actual;
  const std::jthread producer([&] {
    for (const int number : expected) {
      loop.post_task([&actual, number] { actual.push_back(number); });
    }
    loop.post_task([&] { loop.request_stop(); });
  });
  loop.run_until_stopped();
  EXPECT_EQ(actual, expected);
}

TEST(EventLoopTest, LosesNoWakeUpBetweenPollingAndSleeping) {
  for (const Duration poll_duration : {0us, 20us}) {
    EventLoop loop(poll_duration);
    std::atomic<int> completed_count = 0;
    const std::jthread runner([&] { loop.run_until_stopped(); });
    bool has_stalled = false;
    for (int number = 1; number <= 2000 && !has_stalled; ++number) {
      loop.post_task([&] { ++completed_count; });
      const auto deadline = std::chrono::steady_clock::now() + 10s;
      while (completed_count < number && !has_stalled) {
        std::this_thread::yield();
        has_stalled = std::chrono::steady_clock::now() > deadline;
      }
    }
    EXPECT_FALSE(has_stalled);
    loop.request_stop();
  }
}

TEST(EventLoopTest, DropsTheEventOfADescriptorWhoseNumberWasReused) {
  struct ReplacingHandler : EventLoop::DescriptorHandler {
    void handle_events(int descriptor, std::uint32_t) override {
      ++call_count;
      FileDescriptor& other = files[files[0].get_number() == descriptor ? 1 : 0];
      loop.unwatch_descriptor(other.get_number());
      other = {};
      other = FileDescriptor(::eventfd(0, 0));
      EXPECT_TRUE(loop.watch_descriptor(other.get_number(), EPOLLIN, *this));
    }
    EventLoop loop;
    std::array<FileDescriptor, 2> files;
    int call_count = 0;
  } handler;
  for (FileDescriptor& file : handler.files) {
    file = FileDescriptor(::eventfd(1, 0));
    ASSERT_TRUE(handler.loop.watch_descriptor(file.get_number(), EPOLLIN, handler));
  }
  handler.loop.run_iteration(0us);
  EXPECT_EQ(handler.call_count, 1);
}

TEST(PollingPolicyTest, PollsOnlyWhileWaitsAreShort) {
  PollingPolicy policy(50us);
  const auto choose_after_waits = [&](Duration wait) {
    for (int count = 0; count < 20; ++count) {
      policy.record_wait(wait);
    }
    return policy.choose_poll_duration(Instant());
  };
  EXPECT_EQ(policy.choose_poll_duration(Instant()), 0us);
  EXPECT_EQ(choose_after_waits(10us), 50us);
  EXPECT_EQ(choose_after_waits(20ms), 0us);
  EXPECT_EQ(choose_after_waits(10us), 50us);
}

}  // namespace
}  // namespace tandemkv

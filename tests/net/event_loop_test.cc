#include "runtime/event_loop.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <future>
#include <mutex>
#include <numeric>
#include <thread>

#include "runtime/file_operations.h"
#include "runtime/polling_policy.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// A log whose reader stalls.
class SlowSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  std::promise<void> first_message;

 private:
  void sink_it_(const spdlog::details::log_msg& /*message*/) override {
    first_message.set_value();
    std::this_thread::sleep_for(200ms);
  }
  void flush_() override {}
};

void run_task_during_exit() {
  const auto sink = std::make_shared<SlowSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink));
  const std::future<void> first_message = sink->first_message.get_future();
  EventLoop loop;
  std::thread([] { exit_on_storage_error("cannot write"); }).detach();
  first_message.wait();
  loop.post_task([] { std::_Exit(2); });
  loop.run_until_stopped();
}

TEST(EventLoopDeathTest, RunsNothingWhileAStorageErrorIsLogged) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run_task_during_exit(), testing::ExitedWithCode(1), "");
}

TEST(EventLoopTest, DeferredWakeUpTakesEffectAtTheDeadline) {
  EventLoop loop;
  loop.run_iteration();
  const Instant start_time = loop.get_time();
  loop.defer_wake_ups_while([] { return true; });
  bool has_run = false;
  loop.post_task([&] { has_run = true; });
  loop.run_iteration(30ms);
  EXPECT_GE(loop.get_time() - start_time, 30ms);
  EXPECT_TRUE(has_run);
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

TEST(EventLoopTest, KeepsADeadlineThatOutlastsSeveralSleeps) {
  struct DrainingHandler : EventLoop::DescriptorHandler {
    void handle_events(int descriptor, std::uint32_t) override {
      eventfd_t value = 0;
      ::eventfd_read(descriptor, &value);
    }
  } handler;
  EventLoop loop;
  const FileDescriptor event(::eventfd(0, EFD_NONBLOCK));
  ASSERT_TRUE(loop.watch_descriptor(event.get_number(), EPOLLIN, handler));
  Instant deadline;
  loop.add_work_hook([&] { return deadline; });
  const auto interrupt_sleeps = [&](Duration timeout) {
    deadline = loop.get_time() + timeout;
    for (int count = 0; count < 4; ++count) {
      ::eventfd_write(event.get_number(), 1);
      loop.run_iteration();
    }
  };
  interrupt_sleeps(30min);
  loop.run_iteration(1ms);  // An earlier timeout still ends the sleep.
  EXPECT_LT(loop.get_time(), deadline);
  for (int round = 0; round < 2; ++round) {
    interrupt_sleeps(20ms);
    loop.run_iteration();
    EXPECT_GE(loop.get_time(), deadline);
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

TEST(PollingPolicyTest, PollsOnlyWhileWaitsAreShortAndEventsAreSequential) {
  PollingPolicy policy(50us);
  const auto choose_after_waits = [&](Duration wait, std::size_t event_count = 1) {
    for (int count = 0; count < 20; ++count) {
      policy.record_wait(wait, event_count);
    }
    return policy.choose_poll_duration(Instant());
  };
  EXPECT_EQ(policy.choose_poll_duration(Instant()), 0us);
  EXPECT_EQ(choose_after_waits(10us), 50us);
  EXPECT_EQ(choose_after_waits(20ms), 0us);
  EXPECT_EQ(choose_after_waits(10us), 50us);
  EXPECT_EQ(choose_after_waits(10us, 2), 0us);
}

}  // namespace
}  // namespace tandemkv

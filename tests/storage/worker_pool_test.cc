#include "runtime/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "runtime/event_loop.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class WorkerPoolTest : public testing::TestWithParam<std::size_t> {};

TEST_P(WorkerPoolTest, StartsNoJobWhileResultsFillLimitAndCompletesAllJobs) {
  constexpr std::size_t thread_count = 4;
  constexpr std::size_t job_count = 200;
  constexpr std::size_t max_result_bytes = 1000;
  const std::size_t result_bytes = GetParam();
  EventLoop loop;
  std::atomic<std::size_t> started_count = 0;
  std::size_t completed_count = 0;
  WorkerPool pool(loop, "test", thread_count, ThreadPriority::Foreground, max_result_bytes);
  for (std::size_t index = 0; index < job_count; ++index) {
    pool.submit_sized_job(
        [&] {
          ++started_count;
          return result_bytes;
        },
        [&] { ++completed_count; });
  }

  // The bound holds after any delay. This one lets a pool without the bound exceed it.
  std::this_thread::sleep_for(100ms);
  EXPECT_LE(started_count, max_result_bytes / result_bytes + thread_count);
  while (completed_count < job_count) {
    loop.run_iteration(100ms);
  }
  EXPECT_EQ(started_count, job_count);
}

TEST(WorkerPoolSchedulingTest, ShortensSliceOfForegroundThreadsOnly) {
  const std::uint64_t default_slice_ns = read_thread_scheduling().slice_ns;
  if (default_slice_ns == 0) {
    GTEST_SKIP() << "the kernel has no per-thread time slice";
  }
  const auto get_slice_ns = [](ThreadPriority priority) {
    EventLoop loop;
    WorkerPool pool(loop, "test", 1, priority);
    std::uint64_t slice_ns = 0;
    pool.submit_job([&] { slice_ns = read_thread_scheduling().slice_ns; },
                    [&] { loop.request_stop(); });
    loop.run_until_stopped();
    return slice_ns;
  };
  // The threads of a node inherit the slice of its loop.
  std::jthread([&] {
    set_thread_priority(ThreadPriority::EventLoop);
    EXPECT_EQ(read_thread_scheduling().slice_ns, event_loop_slice_ns);
    EXPECT_EQ(get_slice_ns(ThreadPriority::Foreground), foreground_slice_ns);
    EXPECT_EQ(get_slice_ns(ThreadPriority::Background), default_slice_ns);
  }).join();
}

// The second size exceeds max_result_bytes by itself.
INSTANTIATE_TEST_SUITE_P(, WorkerPoolTest, testing::Values(100, 5000));

}  // namespace
}  // namespace tandemkv

#include "runtime/background_gate.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <atomic>
#include <semaphore>
#include <thread>

#include "common/priority_mutex.h"
#include "runtime/core_affinity.h"
#include "store/posix/congestion_pause.h"
#include "store/store_batch.h"
#include "tests/storage/store_support.h"
#include "tests/support/process.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

// Returns the share of the time that a loop without idle time grants.
double compute_granted_share(double backlog_ratio, SliceBudget::Time iteration_time) {
  constexpr int iteration_count = 10'000;
  SliceBudget budget;
  budget.set_backlog_ratio(backlog_ratio);
  SliceBudget::Time granted_time{};
  for (int index = 0; index < iteration_count; ++index) {
    const SliceBudget::Time slice = budget.record_busy_time(iteration_time);
    const auto min_slice = backlog_ratio > 1 ? SliceBudget::long_slice : SliceBudget::short_slice;
    EXPECT_TRUE(slice == 0us || (slice >= min_slice && slice <= min_slice + iteration_time))
        << slice.count();
    budget.record_open_time(slice);
    granted_time += slice;
  }
  return granted_time / (granted_time + iteration_count * iteration_time);
}

TEST(SliceBudgetTest, GrantsShareThatFollowsBacklog) {
  for (const auto iteration_time : {20us, 300us, 4000us}) {
    EXPECT_NEAR(compute_granted_share(0, iteration_time), SliceBudget::min_share, 0.001);
    EXPECT_NEAR(compute_granted_share(0.5, iteration_time), 0.13, 0.001);
    EXPECT_NEAR(compute_granted_share(1, iteration_time), SliceBudget::late_share, 0.001);
    EXPECT_NEAR(compute_granted_share(7, iteration_time), SliceBudget::max_share, 0.001);
  }
}

TEST(SliceBudgetTest, CountsRecentIdleTimeTowardShare) {
  SliceBudget budget;
  budget.record_open_time(1h);
  EXPECT_EQ(budget.record_busy_time(8ms), 0us);
  EXPECT_GT(budget.record_busy_time(1ms), 0us);
}

TEST(SliceBudgetTest, ForgetsBackwardStepOfClock) {
  SliceBudget budget;
  EXPECT_EQ(budget.record_busy_time(-1h), 0us);
  EXPECT_GT(budget.record_busy_time(9ms), 0us);
}

TEST(SliceBudgetTest, AccumulatesNoUnusedCredit) {
  SliceBudget budget;
  for (int index = 0; index < 1000; ++index) {
    EXPECT_LT(budget.record_busy_time(100us), 2 * SliceBudget::short_slice);
  }
}

// The test's thread is the loop. It is pinned, and new threads inherit its core.
class BackgroundGateTest : public testing::Test {
 protected:
  BackgroundGateTest() { EXPECT_TRUE(pin_thread(cores_.front()).is_ok()); }
  ~BackgroundGateTest() override {
    eventfd_t count = 0;
    ::eventfd_read(event_.get_number(), &count);
    gate_.begin_wait(1h);
    thread_ = {};
    set_thread_cores(0, cores_);
  }

  void start_thread(const std::function<void()>& run_step = [] {}) {
    std::binary_semaphore attached(0);
    thread_ = std::jthread([this, &attached, run_step](const std::stop_token& stop_token) {
      gate_.attach_thread();
      for (attached.release(); !stop_token.stop_requested(); ++step_count_) {
        yield_if_due();
        run_step();
      }
    });
    attached.acquire();
    gate_.grant_due_slice();
  }

  // A parked thread may still be about to see the last opening.
  void expect_parked_thread() {
    ASSERT_TRUE(wait_until([&] {
      const std::uint64_t old_count = step_count_;
      std::this_thread::sleep_for(20ms);
      return gate_.has_parked_threads() && step_count_ == old_count;
    }));
  }

  void expect_running_thread() {
    const std::uint64_t expected_count = step_count_ + 100 * units_per_yield_check;
    ASSERT_TRUE(wait_until([&] { return step_count_ >= expected_count; }));
  }

  const std::vector<unsigned> cores_ = list_allowed_cores();
  const FileDescriptor event_{::eventfd(0, EFD_NONBLOCK)};
  BackgroundGate gate_{event_.get_number(), /*stall_timeout=*/1h};
  std::atomic<std::uint64_t> step_count_ = 0;
  std::jthread thread_;
};

TEST_F(BackgroundGateTest, ThreadRunsOnlyWhileLoopWaits) {
  start_thread();
  expect_parked_thread();
  gate_.begin_wait(1h);
  expect_running_thread();
  gate_.end_wait();
  expect_parked_thread();
}

TEST_F(BackgroundGateTest, ThreadParksAtTimeoutOfWait) {
  start_thread();
  gate_.begin_wait(1ms);
  expect_parked_thread();
}

TEST_F(BackgroundGateTest, ThreadParksWhenWaitingLoopHasEvent) {
  start_thread();
  gate_.begin_wait(1h);
  expect_running_thread();
  ::eventfd_write(event_.get_number(), 1);
  expect_parked_thread();
}

TEST_F(BackgroundGateTest, LoopThatNeverWaitsGrantsSlices) {
  start_thread();
  for (int round = 0; round < 3; ++round) {
    expect_parked_thread();
    const std::uint64_t old_count = step_count_;
    EXPECT_TRUE(wait_until([&] {
      gate_.grant_due_slice();
      return step_count_ > old_count;
    }));
  }
}

TEST_F(BackgroundGateTest, SliceEndsAlthoughThreadBlocks) {
  std::atomic<bool> is_disk_hung = false;
  std::atomic<bool> is_blocked = false;
  start_thread([&] {
    is_blocked = is_disk_hung.load();
    is_disk_hung.wait(true);
  });
  expect_parked_thread();
  is_disk_hung = true;
  EXPECT_TRUE(wait_until([&] {
    gate_.grant_due_slice();
    return is_blocked.load();
  }));
  is_disk_hung = false;
  is_disk_hung.notify_all();
  gate_.begin_wait(1h);
  thread_ = {};
}

TEST_F(BackgroundGateTest, ThreadOnAnotherCoreIgnoresGate) {
  if (cores_.size() < 2) {
    GTEST_SKIP() << "there is only one core";
  }
  start_thread();
  expect_parked_thread();
  cpu_set_t core_set{};
  CPU_SET(cores_.back(), &core_set);
  ASSERT_EQ(::pthread_setaffinity_np(thread_.native_handle(), sizeof core_set, &core_set), 0);
  gate_.grant_due_slice();
  expect_running_thread();
}

TEST_F(BackgroundGateTest, ParkedTimeIsNoCongestionOfTheDisk) {
  std::chrono::nanoseconds max_wait_time{};
  std::optional<ThreadClocks> clocks;
  start_thread([&] {
    const ThreadClocks end = ThreadClocks::read_clocks();
    max_wait_time =
        std::max(max_wait_time, end.core_wait_time - clocks.value_or(end).core_wait_time);
    clocks = end;
  });
  gate_.begin_wait(1h);
  expect_running_thread();
  gate_.end_wait();
  expect_parked_thread();
  std::this_thread::sleep_for(100ms);
  gate_.begin_wait(1h);
  expect_running_thread();
  thread_ = {};
  EXPECT_GE(max_wait_time, 100ms);  // compute_congestion_pause subtracts it.
}

TEST_F(BackgroundGateTest, HolderOfAwaitedMutexDoesNotPark) {
  PriorityMutex outer_mutex;
  PriorityMutex inner_mutex;
  std::atomic<bool> is_locked = false;
  std::atomic<bool> may_finish = false;
  start_thread([&] {
    if (!is_locked) {
      const std::lock_guard outer_lock(outer_mutex);
      const std::lock_guard inner_lock(inner_mutex);
      is_locked = true;
      for (int remaining_count = 1000; remaining_count > 0; remaining_count -= may_finish ? 1 : 0) {
        yield_before_long_step();
      }
    }
  });
  gate_.begin_wait(1h);
  EXPECT_TRUE(wait_until([&] { return is_locked.load(); }));
  gate_.end_wait();
  expect_parked_thread();
  may_finish = true;
  std::atomic<bool> has_acquired = false;
  std::jthread waiter([&] {
    const std::lock_guard lock(outer_mutex);
    has_acquired = true;
  });
  // A wait without a duration wakes the holder, and leaves the gate closed.
  EXPECT_TRUE(wait_until([&] {
    gate_.begin_wait(0us);
    return has_acquired.load();
  }));
  gate_.begin_wait(1h);
  waiter.join();
  thread_ = {};
}

TEST(YieldPointTest, GrowingBufferYieldsWhileItCopies) {
  struct CountingHandler final : YieldHandler {
    void yield_core() override { ++yield_count; }
    std::size_t yield_count = 0;
  } handler;
  std::string contents;
  for (int index = 0; contents.size() < 4 * mebibyte; ++index) {
    contents += std::to_string(index);
  }
  ByteBuffer buffer;
  buffer.append_bytes(contents);
  thread_yield_state = {&handler, 0};
  buffer.reserve_tail(1);
  thread_yield_state = {};
  EXPECT_GE(handler.yield_count, contents.size() / (128 * kibibyte));
  EXPECT_TRUE(buffer.get_view() == contents);
}

TEST_F(BackgroundGateTest, LoopCanJoinParkedThread) {
  BackgroundGate gate(event_.get_number());
  std::atomic<bool> has_parked = false;
  std::jthread thread([&] {
    gate.attach_thread();
    for (int remaining_count = 100'000; remaining_count > 0;
         remaining_count -= has_parked ? 1 : 0) {
      yield_before_long_step();
    }
  });
  has_parked = wait_until([&] {
    gate.grant_due_slice();
    return gate.has_parked_threads();
  });
  thread.join();
}

Pairs make_gate_pairs(std::size_t pair_count) {
  Pairs pairs;
  for (std::size_t index = 0; index < pair_count; ++index) {
    pairs.emplace_back(make_record_prefix(fmt::format("{:08}", index * 7919 % pair_count)) + "f",
                       "value");
  }
  return pairs;
}

TEST_F(BackgroundGateTest, StoreParksAndFinishesBatchBesideSaturatedLoop) {
  const TemporaryDirectory directory(memory_directory);
  EventLoop loop;
  const auto store = std::move(*open_table_store({.directory = directory.get_path()}, loop));
  // The loop never sleeps, and no iteration takes as long as the gate's stall_timeout.
  bool has_parked = false;
  loop.add_work_hook([&] {
    has_parked |= loop.get_background_gate().has_parked_threads();
    return Instant();
  });
  bool is_durable = false;
  store->write_batch(make_batch(make_gate_pairs(100'000)), [&] { is_durable = true; });
  while (!is_durable) {
    loop.run_iteration();
  }
  EXPECT_TRUE(has_parked);
}

class YieldCounter final : public YieldHandler {
 public:
  // Returns the units that run_work has reported.
  std::int64_t count_units(const std::function<void()>& run_work) {
    check_count_ = 0;
    thread_yield_state = {this, 0};
    run_work();
    thread_yield_state = {};
    return check_count_ * (units_per_yield_check + 1);
  }
  void yield_core() override { ++check_count_; }

 private:
  std::int64_t check_count_ = 0;
};

TEST(YieldPointTest, SortingWritingAndReadingYieldForEveryPair) {
  constexpr std::int64_t pair_count = 20'000;
  const Pairs pairs = make_gate_pairs(pair_count);
  const StoreBatch batch = make_batch(pairs);
  SimulatedStoreDriver driver(/*has_table_store=*/true);
  driver.reopen_store();
  YieldCounter counter;
  const std::int64_t sort_units = counter.count_units([&] { sort_pairs(batch.pairs.get_view()); });
  // Two passes decode the pairs, one reads their digits, and one emits them.
  EXPECT_GE(sort_units, 4 * pair_count);
  EXPECT_GE(counter.count_units([&] { driver.write_pairs(pairs); }), sort_units + pair_count);
  EXPECT_GE(counter.count_units([&] { driver.scan_pairs(get_all_keys(), SIZE_MAX); }), pair_count);
}

}  // namespace
}  // namespace tandemkv

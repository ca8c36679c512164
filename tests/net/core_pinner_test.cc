#include "runtime/core_pinner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

TEST(CoreAffinityTest, ReadsTheCoreOfAThread) {
  std::jthread([] {
    ::pthread_setname_np(::pthread_self(), "a) b");
    for (const unsigned core : list_allowed_cores()) {
      ASSERT_TRUE(pin_thread(core).is_ok());
      EXPECT_EQ(read_thread_core(::gettid()), core);
    }
  }).join();
}

TEST(CorePinnerTest, FollowsTheStolenTimeOfAFixedCore) {
  const TemporaryDirectory directory(memory_directory);
  const std::filesystem::path statistics_path = directory.get_path() / "stat";
  const std::vector<unsigned> cores = list_allowed_cores();
  // The pinner restricts the thread that constructs it.
  std::jthread([&] {
    const CorePinner pinner(cores.front(), "wal", {}, statistics_path);
    int user_ticks = 0;
    int stolen_ticks = 0;
    for (const int stolen_percent : {75, 25}) {
      const auto deadline = std::chrono::steady_clock::now() + 60s;
      while (pinner.get_stolen_share() != stolen_percent / 100.0) {
        ASSERT_LT(std::chrono::steady_clock::now(), deadline) << pinner.get_stolen_share();
        user_ticks += 100 - stolen_percent;
        stolen_ticks += stolen_percent;
        std::string statistics = "cpu\n";
        for (const unsigned core : cores) {
          statistics +=
              fmt::format("cpu{} {} 0 0 0 0 0 0 {} 0 0\n", core, user_ticks, stolen_ticks);
        }
        ASSERT_TRUE(replace_file(statistics_path, statistics).is_ok());
        std::this_thread::sleep_for(10ms);
      }
    }
  }).join();
}

}  // namespace
}  // namespace tandemkv

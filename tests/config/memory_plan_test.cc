#include "common/memory_plan.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

class CgroupLimitTest : public testing::Test {
 protected:
  void write_file(const std::string& name, std::string_view text) {
    const std::filesystem::path path = root_.get_path() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }

  TemporaryDirectory root_;
};

TEST_F(CgroupLimitTest, FindsTheLowestLimitOfTheAncestorsInVersion2) {
  EXPECT_EQ(find_cgroup_memory_limit(root_.get_path()), std::nullopt);
  write_file("proc/self/cgroup", "0::/system.slice/tandemkv@1.service\n");
  write_file("proc/self/mountinfo", "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 none rw\n");
  write_file("sys/fs/cgroup/system.slice/tandemkv@1.service/memory.max", "max\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_.get_path()), std::nullopt);
  write_file("sys/fs/cgroup/system.slice/memory.max", "2000\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_.get_path()), 2000);
  write_file("sys/fs/cgroup/system.slice/tandemkv@1.service/memory.high", "1000\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_.get_path()), 1000);
}

TEST_F(CgroupLimitTest, FindsTheLimitOfAContainerInVersion1) {
  write_file("proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/abc\n0::/\n");
  write_file("proc/self/mountinfo",
             "40 36 0:36 /docker/abc /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_.get_path()), std::nullopt);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n");
  EXPECT_EQ(find_cgroup_memory_limit(root_.get_path()), 3000);
}

TEST(MemoryPlanTest, CgroupLowersOnlyTheDefault) {
  Settings settings;
  EXPECT_TRUE(fit_to_memory_limit(settings, 8192 * mebibyte).is_ok());
  EXPECT_EQ(settings.memory_bytes, 4096 * mebibyte);
  EXPECT_TRUE(fit_to_memory_limit(settings, 1100 * mebibyte).is_ok());
  EXPECT_EQ(settings.memory_bytes, 1000 * mebibyte);
  EXPECT_EQ(settings.cache_bytes, 311 * mebibyte);
  EXPECT_THAT(fit_to_memory_limit(settings, 900 * mebibyte).message,
              HasSubstr("does not fit the 900 MiB of the machine or cgroup: it is 1000 MiB"));

  settings = {.cache_bytes = 1024 * mebibyte};
  EXPECT_THAT(fit_to_memory_limit(settings, 1100 * mebibyte).message,
              HasSubstr("1024 for cache_bytes"));
}

TEST(MemoryPlanTest, AcceptsTheDefaultsOfEverySize) {
  for (std::size_t size = min_memory_bytes; size < 1000000 * mebibyte; size += size / 7) {
    EXPECT_EQ(check_memory_plan({.memory_bytes = size}).message, "");
  }
}

TEST(MemoryPlanTest, RefusesLimitsThatTotalMoreThanMemoryBytes) {
  EXPECT_THAT(check_memory_plan({.max_waiting_bytes = 576 * mebibyte}).message,
              HasSubstr("2304 for 4 * max_waiting_bytes"));
}

}  // namespace
}  // namespace tandemkv

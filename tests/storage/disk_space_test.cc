#include "runtime/disk_space.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

TEST(DiskSpaceTest, AllocatesReserveFileOfSparseCopy) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "reserve";
  std::ofstream(path).close();
  resize_file(path, std::uintmax_t{1} << 34);
  open_file_systems(directory.get_path());

  struct stat attributes = {};
  ASSERT_EQ(stat(path.c_str(), &attributes), 0);
  EXPECT_GE(attributes.st_blocks * 512, attributes.st_size);
}

}  // namespace
}  // namespace tandemkv

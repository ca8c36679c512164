#include "runtime/disk_space.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "tests/support/temporary_directory.h"

namespace {

// As on OpenZFS, where fallocate succeeds and only extends the file.
std::atomic<bool> is_fallocate_sparse = false;

}  // namespace

extern "C" int posix_fallocate(int descriptor, off_t offset, off_t length) {
  static auto* const original =
      reinterpret_cast<decltype(posix_fallocate)*>(dlsym(RTLD_NEXT, "posix_fallocate"));
  return is_fallocate_sparse ? ftruncate(descriptor, offset + length)
                             : original(descriptor, offset, length);
}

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

TEST(DiskSpaceTest, WritesReserveFileIfFallocateAllocatesNothing) {
  const TemporaryDirectory directory;
  is_fallocate_sparse = true;
  open_file_systems(directory.get_path());
  is_fallocate_sparse = false;

  struct stat attributes = {};
  ASSERT_EQ(stat((directory.get_path() / "reserve").c_str(), &attributes), 0);
  EXPECT_GT(attributes.st_size, 0);
  EXPECT_GE(attributes.st_blocks * 512, attributes.st_size);
}

}  // namespace
}  // namespace tandemkv

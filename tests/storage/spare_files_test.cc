#include "store/tables/spare_files.h"

#include <gtest/gtest.h>

#include <fstream>

#include "common/config.h"
#include "runtime/file_operations.h"
#include "store/posix/posix_directory.h"
#include "store/tables/block_files.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

class SpareFilesTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const char* name) const {
    return temporary_.get_path() / name;
  }
  void create_file(const char* name, std::size_t byte_count) const {
    std::ofstream(get_path(name)) << std::string(byte_count, 'x');
  }

  const TemporaryDirectory temporary_;
  StoreFiles files_{
      make_posix_directory(temporary_.get_path(), std::move(*lock_directory(temporary_.get_path())),
                           nullptr),
      {}};
  SpareFiles& spare_files_ = files_.spare_files;
};

TEST_F(SpareFilesTest, ReusesLargestFileThatFitsAndDeletesOldestBeyondLimit) {
  for (const auto& [name, size] : {std::pair{"a", 9}, {"b", 1}, {"c", 2}, {"d", 3}}) {
    create_file(name, size * mebibyte);
    spare_files_.add_file(name);
  }
  spare_files_.reuse_file("small", 100 * kibibyte);
  EXPECT_FALSE(exists(get_path("small")));
  spare_files_.reuse_file("new", 2 * mebibyte + 1);
  EXPECT_EQ(file_size(get_path("new")), 2 * mebibyte);

  EXPECT_EQ(spare_files_.delete_excess(3 * mebibyte), max_freed_bytes);
  EXPECT_EQ(file_size(get_path("a")), 9 * mebibyte - max_freed_bytes);
  while (spare_files_.delete_excess(3 * mebibyte) > 0) {
  }
  EXPECT_FALSE(exists(get_path("a")) || exists(get_path("b")));
  EXPECT_TRUE(exists(get_path("d")) && exists(get_path("new")));
}

TEST_F(SpareFilesTest, ReusesNoFileDuringRewrite) {
  create_file("old", mebibyte);
  spare_files_.add_file("old");
  for (const bool is_reusable : {false, true}) {
    spare_files_.set_reusable(is_reusable);
    spare_files_.reuse_file("new", mebibyte);
    EXPECT_EQ(exists(get_path("new")), is_reusable);
  }
}

TEST_F(SpareFilesTest, LeavesContentsOfSecondLink) {
  create_file("linked", 9 * mebibyte);
  create_hard_link(get_path("linked"), get_path("copy"));
  spare_files_.add_file("linked");
  spare_files_.reuse_file("new", 9 * mebibyte);
  EXPECT_EQ(spare_files_.delete_excess(0), 0);
  EXPECT_FALSE(exists(get_path("new")) || exists(get_path("linked")));
  EXPECT_EQ(file_size(get_path("copy")), 9 * mebibyte);
}

TEST_F(SpareFilesTest, WriterTruncatesMuchLongerFile) {
  create_file("reused", mebibyte);
  spare_files_.add_file("reused");
  FileWriter writer(files_, SpacePriority::Batch, ignore_transfer);
  const FileNumber file = writer.start_file(false, mebibyte);
  const BlockHandle block = writer.append_block("contents", nullptr);
  writer.finish_file();
  EXPECT_FALSE(exists(get_path("reused")));
  EXPECT_EQ(file_size(get_path(get_file_name(file, table_extension).c_str())), 4096);
  EXPECT_EQ(*FileReader(*files_.directory, file, table_extension, false, nullptr).read_block(block),
            "contents");
}

}  // namespace
}  // namespace tandemkv

#include "backup/backup_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "common/config.h"
#include "common/files.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

class BackupFileTest : public testing::Test {
 protected:
  void write_records(std::size_t record_count, const std::string& value) const {
    BackupWriter writer(path);
    ASSERT_TRUE(writer.create_file().is_ok());
    for (std::size_t index = 0; index < record_count; ++index) {
      writer.add_operation({OperationKind::DeleteRecord, std::to_string(index)});
      writer.add_operation({OperationKind::Set, std::to_string(index), "field", value});
    }
    ASSERT_TRUE(writer.finish_file({.name = "name"}, ClusterId{2}, 1).is_ok());
  }

  [[nodiscard]] std::string get_error(std::string_view contents) const {
    std::ofstream(path, std::ios::binary) << contents;
    return read_backup(path, [](const Operation&) { return Status{}; }).get_status().message;
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "backup";
};

TEST_F(BackupFileTest, ReadsOperationsOfSeveralBlocksInOrder) {
  const std::string value(300, 'v');
  write_records(10000, value);
  std::size_t count = 0;
  const Result<BackupSummary> summary = read_backup(path, [&](const Operation& operation) {
    EXPECT_EQ(operation.key, std::to_string(count / 2));
    EXPECT_EQ(operation.value, count++ % 2 == 0 ? "" : value);
    return Status{};
  });
  EXPECT_EQ(count, 20000);
  EXPECT_EQ(summary->record_count, 10000);
}

TEST_F(BackupFileTest, DetectsEveryTruncationAndChangedByte) {
  write_records(3, "value");
  const std::string contents = *read_file(path, mebibyte);
  ASSERT_EQ(get_error(contents), "");
  for (std::size_t offset = 0; offset < contents.size(); ++offset) {
    std::string changed = contents;
    changed[offset] ^= 4;
    EXPECT_NE(get_error(changed), "") << offset;
    EXPECT_NE(get_error(contents.substr(0, offset)), "") << offset;
  }
  EXPECT_THAT(get_error(contents + "x"), testing::HasSubstr("unexpected data"));
  EXPECT_THAT(get_error("TandemKV backup 3\n"), testing::HasSubstr("unsupported format version"));
}

TEST_F(BackupFileTest, LeavesNoUnfinishedFileAndReplacesNone) {
  ASSERT_TRUE(BackupWriter(path).create_file().is_ok());
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  write_records(1, "value");
  EXPECT_THAT(BackupWriter(path).create_file().message, testing::HasSubstr("already exists"));
  EXPECT_THAT(BackupWriter("").create_file().message, testing::HasSubstr("has no file name"));
}

TEST_F(BackupFileTest, KeepsAFileThatAppearsDuringTheBackup) {
  BackupWriter writer(path);
  ASSERT_TRUE(writer.create_file().is_ok());
  ASSERT_TRUE(replace_file(path, "other").is_ok());
  EXPECT_THAT(writer.finish_file({.name = "name"}, ClusterId{2}, 1).get_status().message,
              testing::HasSubstr("already exists"));
  EXPECT_EQ(*read_file(path, mebibyte), "other");
}

}  // namespace
}  // namespace tandemkv

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "backup/backup_reader.h"
#include "backup/backup_writer.h"
#include "common/atomic_file.h"
#include "common/config.h"
#include "common/files.h"
#include "common/keys.h"
#include "tests/support/temporary_directory.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

class BackupFileTest : public testing::Test {
 protected:
  static std::string get_key(std::size_t index) { return fmt::format("{:05}", index); }

  void write_records(std::size_t record_count, const std::string& value) const {
    BackupWriter writer(path);
    ASSERT_TRUE(writer.create_file().is_ok());
    ASSERT_TRUE(writer.write_header({}).is_ok());
    const std::unique_ptr<RecordSink> sink = writer.make_sink(ShardId{0});
    for (std::size_t index = 0; index < record_count; ++index) {
      ASSERT_TRUE(sink->add_operation({OperationKind::DeleteRecord, get_key(index)}).is_ok());
      ASSERT_TRUE(sink->add_operation({OperationKind::Set, get_key(index), "f", value}).is_ok());
    }
    ASSERT_TRUE(sink->finish_records().is_ok());
    ASSERT_TRUE(writer.finish_file({.shard_count = 1}).is_ok());
  }

  [[nodiscard]] std::string get_error(std::string_view contents) const {
    std::filesystem::remove(path);
    std::ofstream(path, std::ios::binary) << contents;
    Result<BackupReader> reader = BackupReader::open_files({path});
    return reader.is_ok() ? reader->verify_blocks(1, [](std::string_view) {}).message
                          : reader.get_status().message;
  }

  void expect_detection_of_damage(const std::string& contents) const {
    ASSERT_EQ(get_error(contents), "");
    for (std::size_t offset = 0; offset < contents.size(); ++offset) {
      std::string changed = contents;
      changed[offset] ^= 4;
      EXPECT_NE(get_error(changed), "") << offset;
      EXPECT_NE(get_error(contents.substr(0, offset)), "") << offset;
    }
    EXPECT_NE(get_error(contents + "x"), "");
  }

  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "backup";
};

TEST_F(BackupFileTest, ReadsOperationsOfSeveralCompressedBlocksInOrder) {
  const std::string value(300, 'v');
  write_records(10000, value);
  EXPECT_LT(file_size(path), 10000 * value.size() / 10);
  Result<BackupReader> reader = BackupReader::open_files({path});
  EXPECT_EQ(reader->get_summary().record_count, 10000);
  // The second range spans two blocks.
  for (const auto& [key_prefix, first_index, end_index] :
       {std::tuple("", 0, 10000), std::tuple("020", 2000, 2100),
        std::tuple("09999", 9999, 10000)}) {
    int count = 2 * first_index;
    const Status status = reader->read_shard(0, {}, key_prefix, [&](const Operation& operation) {
      EXPECT_EQ(operation.key, get_key(count / 2));
      EXPECT_EQ(operation.value, count++ % 2 == 0 ? "" : value);
      return Status{};
    });
    EXPECT_EQ(status.message, "");
    EXPECT_EQ(count, 2 * end_index);
  }
}

TEST_F(BackupFileTest, DetectsEveryTruncationAndChangedByte) {
  write_records(3, "value");
  expect_detection_of_damage(*read_file(path, mebibyte));
  EXPECT_THAT(get_error("TandemKV backup 6\n"), HasSubstr("unsupported format version"));
}

TEST_F(BackupFileTest, DetectsEveryTruncationAndChangedByteInVersion2) {
  std::string contents = "TandemKV backup 2\n";
  SizeAndChecksum header;
  for (const std::string& payload : {'o' + Request().delete_record("key").get_encoded_operations(),
                                     's' + encode_to_string(BackupSummary{"name"})}) {
    header = {payload.size(), hash_bytes(encode_to_string(header.checksum, hash_bytes(payload)))};
    contents.append(reinterpret_cast<const char*>(&header), sizeof header).append(payload);
  }
  expect_detection_of_damage(contents);
}

TEST_F(BackupFileTest, LeavesNoUnfinishedFileAndReplacesNone) {
  ASSERT_TRUE(BackupWriter(path).create_file().is_ok());
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  write_records(1, "value");
  EXPECT_THAT(BackupWriter(path).create_file().message, HasSubstr("already exists"));
  EXPECT_THAT(BackupWriter("").create_file().message, HasSubstr("has no file name"));
}

TEST_F(BackupFileTest, KeepsAFileThatAppearsDuringTheBackup) {
  BackupWriter writer(path);
  ASSERT_TRUE(writer.create_file().is_ok());
  ASSERT_TRUE(replace_file(path, "other").is_ok());
  EXPECT_THAT(writer.finish_file({}).get_status().message, HasSubstr("already exists"));
  EXPECT_EQ(*read_file(path, mebibyte), "other");
}

// The second file gets its name while the first is synced, after the check of that name.
TEST_F(BackupFileTest, ReplacesNoFileThatAppearsDuringTheSync) {
  AtomicFile first(path);
  ASSERT_TRUE(first.create_file(0600).is_ok());
  if (std::filesystem::exists(path.native() + ".partial")) {
    GTEST_SKIP() << "the file system lacks O_TMPFILE";
  }
  write_records(1, "newer");
  const std::uintmax_t file_bytes = std::filesystem::file_size(path);
  EXPECT_THAT(first.publish_file(/*can_replace=*/false).message, HasSubstr("exists"));
  EXPECT_EQ(std::filesystem::file_size(path), file_bytes);
}

}  // namespace
}  // namespace tandemkv

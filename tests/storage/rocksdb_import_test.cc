// The conversion of a record store of release 0.1. tests/identity opens files that it has written.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <sys/resource.h>

#include <csignal>
#include <map>

#include "common/files.h"
#include "store/posix/store_opening.h"
#include "store/tables/store_directory.h"
#include "tests/storage/store_support.h"
#include "tests/support/file_damage.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

KeyRange get_range(std::uint32_t shard, std::uint32_t generation = 1) {
  return get_prefix_range(get_generation_prefix(ShardId{shard}, generation));
}

// Shards 0 and 2 are in generation 1. Shard 2 is a sorted run of several files.
class RocksdbImportTest : public testing::Test, protected TableStoreDriver {
 protected:
  RocksdbImportTest() {
    rocksdb::DB* handle = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open(get_old_options(), options.directory, &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    const auto write_pair = [&](const std::string& key, const std::string& value) {
      EXPECT_TRUE(database->Put({}, key, value).ok());
    };
    for (int round = 0; round < 2; ++round) {
      pairs_.clear();
      for (int index = 1000; index < 1400; ++index) {
        pairs_.emplace_back(make_record_prefix(std::to_string(index), ShardId{2}),
                            make_random_bytes(random_, 1000));
        write_pair(pairs_.back().first, pairs_.back().second);
      }
      EXPECT_TRUE(database->Flush({}).ok());
    }
    EXPECT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
    sorted_run_ = list_files(".sst");
    // An interrupted snapshot, and then a complete one in the same generation.
    write_pair(make_record_prefix("deleted"), "1");
    write_pair(make_record_prefix("old", {}, 0), "1");
    EXPECT_TRUE(database->Flush({}).ok());
    EXPECT_TRUE(
        database
            ->DeleteRange({}, database->DefaultColumnFamily(), get_range(0).begin, get_range(0).end)
            .ok());
    write_pair(make_record_prefix("kept"), "2");
    EXPECT_TRUE(database->Flush({}).ok());
    write_pair(get_shard_metadata_key(ShardId{0}), "\1rest");
    write_pair(get_shard_metadata_key(ShardId{2}), "\1rest");
    EXPECT_TRUE(database->Flush({}).ok());
  }

  static rocksdb::Options get_old_options() {
    rocksdb::Options old_options;
    old_options.create_if_missing = true;
    old_options.compaction_style = rocksdb::kCompactionStyleUniversal;
    old_options.level0_file_num_compaction_trigger = 16;
    old_options.target_file_size_base = 100000;
    return old_options;
  }

  void expect_first_shard() {
    EXPECT_EQ(scan_pairs(get_range(0), 1), (Pairs{{make_record_prefix("kept"), "2"}}));
    EXPECT_EQ(store->read_value(get_shard_metadata_key(ShardId{2})), "\1rest");
    EXPECT_FALSE(store->has_lost_contents());
  }

  std::mt19937_64 random_;
  Pairs pairs_;
  std::vector<fs::path> sorted_run_;
};

TEST_F(RocksdbImportTest, CopiesLiveKeysOnceAndKeepsOldReleaseFromStarting) {
  for (int start = 0; start < 2; ++start) {
    reopen_store();
    expect_first_shard();
    EXPECT_TRUE(scan_pairs(get_range(2), mebibyte) == pairs_);
    EXPECT_THAT(scan_pairs(get_range(0, 0), 1), IsEmpty());
    EXPECT_THAT(list_files(".sst"), IsEmpty());
    write_pairs({pairs_.front() = {pairs_.front().first, "new"}});
  }
  store.reset();
  rocksdb::DB* handle = nullptr;
  EXPECT_TRUE(rocksdb::DB::Open(get_old_options(), options.directory, &handle).IsIOError());
}

TEST_F(RocksdbImportTest, InterruptedImportStartsAgain) {
  // The tables of shard 2 exceed the limit, after those of the metadata and shard 0 are complete.
  const auto convert_until_killed = [&] {
    const rlimit file_size_limit{128 * kibibyte, 128 * kibibyte};
    setrlimit(RLIMIT_FSIZE, &file_size_limit);
    std::signal(SIGXFSZ, [](int /*signal*/) { _exit(3); });
    std::ignore = open_store_files(options);  // ThreadSanitizer permits no thread after this fork.
  };
  for (int start = 0; start < 2; ++start) {
    EXPECT_EXIT(convert_until_killed(), testing::ExitedWithCode(3), "");
    EXPECT_FALSE(list_files(table_extension).empty());
  }
  reopen_store();
  expect_first_shard();
  EXPECT_TRUE(scan_pairs(get_range(2), mebibyte) == pairs_);
}

TEST_F(RocksdbImportTest, RefusesOldFilesInConvertedStoreWithoutChange) {
  const fs::path original = directory.get_path() / "original";
  copy(options.directory, original);
  reopen_store();
  write_pairs({pairs_.front() = {pairs_.front().first, "new"}});
  const auto read_files = [&] {
    std::map<fs::path, std::string> contents;
    for (const auto& entry : fs::recursive_directory_iterator(directory.get_path())) {
      contents[entry.path()] =
          entry.is_regular_file() ? *read_file(entry.path(), 8 * mebibyte) : "";
    }
    return contents;
  };
  for (const fs::path& restored_path : {original / "CURRENT", original}) {
    store.reset();
    remove(options.directory / "CURRENT");
    copy(restored_path, options.directory);
    const auto expected_files = read_files();
    EXPECT_THAT(open_store().get_status().message, HasSubstr("has both the file CURRENT"));
    EXPECT_TRUE(read_files() == expected_files);

    remove(options.directory / "CURRENT");
    reopen_store();
    EXPECT_TRUE(scan_pairs(get_range(2), mebibyte) == pairs_);
  }
}

TEST_F(RocksdbImportTest, AppliesRangeDeletionOfFullyCompactedDatabase) {
  {
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(get_old_options(), options.directory, &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    // The snapshot makes the compaction keep both the deleted keys and the range tombstone.
    const rocksdb::ManagedSnapshot snapshot(handle);
    const KeyRange range = get_range(2);
    ASSERT_TRUE(
        database->DeleteRange({}, database->DefaultColumnFamily(), range.begin, range.end).ok());
    ASSERT_TRUE(database->CompactRange({}, nullptr, nullptr).ok());
  }
  reopen_store();
  expect_first_shard();
  EXPECT_EQ(scan_pairs(get_range(2), mebibyte).size(), 0U);
}

TEST_F(RocksdbImportTest, CopyOfCompressibleValuesIsCompressed) {
  {
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(get_old_options(), options.directory, &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    for (const auto& [key, value] : pairs_) {
      ASSERT_TRUE(database->Put({}, key, std::string(2500, 'v')).ok());
    }
    ASSERT_TRUE(database->Flush({}).ok());
  }
  ASSERT_TRUE(open_store_files(options).is_ok());
  EXPECT_LT(count_store_bytes(), pairs_.size() * 2500 / 4);
}

// A default iterator of RocksDB 7.8 skips the rest of the run here, without an error.
TEST_F(RocksdbImportTest, DamageInSecondFileOfSortedRunCostsOnlyItsShard) {
  flip_bit(sorted_run_.at(1), 500);
  options.can_quarantine_corrupt_store = false;
  EXPECT_THAT(open_store().get_status().message, HasSubstr("is corrupt and no other replica"));
  EXPECT_TRUE(exists(sorted_run_.at(1)));

  options.can_quarantine_corrupt_store = true;
  for (int start = 0; start < 2; ++start) {
    reopen_store();
    expect_first_shard();
    EXPECT_FALSE(try_load(pairs_.front().first).is_ok());
    EXPECT_FALSE(try_load(pairs_.back().first).is_ok());
  }
  EXPECT_TRUE(exists(directory.get_path() / "store.corrupt-1" / sorted_run_.at(1).filename()));
}

}  // namespace
}  // namespace tandemkv

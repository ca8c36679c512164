#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "tests/storage/exit_support.h"
#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::ExitedWithCode;
using testing::HasSubstr;

// The parent of a death test opens no store before it forks, since RocksDB's threads never end.
class RocksdbStoreDeathTest : public testing::Test, protected RocksdbStoreDriver {
 protected:
  void create_store() {
    reopen_store();
    write_pairs({{prefix_, make_random_bytes(random_, 100 * kibibyte)}});
  }

  [[nodiscard]] fs::path find_file(std::string_view name_part) const {
    for (const auto& entry : fs::directory_iterator(options.directory)) {
      if (entry.path().filename().native().find(name_part) != std::string::npos) {
        return entry.path();
      }
    }
    throw std::runtime_error("no file name contains " + std::string(name_part));
  }

  void overwrite_bytes(std::string_view name_part, int offset) const {
    std::fstream(find_file(name_part), std::ios::in | std::ios::out).seekp(offset) << "corrupt";
  }

  [[nodiscard]] fs::path get_set_aside_path() const {
    return directory.get_path() / "store.corrupt-1";
  }

  void expect_store_is_set_aside() {
    options.can_set_aside_corrupt_store = false;
    EXPECT_THAT(open_store().get_status().message, HasSubstr("is corrupt and no other replica"));
    EXPECT_FALSE(exists(get_set_aside_path()));

    options.can_set_aside_corrupt_store = true;
    for (int start = 0; start < 2; ++start) {
      reopen_store();
      EXPECT_TRUE(store->has_lost_contents());
      EXPECT_EQ(store->read_value(prefix_), std::nullopt);
    }
    EXPECT_TRUE(exists(get_set_aside_path() / "IDENTITY"));
    write_pairs({{"key", "value"}});
    EXPECT_FALSE(store->has_lost_contents());
    reopen_store();
    EXPECT_FALSE(store->has_lost_contents());
  }

  std::mt19937_64 random_;
  const std::string prefix_ = make_record_prefix("player");
};

class RocksdbStoreTest : public RocksdbStoreDeathTest {
 protected:
  RocksdbStoreTest() {
    create_store();
    store.reset();
  }
};

TEST_F(RocksdbStoreTest, SetsAsideStoreWithCorruptManifest) {
  overwrite_bytes("MANIFEST", 10);
  expect_store_is_set_aside();
}

TEST_F(RocksdbStoreTest, SetsAsideStoreWithTruncatedTable) {
  resize_file(find_file(".sst"), 1000);
  expect_store_is_set_aside();
}

class MissingStoreFileTest : public RocksdbStoreTest,
                             public testing::WithParamInterface<const char*> {};

TEST_P(MissingStoreFileTest, SetsAsideStore) {
  remove(find_file(GetParam()));
  expect_store_is_set_aside();
}

INSTANTIATE_TEST_SUITE_P(, MissingStoreFileTest, testing::Values(".sst", "MANIFEST", "CURRENT"));

TEST_F(RocksdbStoreDeathTest, CorruptionFoundByLoadStopsProcessAndSetsStoreAsideAtNextStart) {
  EXPECT_EXIT(
      {
        log_to_standard_error();
        create_store();
        overwrite_bytes(".sst", 1000);
        load_pairs(prefix_);
      },
      ExitedWithCode(1), "checksum mismatch");
  expect_store_is_set_aside();
}

TEST_F(RocksdbStoreDeathTest, FullDiskStopsProcessAndKeepsStore) {
  EXPECT_EXIT(
      {
        log_to_standard_error();
        create_store();
        limit_file_size(mebibyte);
        write_pairs({{"key", make_random_bytes(random_, 2 * mebibyte)}});
      },
      ExitedWithCode(1), "File too large");
  reopen_store();
  EXPECT_EQ(load_pairs(prefix_).size(), 1);
  EXPECT_EQ(store->read_value("key"), std::nullopt);
  write_pairs({{"key", "value"}});
  EXPECT_EQ(store->read_value("key"), "value");
}

TEST_F(RocksdbStoreTest, LockedStoreIsNeverSetAside) {
  reopen_store();
  overwrite_bytes("MANIFEST", 10);
  EXPECT_THAT(open_store().get_status().message, HasSubstr("in use by another process"));
  EXPECT_FALSE(exists(get_set_aside_path()));
}

TEST_F(RocksdbStoreTest, UnreadableFileIsNotCorruption) {
  // A link to itself fails like a file without permissions, and does so for root too.
  const fs::path table = find_file(".sst");
  remove(table);
  create_symlink(table, table);
  EXPECT_THAT(open_store().get_status().message, HasSubstr("cannot open the record store"));
  EXPECT_FALSE(exists(get_set_aside_path()));
}

TEST_F(RocksdbStoreTest, LaterBatchesReclaimSpaceOfDeletedRange) {
  reopen_store();
  const fs::path table = find_file(".sst");
  write_pairs({}, {get_prefix_range(prefix_)});
  for (int batch = 0; batch < 16; ++batch) {  // The sorted-run limit of one shard.
    write_pairs({{"key", make_random_bytes(random_, 10 * kibibyte)}});
  }
  wait_until([&] { return !exists(table); });
  EXPECT_TRUE(load_pairs(prefix_).empty());
}

}  // namespace
}  // namespace tandemkv

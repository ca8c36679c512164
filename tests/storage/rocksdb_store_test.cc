#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "store/posix/rocksdb_database.h"
#include "store/posix/table_layout.h"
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

TEST_F(RocksdbStoreTest, SetsAsideStoreWithTruncatedTableAndNoCopyOfItsTail) {
  remove(find_file(".tail"));
  resize_file(find_file(".sst"), 1000);
  expect_store_is_set_aside();
}

class MissingStoreFileTest : public RocksdbStoreTest,
                             public testing::WithParamInterface<const char*> {};

TEST_P(MissingStoreFileTest, SetsAsideStore) {
  remove(find_file(".tail"));
  remove(find_file(GetParam()));
  expect_store_is_set_aside();
}

INSTANTIATE_TEST_SUITE_P(, MissingStoreFileTest, testing::Values(".sst", "MANIFEST", "CURRENT"));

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

TEST_F(RocksdbStoreTest, KeyRangeFilterSkipsOnlyTablesWithoutKeyInRange) {
  reopen_store();
  write_pairs({{"k", "1"}, {"m", ""}});
  write_pairs({}, {{"n", "q"}});
  store.reset();
  const Result<OpenedDatabase> database = open_database(options);
  rocksdb::TablePropertiesCollection tables;
  ASSERT_TRUE(database->family->get_database()->handle->GetPropertiesOfAllTables(&tables).ok());
  const auto count_tables = [&](const KeyRange& range) {
    return std::count_if(tables.begin(), tables.end(),
                         [&](const auto& table) { return may_overlap(*table.second, range); });
  };

  EXPECT_EQ(count_tables(get_all_keys()), 2);
  EXPECT_EQ(count_tables({"a", "k"}), 0);
  EXPECT_EQ(count_tables({"a", "k0"}), 1);
  EXPECT_EQ(count_tables({"l", "m"}), 0);
  EXPECT_EQ(count_tables({"m", "n"}), 1);  // The last key of that table is a deletion.
  EXPECT_EQ(count_tables({"m0", "q"}), 0);
}

// Each batch holds one shard, so a read skips most tables, before and after compactions.
TEST_F(RocksdbStoreTest, KeyRangeFilterHidesNoWriteAndNoDeletion) {
  reopen_store();
  std::map<std::string, std::string> model;
  const auto expect_range = [&](const Pairs& pairs, const KeyRange& range) {
    EXPECT_EQ(pairs, Pairs(model.lower_bound(range.begin), model.lower_bound(range.end)));
  };
  const auto draw_shard = [&] { return static_cast<ShardId>(random_() % 6); };
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    SCOPED_TRACE("step=" + std::to_string(step));
    if (const KeyRange range = get_prefix_range(get_generation_prefix(draw_shard(), 1));
        random_() % 5 == 0) {
      Pairs deletions(model.lower_bound(range.begin), model.lower_bound(range.end));
      for (auto& [key, value] : deletions) {
        model.erase(key);
        value.clear();
      }
      write_pairs(deletions);
    }
    const std::string key = make_record_prefix(std::to_string(random_() % 3), draw_shard());
    write_pairs({{key, model[key] = std::to_string(step)}});
    for (ShardId shard{}; shard < ShardId{6}; shard = get_successor(shard)) {
      const KeyRange range = get_key_prefix_range(get_generation_prefix(shard, 1), "1");
      expect_range(scan_pairs(range, kibibyte), range);
      for (const char* record_key : {"0", "1", "2"}) {
        const std::string prefix = make_record_prefix(record_key, shard);
        expect_range(load_pairs(prefix), get_prefix_range(prefix));
      }
    }
  }
}

}  // namespace
}  // namespace tandemkv

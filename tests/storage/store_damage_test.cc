// Damage to the table files of the RocksDB record store.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/version.h>

#include <map>
#include <set>

#include "store/posix/rocksdb_database.h"
#include "store/posix/table_layout.h"
#include "tests/storage/store_support.h"
#include "tests/support/file_damage.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t shard_count = 3;
constexpr int record_count = 8;

KeyRange get_range(std::uint32_t shard, std::uint32_t generation = 1) {
  return get_prefix_range(get_generation_prefix(ShardId{shard}, generation));
}

// One sorted run of several files with records that span them, and a newer file above it.
class StoreDamageTest : public testing::Test, protected RocksdbStoreDriver {
 protected:
  StoreDamageTest() {
    options.last_shard = ShardId{shard_count - 1};
    options.max_loaded_bytes = 64 * kibibyte;
    options.can_set_aside_corrupt_store = false;
    reopen_store();
    write_fields(20);
    write_fields(20);
    store.reset();
    {
      const std::shared_ptr<ColumnFamily> family = open_database(options)->family;
      rocksdb::DB& database = *family->get_database()->handle;
      EXPECT_TRUE(database.SetOptions({{"target_file_size_base", "100000"}}).ok());
      EXPECT_TRUE(database.CompactRange({}, nullptr, nullptr).ok());
      rocksdb::TablePropertiesCollection tables;
      EXPECT_TRUE(database.GetPropertiesOfAllTables(&tables).ok());
      for (const auto& [path, table] : tables) {
        tail_offsets_[path] = get_tail_offset(*table);
      }
    }
    EXPECT_GE(tail_offsets_.size(), 4);
    reopen_store();
    write_fields(1);
    store.reset();
  }

  void write_to_model(const Pairs& pairs, std::vector<KeyRange> deleted_ranges = {}) {
    for (const auto& [key, value] : pairs) {
      model_[key] = value;
    }
    write_pairs(pairs, std::move(deleted_ranges));
  }

  void write_fields(int field_count) {
    Pairs pairs;
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      pairs.emplace_back(get_shard_metadata_key(ShardId{shard}), make_random_bytes(random_, 50));
      for (int index = 0; index < record_count * field_count; ++index) {
        pairs.emplace_back(get_record_prefix(shard, index % record_count) + std::to_string(index),
                           make_random_bytes(random_, 1000));
      }
    }
    write_to_model(pairs);
  }

  [[nodiscard]] std::string get_record_prefix(std::uint32_t shard, int record) const {
    return make_record_prefix(std::to_string(record), ShardId{shard}, generations_[shard]);
  }
  [[nodiscard]] fs::path get_second_table() const {
    return std::next(tail_offsets_.begin())->first;
  }

  // Returns false if the read failed. A result must be exactly the model's.
  bool check_result(const Result<ScanResult>& result, const KeyRange& range) {
    EXPECT_TRUE(!result.is_ok() || decode_pairs(*result) == Pairs(model_.lower_bound(range.begin),
                                                                  model_.lower_bound(range.end)));
    return result.is_ok();
  }

  // Reads everything, and returns the shards in which a read failed.
  std::set<std::uint32_t> find_damaged_shards() {
    std::set<std::uint32_t> failed_shards;
    std::set<std::uint32_t> reported_shards;
    store->damage_handler = [&](std::string_view key, const Status& /*error*/) {
      reported_shards.insert(to_integer(find_key_owner(key).value().shard));
    };
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      const KeyRange range = get_range(shard, generations_[shard]);
      bool is_readable = check_result(try_scan(range), range);
      for (int record = 0; record < record_count; ++record) {
        const std::string prefix = get_record_prefix(shard, record);
        is_readable &= check_result(try_load(prefix), get_prefix_range(prefix));
      }
      if (!is_readable) {
        failed_shards.insert(shard);
      }
      const std::string key = get_shard_metadata_key(ShardId{shard});
      EXPECT_EQ(store->read_value(key), model_.at(key));
    }
    store->damage_handler = nullptr;
    EXPECT_EQ(reported_shards, failed_shards);
    return failed_shards;
  }

  void start_rewrite() {
    LiveKeys live{.keys = list_metadata_keys(options.last_shard)};
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      live.ranges.push_back(get_range(shard, generations_[shard]));
    }
    is_rewritten_.reset();
    store->rewrite_contents(live, [this](bool is_rewritten) { is_rewritten_ = is_rewritten; });
  }
  bool rewrite_during_writes() {
    start_rewrite();
    while (!is_rewritten_) {
      write_fields(1);
    }
    return *is_rewritten_;
  }

  std::mt19937_64 random_;
  std::map<std::string, std::string> model_;
  std::array<std::uint32_t, shard_count> generations_ = {1, 1, 1};
  std::map<fs::path, std::uint64_t> tail_offsets_;  // Of the sorted run's files.
  std::optional<bool> is_rewritten_;
};

// Shows that the fixture reaches the defect that read_range avoids.
TEST_F(StoreDamageTest, DefaultIteratorOfOldRocksdbDropsErrorInSecondFile) {
  flip_bit(get_second_table(), 500);
  const std::shared_ptr<ColumnFamily> family = open_database(options)->family;
  const std::unique_ptr<rocksdb::Iterator> iterator(
      family->get_database()->handle->NewIterator(make_scan_options(0)));
  for (iterator->SeekToFirst(); iterator->Valid();) {
    iterator->Next();
  }
  EXPECT_EQ(iterator->status().ok(), ROCKSDB_MAJOR == 7);
  EXPECT_FALSE(family->read_range(make_scan_options(0), get_all_keys(), SIZE_MAX).is_ok());
}

TEST_F(StoreDamageTest, FlippedBitInAnyDataBlockFailsReadsOfExactlyOneShard) {
  // A range deletion makes a default iterator seek again, which also discards its error.
  reopen_store();
  write_pairs({}, {get_range(0, 0), get_range(1, 0), get_range(2, 0)});
  store.reset();
  for (const auto& [path, tail_offset] : tail_offsets_) {
    for (std::uint64_t offset = 0; offset < tail_offset; offset += 7919) {
      SCOPED_TRACE(path.native() + " offset=" + std::to_string(offset));
      flip_bit(path, offset);
      reopen_store();
      ASSERT_EQ(find_damaged_shards().size(), 1);
      store.reset();
      flip_bit(path, offset);
    }
  }
}

TEST_F(StoreDamageTest, FlippedBitInAnyTailNeitherPreventsOpeningNorChangesResult) {
  for (const auto& [path, tail_offset] :
       {*std::next(tail_offsets_.begin()), *tail_offsets_.rbegin()}) {
    const fs::path original = directory.get_path() / "original";
    copy_file(path, original, fs::copy_options::overwrite_existing);
    const std::uint64_t size = file_size(path);
    constexpr std::uint64_t footer_bytes = 53;  // No checksum covers them.
    for (auto offset = tail_offset; offset < size;
         offset += offset + footer_bytes < size ? 37 : 3) {
      SCOPED_TRACE(path.native() + " offset=" + std::to_string(offset));
      flip_bit(path, offset);
      ASSERT_NO_THROW(reopen_store());
      ASSERT_LT(find_damaged_shards().size(), shard_count);
      store.reset();
      copy_file(original, path, fs::copy_options::overwrite_existing);
    }
  }
}

TEST_F(StoreDamageTest, MissingTableFileCostsOnlyItsShard) {
  remove(tail_offsets_.begin()->first);
  reopen_store();
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0));
}

TEST_F(StoreDamageTest, ReadErrorCountsAsDamage) {
  reopen_store();
  // Replaces the table file's descriptor with one on which every read fails.
  const FileDescriptor failing_file(open(directory.get_path().c_str(), O_RDONLY | O_CLOEXEC));
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    if (std::error_code error; equivalent(entry.path(), tail_offsets_.begin()->first, error)) {
      ASSERT_GE(dup2(failing_file.get_number(), std::stoi(entry.path().filename())), 0);
    }
  }
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0));
  wait_until([&] {
    write_fields(20);
    return store->needs_rewrite();
  });
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0));
}

TEST_F(StoreDamageTest, CompactionDropsNothingAndRewriteRemovesDamageOnceItIsDeleted) {
  const fs::path table = get_second_table();
  flip_bit(table, 500);
  reopen_store();
  for (int batch = 0; batch < 80; ++batch) {  // Beyond the number of runs that stops writes.
    write_fields(2);
  }
  wait_until([&] { return store->needs_rewrite(); });
  EXPECT_FALSE(rewrite_during_writes());
  ASSERT_THAT(find_damaged_shards(), ElementsAre(0));
  EXPECT_TRUE(store->needs_rewrite());

  std::shared_ptr<const StoreSnapshot> snapshot;
  store->open_snapshot([&](auto opened) { snapshot = std::move(opened); });
  const Pairs frozen_pairs = scan_pairs(get_range(1), mebibyte);
  generations_[0] = store->allocate_generation(1);
  write_pairs({}, {get_range(0)});
  EXPECT_TRUE(rewrite_during_writes());
  EXPECT_THAT(find_damaged_shards(), IsEmpty());
  EXPECT_TRUE(scan_pairs(get_range(1), mebibyte, snapshot) == frozen_pairs);

  snapshot.reset();
  wait_until([&] {
    write_fields(1);
    return !exists(table);
  });
  reopen_store();
  EXPECT_THAT(find_damaged_shards(), IsEmpty());
}

TEST_F(StoreDamageTest, RewriteThatIsInterruptedAtAnyStepLosesNothing) {
  reopen_store();
  int completed_count = 0;
  for (int batch_count = 0; completed_count < 2; ++batch_count) {
    start_rewrite();
    for (int batch = 0; batch < batch_count; ++batch) {
      write_fields(1);
    }
    completed_count += is_rewritten_.value_or(false) ? 1 : 0;
    reopen_store();
    ASSERT_THAT(find_damaged_shards(), IsEmpty());
  }
}

TEST(StoreUpgradeTest, AppliesRangeDeletionsOfFormat2) {
  RocksdbStoreDriver driver;
  {
    rocksdb::Options options;
    options.create_if_missing = true;
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, driver.options.directory, &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    // An interrupted snapshot, and then a complete one in the same generation.
    ASSERT_TRUE(
        database->Put({}, make_record_prefix("deleted"), "1").ok() && database->Flush({}).ok() &&
        database
            ->DeleteRange({}, database->DefaultColumnFamily(), get_range(0).begin, get_range(0).end)
            .ok() &&
        database->Put({}, make_record_prefix("kept"), "2").ok() && database->Flush({}).ok());
  }
  driver.reopen_store();
  EXPECT_EQ(driver.scan_pairs(get_range(0), 1), (Pairs{{make_record_prefix("kept"), "2"}}));
}

}  // namespace
}  // namespace tandemkv

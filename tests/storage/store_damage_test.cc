// Damage to the table files of the record store.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "common/files.h"
#include "tests/storage/store_support.h"
#include "tests/support/file_damage.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t shard_count = 3;
constexpr int record_count = 8;

KeyRange get_shard_range(std::uint32_t shard, std::uint32_t generation = 1) {
  return get_prefix_range(get_generation_prefix(ShardId{shard}, generation));
}

// Each shard has two tables, of which every byte but the padding is live. The second has values
// beside its blocks.
class StoreDamageTest : public testing::Test, protected TableStoreDriver {
 protected:
  StoreDamageTest() {
    options.last_shard = ShardId{shard_count - 1};
    options.can_quarantine_corrupt_store = false;
    reopen_store();
    write_fields(20);
    Pairs saves;
    for (int index = 0; index < record_count * int{shard_count}; ++index) {
      saves.emplace_back(get_record_prefix(index / record_count, index % record_count) + "save",
                         make_random_bytes(random_, index % 4 == 0 ? StoreSizes().max_block_bytes
                                                                   : 20 * kibibyte));
    }
    write_to_model(saves);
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
      const KeyRange range = get_shard_range(shard, generations_[shard]);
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

  // Returns the offsets of some bytes of path, and all of those near the root of its index.
  static std::vector<std::uint64_t> list_offsets(const fs::path& path) {
    const std::size_t size = read_file(path, mebibyte)->find_last_not_of('\0') + 1;
    std::vector<std::uint64_t> offsets;
    for (std::size_t offset = 0; offset < size; offset += offset + 8200 < size ? 7919 : 1) {
      if (offset + 8200 < size || (size - offset < 700 && offset % 11 == 0)) {
        offsets.push_back(offset);
      }
    }
    return offsets;
  }

  std::mt19937_64 random_;
  std::map<std::string, std::string> model_;
  std::array<std::uint32_t, shard_count> generations_ = {1, 1, 1};
};

TEST_F(StoreDamageTest, FlippedBitInAnyBlockFailsReadsOfExactlyOneShard) {
  std::vector<fs::path> paths = list_files(".table");
  paths.erase(paths.begin() + shard_count);  // The metadata.
  for (const fs::path& path : paths) {
    for (const std::uint64_t offset : list_offsets(path)) {
      SCOPED_TRACE(path.native() + " offset=" + std::to_string(offset));
      flip_bit(path, offset);
      reopen_store();
      ASSERT_EQ(find_damaged_shards().size(), 1);
      store.reset();
      flip_bit(path, offset);
    }
  }
}

TEST_F(StoreDamageTest, FlippedBitInOneCopyOfMetadataChangesNoResult) {
  for (const fs::path& path : {list_files(".table").at(shard_count), list_files(".copy").at(0)}) {
    for (const std::uint64_t offset : list_offsets(path)) {
      SCOPED_TRACE(path.native() + " offset=" + std::to_string(offset));
      flip_bit(path, offset);
      reopen_store();
      ASSERT_THAT(find_damaged_shards(), IsEmpty());
      store.reset();
      flip_bit(path, offset);
    }
  }
}

TEST_F(StoreDamageTest, MissingTruncatedOrExchangedFileCostsOnlyItsShard) {
  const std::vector<fs::path> tables = list_files(".table");
  const auto save_tables = std::span(tables).last(shard_count);
  remove(tables.at(0));
  reopen_store();
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0));
  resize_file(save_tables[1], 50000);
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0, 1));
  copy_file(save_tables[0], save_tables[2], fs::copy_options::overwrite_existing);
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0, 1, 2));
}

TEST_F(StoreDamageTest, ScanOfSnapshotFindsDamageOfCachedIndex) {
  reopen_store();
  ASSERT_THAT(find_damaged_shards(), IsEmpty());
  const fs::path table = list_files(".table").at(0);
  flip_bit(table, read_file(table, mebibyte)->find_last_not_of('\0'));
  EXPECT_FALSE(try_scan(get_shard_range(0), SIZE_MAX, open_snapshot(get_shard_range(0))).is_ok());
}

TEST_F(StoreDamageTest, ReadErrorCountsAsDamage) {
  const fs::path table = list_files(".table").at(0);
  reopen_store();
  remove(table);
  create_directory(table);  // It opens, and every read fails.
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0));
}

TEST_F(StoreDamageTest, MergeReportsDamageDropsNothingAndContinuesWithNewerTables) {
  const fs::path table = list_files(".table").at(0);
  flip_bit(table, 500);
  reopen_store();
  std::vector<std::string> reported_keys;
  store->damage_handler = [&](std::string_view key, const Status& /*error*/) {
    reported_keys.emplace_back(key);
  };
  for (int batch = 0; batch < 80; ++batch) {
    write_fields(20);
  }
  EXPECT_THAT(reported_keys, ElementsAre(get_shard_range(0).begin));
  EXPECT_LT(list_files(".table").size(), 80);
  ASSERT_THAT(find_damaged_shards(), ElementsAre(0));

  flip_bit(table, 500);  // As if the error had been transient.
  EXPECT_THAT(find_damaged_shards(), IsEmpty());
  flip_bit(table, 500);
  generations_[0] = store->allocate_generation(1);
  write_pairs({}, {get_shard_range(0)});
  wait_until([&] { return !exists(table); });
  reopen_store();
  EXPECT_THAT(find_damaged_shards(), IsEmpty());
}

TEST_F(StoreDamageTest, MergeDoesNotHideDamageOfLargeValue) {
  flip_bit(list_files(".table").at(shard_count + 1), 0);
  reopen_store();
  bool is_reported = false;
  store->damage_handler = [&](std::string_view, const Status&) { is_reported = true; };
  Pairs deletions;
  for (int record = 1; record < record_count; ++record) {
    model_.erase(deletions.emplace_back(get_record_prefix(0, record) + "save", "").first);
  }
  write_pairs(deletions);
  wait_until([&] { return is_reported; });
  EXPECT_THAT(find_damaged_shards(), ElementsAre(0));
}

TEST_F(StoreDamageTest, MergeFreesSpaceAfterTransientReadError) {
  const fs::path table = list_files(".table").at(0);
  flip_bit(table, 500);
  reopen_store();
  bool is_reported = false;
  store->damage_handler = [&](std::string_view, const Status&) { is_reported = true; };
  Pairs deletions(model_.begin(), model_.lower_bound(get_shard_range(0).end));
  deletions.erase(deletions.begin());
  for (auto& [key, value] : deletions) {
    model_.erase(key);
    value.clear();
  }
  write_pairs(deletions);
  wait_until([&] { return is_reported; });

  flip_bit(table, 500);
  wait_until([&] { return !exists(table); });
  EXPECT_THAT(find_damaged_shards(), IsEmpty());
}

}  // namespace
}  // namespace tandemkv

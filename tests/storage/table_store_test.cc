#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "common/files.h"
#include "common/keys.h"
#include "tests/storage/exit_support.h"
#include "tests/storage/store_support.h"
#include "tests/support/file_damage.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::ExitedWithCode;
using testing::HasSubstr;

class TableStoreDeathTest : public testing::Test, protected TableStoreDriver {
 protected:
  void create_store() {
    reopen_store();
    write_pairs({{prefix_, make_random_bytes(random_, 100 * kibibyte)}});
    write_pairs({{std::string(node_metadata_key), "metadata"}});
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

  [[nodiscard]] fs::path get_quarantine_path() const {
    return directory.get_path() / "store.corrupt-1";
  }

  void expect_store_is_quarantined() {
    options.can_quarantine_corrupt_store = false;
    EXPECT_THAT(open_store().get_status().message, HasSubstr("is corrupt and no other replica"));
    EXPECT_FALSE(exists(get_quarantine_path()));

    options.can_quarantine_corrupt_store = true;
    for (int start = 0; start < 2; ++start) {
      reopen_store();
      EXPECT_TRUE(store->has_lost_contents());
      EXPECT_EQ(store->read_value(prefix_), std::nullopt);
    }
    EXPECT_TRUE(exists(get_quarantine_path() / "CURRENT"));
    write_pairs({{"key", "value"}});
    EXPECT_FALSE(store->has_lost_contents());
    reopen_store();
    EXPECT_FALSE(store->has_lost_contents());
  }

  std::mt19937_64 random_;
  const std::string prefix_ = make_record_prefix("player");
};

class TableStoreTest : public TableStoreDeathTest {
 protected:
  TableStoreTest() {
    create_store();
    store.reset();
  }
};

TEST_F(TableStoreTest, FiltersRuleOutMostAbsentRecordsAndNoStoredOne) {
  reopen_store();
  constexpr int record_count = 6000;
  const auto count_possible_records = [&](std::string_view suffix) {
    int count = 0;
    for (int index = 0; index < record_count; ++index) {
      count +=
          store->may_have_record(make_record_prefix(std::to_string(index).append(suffix))) ? 1 : 0;
    }
    return count;
  };
  for (int batch_index = 0; batch_index < 3; ++batch_index) {
    Pairs pairs;
    for (int index = batch_index; index < record_count; index += 3) {
      pairs.emplace_back(make_record_prefix(std::to_string(index)) + "d", std::string(400, 'x'));
    }
    write_pairs(pairs);
  }
  EXPECT_EQ(count_possible_records(""), record_count);
  EXPECT_LT(count_possible_records(":new"), record_count / 10);
  reopen_store();  // No filter is cached at first.
  EXPECT_EQ(count_possible_records(""), record_count);
}

TEST_F(TableStoreTest, ScanThatSkipsAnotherShardYieldsAndKeepsItsChunk) {
  reopen_store();
  Pairs pairs;
  for (const char* key : {"a{own}", "y{own}", "z{own}"}) {
    pairs.emplace_back(make_record_prefix(key) + "field", "value");
  }
  const Pairs expected_pairs(pairs.begin(), pairs.begin() + 2);
  for (int number = 0; number < 20000; ++number) {
    pairs.emplace_back(make_record_prefix(fmt::format("m{{other}}{}", number)) + "field",
                       std::string(150, 'x'));
  }
  write_pairs(pairs);
  KeyRange range{pairs[0].first, pairs[2].first + '\0', {get_key_hash("own"), get_key_hash("own")}};
  std::optional<ScanResult> result;
  bool has_other_scan_ended = false;

  const std::size_t max_bytes = encode_to_string(StorePair{pairs[0].first, "value"}).size() + 1;
  store->scan_range(range, max_bytes, nullptr, [&](Result<ScanResult> scanned) {
    EXPECT_TRUE(has_other_scan_ended);
    result = std::move(*scanned);
  });
  store->scan_keys(get_prefix_range(pairs[0].first), 1,
                   [&](const Result<ScanResult>&) { has_other_scan_ended = true; });
  wait_until([&] { return result.has_value() && has_other_scan_ended; });

  EXPECT_EQ(decode_pairs(result.value()), expected_pairs);
  EXPECT_EQ(result.value().next_key, pairs[2].first);
}

TEST_F(TableStoreTest, ScanThatMayPauseReturnsAmongRecordsOfAnotherShard) {
  reopen_store();
  const Pairs expected_pairs{{make_record_prefix("z{own}") + "field", "value"}};
  Pairs pairs;
  for (int number = 0; number < 3000; ++number) {
    pairs.emplace_back(make_record_prefix(fmt::format("m{{other}}{}", number)) + "field",
                       std::string(1000, 'x'));
  }
  pairs.push_back(expected_pairs[0]);
  write_pairs(pairs);
  const KeyRange range{.begin = pairs[0].first,
                       .end = expected_pairs[0].first + '\0',
                       .hashes = {get_key_hash("own"), get_key_hash("own")},
                       .may_pause = true};

  const ScanResult result = scan_once(range, SIZE_MAX, nullptr);

  EXPECT_TRUE(result.is_paused);
  EXPECT_TRUE(result.pairs.is_empty());
  EXPECT_EQ(scan_pairs(range, SIZE_MAX), expected_pairs);
}

TEST_F(TableStoreTest, SetsAsideStoreWhoseCatalogsAreBothDamaged) {
  overwrite_bytes("catalog.0", 10);
  flip_bit(find_file("catalog.1"), file_size(find_file("catalog.1")) - 1);
  expect_store_is_quarantined();
}

TEST_F(TableStoreTest, SetsAsideStoreWhoseCopiesOfMetadataAreBothDamaged) {
  flip_bit(find_file(".copy"), 0);
  flip_bit(list_files(".table").back(), 0);
  expect_store_is_quarantined();
}

TEST_F(TableStoreTest, RefusesStoreUntilItsCatalogOrMetadataIsReadable) {
  const std::vector<std::vector<fs::path>> file_pairs = {
      {find_file("catalog.0"), find_file("catalog.1")},
      {find_file(".copy"), list_files(".table").back()}};
  for (const std::vector<fs::path>& paths : file_pairs) {
    for (const bool is_missing : {true, false}) {
      for (const fs::path& path : paths) {
        rename(path, directory.get_path() / path.filename());
        if (!is_missing) {
          create_directories(path / "entry");  // It opens, and every read fails.
        }
      }
      EXPECT_THAT(open_store().get_status().message, HasSubstr("cannot open the record store"));
      ASSERT_FALSE(exists(get_quarantine_path()));

      for (const fs::path& path : paths) {
        remove_all(path);
        rename(directory.get_path() / path.filename(), path);
      }
      reopen_store();
      EXPECT_EQ(store->read_value(node_metadata_key), "metadata");
      store.reset();
    }
  }
}

TEST_F(TableStoreTest, RefusesStoreWhoseOnlyCopyOfMetadataIsTruncated) {
  const fs::path table = list_files(".table").back();
  const fs::path backup = directory.get_path() / "backup";
  remove(find_file(".copy"));
  copy_file(table, backup);
  for (const std::uintmax_t byte_count : {std::uintmax_t{10}, std::uintmax_t{0}}) {
    resize_file(table, byte_count);
    EXPECT_THAT(open_store().get_status().message, HasSubstr("unreadable metadata"));
    EXPECT_FALSE(exists(get_quarantine_path()));
    EXPECT_EQ(file_size(table), byte_count);
  }

  rename(backup, table);
  reopen_store();
  EXPECT_EQ(store->read_value(node_metadata_key), "metadata");
}

TEST_F(TableStoreTest, DamageOrTruncationOfOneCatalogLosesNothing) {
  const fs::path original = directory.get_path() / "original";
  copy(options.directory, original);
  for (const char* name : {"catalog.0", "catalog.1"}) {
    for (std::uint64_t offset = 0; offset < file_size(original / name); offset += 13) {
      SCOPED_TRACE(std::string(name) + " offset=" + std::to_string(offset));
      copy(original, options.directory,
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
      if (offset % 2 == 0) {
        resize_file(options.directory / name, offset);
      } else {
        flip_bit(options.directory / name, offset);
      }
      reopen_store();
      ASSERT_EQ(store->read_value(node_metadata_key), "metadata");
      ASSERT_EQ(load_pairs(prefix_).size(), 1);
      store.reset();
    }
  }
}

TEST_F(TableStoreTest, BatchWithTornCatalogEditIsAbsentAndLeavesNoFile) {
  const std::uint64_t old_size = file_size(find_file("catalog.0"));
  const std::string old_catalog = *read_file(find_file("catalog.1"), mebibyte);
  const std::vector<fs::path> old_tables = list_files(".table");
  reopen_store();
  write_pairs({{prefix_, "new"}, {std::string(node_metadata_key), "new"}});
  store.reset();
  ASSERT_GT(file_size(find_file("catalog.0")), old_size);
  resize_file(find_file("catalog.0"), file_size(find_file("catalog.0")) - 1);
  std::ofstream(find_file("catalog.1")) << old_catalog;

  reopen_store();
  EXPECT_EQ(store->read_value(node_metadata_key), "metadata");
  EXPECT_EQ(store->read_value(prefix_)->size(), 100 * kibibyte);
  EXPECT_EQ(list_files(".table"), old_tables);
}

TEST_F(TableStoreTest, RefusesLaterFormatVersionWithoutSettingItAside) {
  const std::string payload = encode_to_string(3U);
  ByteBuffer record;
  Encoder(record).visit_fixed(hash_bytes(payload));
  encode_fields(record, payload);
  std::ofstream(find_file("catalog.0")) << record.get_view();
  EXPECT_THAT(open_store().get_status().message, HasSubstr("has format version 3"));
  EXPECT_FALSE(exists(get_quarantine_path()));
}

TEST_F(TableStoreTest, CatalogDoesNotGrowWithBatchCount) {
  reopen_store();
  for (int batch = 0; batch < 500; ++batch) {
    write_pairs({{prefix_ + std::to_string(batch % 20), make_random_bytes(random_, 4000)}});
  }
  EXPECT_LT(file_size(find_file("catalog.0")), 300 * kibibyte);
}

TEST_F(TableStoreDeathTest, FullDiskStopsProcessAndKeepsStore) {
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

TEST_F(TableStoreTest, LaterBatchEndsPacingAndPartsPrecedeTheirCallback) {
  reopen_store();
  StoreBatch batch{.write_duration = std::chrono::hours(1)};
  const std::string value = make_random_bytes(random_, 2 * mebibyte);
  batch.complete_pairs = [&, part = 0](ByteBuffer& pairs) mutable {
    encode_fields(pairs, StorePair{prefix_ + std::to_string(++part), value});
    return part == 3;
  };
  bool is_durable = false;
  store->write_batch(std::move(batch), [&] {
    is_durable = true;
    for (const char* name : {"1", "2", "3"}) {
      EXPECT_TRUE(store->read_value(prefix_ + name) == value) << name;
    }
  });
  write_pairs({{prefix_, "later"}});
  EXPECT_TRUE(is_durable);
}

TEST_F(TableStoreTest, SpreadsBatchUntilItIsAwaitedOrUrgent) {
  reopen_store();
  const std::string value = make_random_bytes(random_, 2 * mebibyte);
  for (const bool is_awaited : {true, false}) {
    const std::string key = prefix_ + (is_awaited ? "awaited" : "paced");
    StoreBatch batch = make_batch({{key, value}});
    batch.write_duration = std::chrono::hours(1);
    bool is_durable = false;
    store->write_batch(std::move(batch), [&] { is_durable = true; });
    store->write_batch({.write_duration = Duration(1)}, [] {});
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    EXPECT_FALSE(store->read_value(key).has_value());

    if (is_awaited) {
      write_pairs({{prefix_, "later"}});
    } else {
      store->set_urgent(true);
    }
    wait_until([&] { return is_durable; });
    EXPECT_TRUE(store->read_value(key) == value);
  }
}

TEST_F(TableStoreTest, LockedStoreIsNeverSetAside) {
  reopen_store();
  overwrite_bytes("catalog.0", 10);
  overwrite_bytes("catalog.1", 10);
  EXPECT_THAT(open_store().get_status().message, HasSubstr("in use by another process"));
  EXPECT_FALSE(exists(get_quarantine_path()));
}

TEST_F(TableStoreTest, UnreadableFileIsNotCorruption) {
  // A link to itself fails like a file without permissions, and does so for root too.
  const fs::path table = list_files(".table").front();
  remove(table);
  create_symlink(table, table);
  EXPECT_THAT(open_store().get_status().message, HasSubstr("cannot open the record store"));
  EXPECT_FALSE(exists(get_quarantine_path()));
}

TEST_F(TableStoreTest, ReclaimsSpaceOfDeletedRange) {
  reopen_store();
  const fs::path table = list_files(".table").front();
  write_pairs({}, {get_prefix_range(get_generation_prefix({}, 1))});
  wait_until([&] { return !exists(table); });
  EXPECT_TRUE(load_pairs(prefix_).empty());
}

TEST_F(TableStoreTest, LoadReadsNoDataBlockOfMostTablesWithoutItsRecord) {
  reopen_store();
  Pairs pairs;
  for (int index = 0; index < 200; ++index) {
    pairs.emplace_back(make_record_prefix(std::to_string(2 * index), ShardId{1}), "value");
  }
  write_pairs(pairs);
  flip_bit(list_files(".table").back(), 0);  // In the only data block.
  int failure_count = 0;
  for (int index = 0; index < 200; ++index) {
    failure_count +=
        try_load(make_record_prefix(std::to_string(2 * index + 1), ShardId{1})).is_ok() ? 0 : 1;
  }
  EXPECT_LT(failure_count, 10);
  EXPECT_FALSE(try_load(pairs.front().first).is_ok());
}

TEST_F(TableStoreTest, FiltersHideNoWriteAndNoDeletion) {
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

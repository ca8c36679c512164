#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <set>

#include "store/posix/store_opening.h"
#include "store/tables/store_reads.h"
#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

class CompactionTest : public testing::Test, protected TableStoreDriver {
 protected:
  static constexpr std::size_t value_bytes = 16 * kibibyte;
  static constexpr std::size_t key_count = 6144;
  static constexpr std::size_t data_bytes = key_count * value_bytes;

  CompactionTest() { reopen_store(); }

  static std::string get_key(std::size_t index) {
    return make_record_prefix(std::to_string(index), static_cast<ShardId>(index % 4));
  }
  static KeyRange get_range(std::uint32_t shard) {
    return get_prefix_range(get_generation_prefix(ShardId{shard}, 1));
  }

  // Each batch has keys from the whole range.
  void write_all_keys() {
    for (std::size_t count = 0; count < key_count;) {
      Pairs pairs;
      while (pairs.size() < 32) {
        const std::string key = get_key(count++ * 1009 % key_count);
        pairs.emplace_back(key, model_[key] = make_random_bytes(random_, value_bytes));
      }
      write_pairs(pairs);
    }
  }

  [[nodiscard]] std::set<std::filesystem::path> list_tables(const StoreSnapshot& snapshot) const {
    std::set<std::filesystem::path> tables;
    for (const auto& group : static_cast<const TableSnapshot&>(snapshot).groups) {
      for (const auto& run : group->runs) {
        for (const Slice& slice : run->slices) {
          tables.insert(options.directory / get_file_name(slice.file, table_extension));
        }
      }
    }
    return tables;
  }

  void expect_model() {
    EXPECT_TRUE(scan_pairs(get_all_keys(), mebibyte) == Pairs(model_.begin(), model_.end()));
  }

  std::mt19937_64 random_;
  std::map<std::string, std::string> model_;
};

TEST_F(CompactionTest, ReclaimsOverwritesDeletionsAndRangesWithoutFurtherWrites) {
  write_all_keys();
  write_all_keys();
  reopen_store();
  wait_until([&] { return count_store_bytes() < data_bytes * 3 / 2; });
  expect_model();

  Pairs deletions;
  for (std::size_t index = 0; index < key_count / 2; ++index) {
    model_.erase(deletions.emplace_back(get_key(index), "").first);
  }
  write_pairs(deletions);
  wait_until([&] { return count_store_bytes() < data_bytes * 6 / 10; });
  expect_model();

  model_.erase(model_.lower_bound(get_range(1).begin), model_.lower_bound(get_range(2).end));
  const std::uint64_t old_bytes = count_store_bytes();
  write_pairs({}, {get_range(1), get_range(2)});
  wait_until([&] { return count_store_bytes() <= old_bytes - data_bytes / 4; });
  wait_until([&] { return scan_pairs(get_range(2), mebibyte).empty(); });
  expect_model();
}

TEST_F(CompactionTest, ReclaimsDeletionsOnceSnapshotIsReleased) {
  write_all_keys();
  std::shared_ptr<const StoreSnapshot> snapshot;
  store->open_snapshot(get_all_keys(), [&](auto opened) { snapshot = std::move(opened); });
  Pairs deletions;
  for (const auto& [key, value] : model_) {
    deletions.emplace_back(key, "");
  }
  write_pairs(deletions);
  EXPECT_TRUE(scan_pairs(get_all_keys(), mebibyte, snapshot) ==
              Pairs(model_.begin(), model_.end()));
  snapshot.reset();
  wait_until([&] { return count_store_bytes() < data_bytes / 10; });
}

TEST_F(CompactionTest, SnapshotKeepsOnlyItsRange) {
  write_all_keys();
  std::shared_ptr<const StoreSnapshot> snapshot = open_snapshot(get_range(1));
  const Pairs expected_pairs = scan_pairs(get_range(1), mebibyte);
  // The size of these files depends on how far a merge has come, so the test compares their names.
  const std::set<std::filesystem::path> expected_tables = list_tables(*snapshot);
  for (const std::uint32_t shard : {0, 2, 3}) {
    for (const std::filesystem::path& table : list_tables(*open_snapshot(get_range(shard)))) {
      EXPECT_FALSE(expected_tables.contains(table)) << table << " has keys of shard " << shard;
    }
  }
  std::uint64_t table_bytes = 0;
  for (const std::filesystem::path& table : expected_tables) {
    table_bytes += file_size(table);
  }
  write_pairs({}, {get_range(0), get_range(1), get_range(2), get_range(3)});
  wait_until([&] { return std::ranges::equal(list_files(".table"), expected_tables); });
  wait_until([&] { return count_store_bytes() < table_bytes + data_bytes / 100; });
  EXPECT_TRUE(scan_pairs(get_range(1), mebibyte, snapshot) == expected_pairs);
  EXPECT_GE(count_store_bytes(), data_bytes / 4);
  snapshot.reset();
  wait_until([&] { return list_files(".table").empty(); });
}

TEST_F(CompactionTest, MergesBoundTableCountAndLeaveLargeTableInPlace) {
  Pairs saves;
  for (std::size_t index = 0; index < 64; ++index) {
    saves.emplace_back(get_key(4 * index) + "save", make_random_bytes(random_, value_bytes));
  }
  write_pairs(saves);
  model_.insert(saves.begin(), saves.end());
  const std::vector<std::filesystem::path> first_tables = list_files(".table");
  ASSERT_EQ(first_tables.size(), 1);

  for (int batch = 0; batch < 100; ++batch) {
    Pairs pairs;
    for (std::size_t index = 0; index < 64; ++index) {
      const std::string key = get_key(4 * index) + "position";
      pairs.emplace_back(key, model_[key] = make_random_bytes(random_, 100));
    }
    write_pairs(pairs);
    // A tier at full pressure, the large table, a merge's output, and the batch that waited for it.
    constexpr std::size_t max_table_count = 2 * min_tier_run_count + 3;
    EXPECT_LT(list_tables(*open_snapshot(get_range(0))).size(), max_table_count);  // No output.
    // The merge thread removes a merge's input files after the next batch may have started.
    wait_until([&] { return list_files(".table").size() <= max_table_count; });
  }
  EXPECT_TRUE(exists(first_tables.at(0)));
  expect_model();
}

TEST_F(CompactionTest, BoundsWriteAmplificationOfRandomOverwrites) {
  const auto count_written_bytes = [] {
    std::ifstream counters("/proc/self/io");
    std::string name;
    std::uint64_t byte_count = 0;
    while (counters >> name >> byte_count && name != "wchar:") {
    }
    return byte_count;
  };
  const std::uint64_t start_bytes = count_written_bytes();
  std::uint64_t batch_bytes = 0;
  for (int batch = 0; batch < 200; ++batch) {
    Pairs pairs;
    while (pairs.size() < 1250) {
      const std::string key = get_key(random_() % 40'000);
      pairs.emplace_back(key, model_[key] = make_random_bytes(random_, 200));
      batch_bytes += key.size() + 200;
    }
    write_pairs(pairs);
  }

  const std::uint64_t written_bytes = count_written_bytes() - start_bytes;
  EXPECT_GT(written_bytes, batch_bytes / 2);
  EXPECT_LT(written_bytes, 4 * batch_bytes);
  expect_model();
}

TEST_F(CompactionTest, CollectsLargeValuesOfSmallBatchesAndCompressesThem) {
  for (std::size_t index = 0; index < 100; ++index) {
    const std::string key = get_key(4 * index);
    write_pairs({{key, model_[key] = std::string(2 * value_bytes, static_cast<char>(index))}});
  }
  wait_until([&] { return count_store_bytes() < 100 * value_bytes / 2; });
  wait_until([&] { return list_files(".table").size() < 25; });
  expect_model();
}

// One shard outgrows a table, so its merges have several steps.
TEST_F(CompactionTest, MatchesModelWhileMergesCutRunsAndKeyRangesVanish) {
  const auto draw_prefix = [&] { return make_record_prefix(std::to_string(random_() % 300)); };
  for (int step = 0; step < 120 && !HasFailure(); ++step) {
    SCOPED_TRACE("step=" + std::to_string(step));
    Pairs pairs(1500);
    for (auto& [key, value] : pairs) {
      key = draw_prefix() + std::to_string(random_() % 300);
      const std::size_t max_bytes = random_() % 50 == 0 ? 40 * kibibyte : 400;
      value.assign(random_() % 10 == 0 ? 0 : random_() % max_bytes, static_cast<char>(step));
      std::generate_n(value.begin(), value.size() / 5 * 4, std::ref(random_));
    }
    if (step % 50 == 49) {
      for (const auto& [key, value] : scan_pairs(
               {get_range(0).begin, make_record_prefix(step < 50 ? "11" : "25")}, mebibyte)) {
        pairs.emplace_back(key, "");
      }
    }
    for (const auto& [key, value] : pairs) {
      if (model_[key] = value; value.empty()) {
        model_.erase(key);
      }
    }
    write_pairs(pairs);
    if (step % 17 == 0) {
      reopen_store();
    }
    for (int load = 0; load < 20; ++load) {
      const KeyRange range = get_prefix_range(draw_prefix());
      const Result<ScanResult> result = try_load(range.begin);
      EXPECT_TRUE(
          decode_pairs(*result) ==
          Pairs(model_.lower_bound(range.begin),
                model_.lower_bound(result->next_key.empty() ? range.end : result->next_key)));
    }
  }
  expect_model();
  store.reset();
  EXPECT_GT((*open_store_files(options))->catalog.get_groups()->at(0)->runs.at(0)->slices.size(),
            1);
}

}  // namespace
}  // namespace tandemkv

#include <gtest/gtest.h>

#include <map>

#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

class CompactionTest : public testing::Test, protected RocksdbStoreDriver {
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

  [[nodiscard]] std::uint64_t count_table_bytes() const {
    std::uint64_t byte_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(options.directory)) {
      std::error_code error;
      const std::uint64_t size = entry.file_size(error);
      byte_count += !error && entry.path().extension() == ".sst" ? size : 0;
    }
    return byte_count;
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
  wait_until([&] { return count_table_bytes() < data_bytes * 7 / 4; });
  expect_model();

  Pairs deletions;
  for (std::size_t index = 0; index < key_count / 2; ++index) {
    model_.erase(deletions.emplace_back(get_key(index), "").first);
  }
  write_pairs(deletions);
  wait_until([&] { return count_table_bytes() < data_bytes * 6 / 10; });
  expect_model();

  model_.erase(model_.lower_bound(get_range(1).begin), model_.lower_bound(get_range(2).end));
  write_pairs({}, {get_range(1), get_range(2)});
  wait_until([&] { return count_table_bytes() < data_bytes * 26 / 100; });
  wait_until([&] { return scan_pairs(get_range(2), mebibyte).empty(); });
  expect_model();
}

TEST_F(CompactionTest, ReclaimsDeletionsOnceSnapshotIsReleased) {
  write_all_keys();
  std::shared_ptr<const StoreSnapshot> snapshot;
  store->open_snapshot([&](auto opened) { snapshot = std::move(opened); });
  Pairs deletions;
  for (const auto& [key, value] : model_) {
    deletions.emplace_back(key, "");
  }
  write_pairs(deletions);
  EXPECT_TRUE(scan_pairs(get_all_keys(), mebibyte, snapshot) ==
              Pairs(model_.begin(), model_.end()));
  snapshot.reset();
  wait_until([&] { return count_table_bytes() < data_bytes / 10; });
}

}  // namespace
}  // namespace tandemkv

// D6: the table store on simulated files, with more data and crashes than a simulated cluster has.

#include <gtest/gtest.h>

#include "simulator/storage/simulated_machine.h"
#include "store/tables/catalog_log.h"
#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

using Model = std::map<std::string, std::string>;

class RandomStoreHistory {
 public:
  explicit RandomStoreHistory(std::uint64_t seed) : random_(seed), driver_(true, seed) {
    driver_.reopen_store();
  }

  // SimulatedStore also compares every read, and the whole store after each crash, with its model.
  void run_step() {
    const Pairs pairs = draw_pairs();
    std::vector<KeyRange> deleted_ranges;
    Model new_model = model_;
    if (random_() % 40 == 0) {
      const KeyRange& range =
          deleted_ranges.emplace_back(get_prefix_range(get_generation_prefix({}, 1)));
      new_model.erase(new_model.lower_bound(range.begin), new_model.lower_bound(range.end));
    }
    for (const auto& [key, value] : pairs) {
      new_model[key] = value;
    }
    std::erase_if(new_model, [](const auto& pair) { return pair.second.empty(); });
    if (random_() % 8 > 0) {
      driver_.write_pairs(pairs, deleted_ranges);
      model_ = new_model;
    } else {
      driver_.store->write_batch(make_batch(pairs, deleted_ranges), [] {});
      crash_and_recover(new_model);
    }
    const std::string prefix = draw_prefix();
    const KeyRange range = get_prefix_range(prefix);
    ASSERT_EQ(driver_.load_pairs(prefix),
              Pairs(model_.lower_bound(range.begin), model_.lower_bound(range.end)));
    if (random_() % 6 == 0) {
      ASSERT_TRUE(snapshot_ == nullptr || read_model(snapshot_) == snapshot_model_);
      snapshot_ = driver_.open_snapshot(get_all_keys());
      snapshot_model_ = model_;
    }
  }

  [[nodiscard]] Model get_files() const {
    const auto image = driver_.storage.copy_disk();
    Model files;
    for (const auto& [name, inode] : image->table_files.entries) {
      files[name] = image->table_files.inodes.at(inode).contents;
    }
    return files;
  }

 private:
  std::string draw_prefix() {
    return make_record_prefix(std::to_string(random_() % record_count_),
                              static_cast<ShardId>(++prefix_count_ % 5 / 4));
  }

  // Sometimes ascending new records, as in a snapshot.
  Pairs draw_pairs() {
    Pairs pairs = {{std::string(node_metadata_key), make_random_bytes(random_, random_() % 300)}};
    const std::uint64_t deletion_percent = random_() % 10 == 0 ? 100 : 10;
    for (std::uint64_t count = random_() % 40; count > 0; --count) {
      std::string key = is_sorted_ ? make_record_prefix(std::to_string(100'000 + ++prefix_count_))
                                   : draw_prefix();
      key += std::to_string(random_() % 4);
      const std::size_t size = std::size_t{1} << random_() % 10;
      pairs.emplace_back(key, random_() % 100 < deletion_percent ? ""
                              : random_() % 4 == 0               ? std::string(size, 'x')
                                                   : make_random_bytes(random_, size));
    }
    is_sorted_ ^= random_() % (is_sorted_ ? 15 : 50) == 0;
    return pairs;
  }

  Model read_model(const std::shared_ptr<const StoreSnapshot>& snapshot) {
    const Pairs pairs = driver_.scan_pairs(get_all_keys(), random_() % 30'000, snapshot);
    return {pairs.begin(), pairs.end()};
  }

  void crash_and_recover(const Model& new_model) {
    random_() % 2 == 0 ? driver_.storage.crash_process() : driver_.storage.lose_power();
    snapshot_ = nullptr;
    driver_.store = driver_.storage.open_store();
    const Model recovered = read_model(nullptr);
    ASSERT_TRUE(recovered == model_ || recovered == new_model);
    model_ = recovered;
  }

  std::mt19937_64 random_;
  const std::uint64_t record_count_ = 4 << random_() % 8;
  SimulatedStoreDriver driver_;
  std::uint64_t prefix_count_ = 0;
  bool is_sorted_ = false;
  Model model_;
  std::shared_ptr<const StoreSnapshot> snapshot_;
  Model snapshot_model_;
};

// --gtest_repeat continues with later seeds.
TEST(TableStoreScenario, MatchesModelThroughCrashesAndFullDisks) {
  const ScopedErrorLog error_log;
  static std::uint64_t seed = 0;
  for (int count = 0; count < 25 && !HasFailure(); ++count) {
    SCOPED_TRACE("seed=" + std::to_string(++seed));
    RandomStoreHistory history(seed);
    for (int step = 0; step < 120 && !HasFailure(); ++step) {
      history.run_step();
    }
  }
}

TEST(TableStoreScenario, TakesEditInOnlyOneCatalogCopyForUnsynced) {
  SimulatedStoreDriver driver(true, 1);
  driver.reopen_store();
  const auto get_second_copy = [](SimulatedFiles& files) -> std::string& {
    return files.inodes.at(files.entries.at(catalog_names[1])).contents;
  };
  const auto is_durable = [](SimulatedFiles& files) {
    std::mt19937_64 random(files.inode_count);
    const auto directory = make_simulated_directory(files, random, {[] { return true; }, {}});
    CatalogContents contents;
    EXPECT_FALSE(read_catalog(*directory, contents).has_value());
    return contents.is_durable;
  };
  SimulatedFiles old_files = driver.storage.copy_disk()->table_files;
  driver.write_pairs({{std::string(node_metadata_key), "value"}}, {});
  SimulatedFiles files = driver.storage.copy_disk()->table_files;
  EXPECT_TRUE(is_durable(files));

  get_second_copy(files) = get_second_copy(old_files);
  EXPECT_FALSE(is_durable(files));
}

TEST(TableStoreScenario, SeedDeterminesEveryFile) {
  const ScopedErrorLog error_log;
  RandomStoreHistory first(7);
  RandomStoreHistory second(7);
  for (int step = 0; step < 100; ++step) {
    first.run_step();
    second.run_step();
    ASSERT_TRUE(first.get_files() == second.get_files()) << "step=" << step;
  }
}

}  // namespace
}  // namespace tandemkv

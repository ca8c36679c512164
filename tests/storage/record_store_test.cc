// The contract of RecordStore, checked on the table store and on the simulated store.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/keys.h"
#include "store/store_keys.h"
#include "tests/storage/store_support.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using Model = std::map<std::string, std::string>;

struct SimulatedTablesDriver : SimulatedStoreDriver {
  SimulatedTablesDriver() : SimulatedStoreDriver(/*has_table_store=*/true) {}
};

Pairs get_model_range(const Model& model, const KeyRange& range) {
  return {model.lower_bound(range.begin), model.lower_bound(range.end)};
}

// Short strings over few characters collide, and are prefixes of each other.
std::string make_random_name(std::mt19937_64& random, std::size_t max_size) {
  constexpr std::string_view alphabet("\0\1\xFF", 3);
  std::string name(random() % (max_size + 1), '\0');
  for (char& character : name) {
    character = alphabet[random() % alphabet.size()];
  }
  return name;
}

template <typename Driver>
class RecordStoreTest : public testing::Test {
 protected:
  RecordStoreTest() { driver.reopen_store(); }

  Driver driver;
};

using Drivers = testing::Types<SimulatedStoreDriver, SimulatedTablesDriver, TableStoreDriver>;
TYPED_TEST_SUITE(RecordStoreTest, Drivers);

TYPED_TEST(RecordStoreTest, ScansAndDeletesRangesOfHashes) {
  StoreDriver& driver = this->driver;
  const std::string group = get_generation_prefix({}, 1);
  KeyRange lower = get_prefix_range(group);
  KeyRange upper = lower;
  lower.hashes.last = INT32_MAX;
  upper.hashes.first = lower.hashes.last + 1;
  // Both logs have a result at index 7.
  const std::string result_key = std::string(result_record_prefix) + "7";
  Model lower_model{{make_record_prefix(result_key), "parent"}};
  Model upper_model{
      {make_record_prefix(fmt::format("{}@{}", result_key, upper.hashes.first)), "child"}};
  for (int number = 0; number < 300; ++number) {
    const std::string key = fmt::format(
        number % 2 == 0 ? fmt::runtime("{}{{{}}}") : fmt::runtime("{}{}"), '\0', number);
    Model& model = lower.hashes.has_hash(get_key_hash(key)) ? lower_model : upper_model;
    model[make_record_prefix(key) + "field"] = model[group + expiry_section + key] = "value";
  }
  const Pairs lower_pairs(lower_model.begin(), lower_model.end());
  const Pairs upper_pairs(upper_model.begin(), upper_model.end());
  driver.write_pairs(lower_pairs);
  driver.write_pairs(upper_pairs);
  EXPECT_EQ(driver.scan_pairs(lower, 100), lower_pairs);
  EXPECT_EQ(driver.scan_pairs(upper, 100), upper_pairs);

  auto snapshot = driver.open_snapshot(upper);
  driver.write_pairs({}, {upper});
  EXPECT_EQ(driver.scan_pairs(upper, 100, std::exchange(snapshot, nullptr)), upper_pairs);
  driver.write_pairs(upper_pairs);  // As a checkpoint that was in progress does.
  EXPECT_EQ(driver.scan_pairs(get_prefix_range(group), 100), lower_pairs);
  driver.reopen_store();
  EXPECT_EQ(driver.scan_pairs(get_prefix_range(group), 100), lower_pairs);
  EXPECT_THAT(driver.load_pairs(upper_pairs.front().first), IsEmpty());

  driver.write_pairs(upper_pairs, {get_prefix_range(group)});
  driver.reopen_store();
  EXPECT_EQ(driver.scan_pairs(get_prefix_range(group), 100), upper_pairs);
}

TYPED_TEST(RecordStoreTest, ReturnsBufferOfWrittenBatch) {
  const std::string key = get_shard_metadata_key(ShardId{0});
  StoreBatch batch = make_batch({{key, "value"}}, {});
  const char* const data = batch.pairs.get_data();
  const auto buffer = batch.returned_buffer = std::make_shared<ByteBuffer>();
  const char* returned_data = nullptr;
  bool is_durable = false;
  this->driver.store->write_batch(std::move(batch), [&] {
    returned_data = buffer->get_data();
    is_durable = true;
  });
  this->driver.wait_until([&] { return is_durable; });

  EXPECT_EQ(static_cast<const void*>(returned_data), data);
  EXPECT_EQ(this->driver.store->read_value(key), "value");
}

TYPED_TEST(RecordStoreTest, WritesPartsOfCompletedBatchInOrder) {
  const std::string prefix = make_record_prefix("record");
  StoreBatch batch = make_batch({{prefix + "0", "old"}, {prefix + "kept", "old"}});
  batch.complete_pairs = [&prefix, part = 0](ByteBuffer& pairs) mutable {
    EXPECT_EQ(pairs.is_empty(), part > 0);
    const std::string name = std::to_string(part);
    encode_fields(pairs, StorePair{prefix + name, "new"}, StorePair{prefix + "last", name});
    return ++part == 3;
  };
  bool is_durable = false;
  this->driver.store->write_batch(std::move(batch), [&] { is_durable = true; });
  this->driver.wait_until([&] { return is_durable; });
  this->driver.reopen_store();

  EXPECT_THAT(
      this->driver.load_pairs(prefix),
      ElementsAre(Pair(prefix + "0", "new"), Pair(prefix + "1", "new"), Pair(prefix + "2", "new"),
                  Pair(prefix + "kept", "old"), Pair(prefix + "last", "2")));
}

TYPED_TEST(RecordStoreTest, MatchesReferenceModelAcrossRestarts) {
  auto& driver = this->driver;
  std::mt19937_64 random(1);
  Model model;
  std::array<std::uint32_t, 3> generations{};
  const auto get_live_range = [&](std::uint32_t shard) {
    return get_prefix_range(get_generation_prefix(ShardId{shard}, generations[shard]));
  };
  const auto make_random_prefix = [&] {
    const std::uint32_t shard = random() % 3;
    return make_record_prefix(make_random_name(random, 3), ShardId{shard}, generations[shard]);
  };
  for (int step = 0; step < 150; ++step) {
    SCOPED_TRACE("step=" + std::to_string(step));
    std::vector<KeyRange> deleted_ranges;
    if (random() % 12 == 0) {
      const std::uint32_t shard = random() % 3;
      const KeyRange range = get_live_range(shard);
      generations[shard] = driver.store->allocate_generation(generations[shard]);
      model.erase(model.lower_bound(range.begin), model.lower_bound(range.end));
      deleted_ranges.push_back(range);
    }
    Pairs pairs(random() % 200);
    for (auto& [key, value] : pairs) {
      key = random() % 20 == 0 ? get_shard_metadata_key(static_cast<ShardId>(random() % 3))
                               : make_random_prefix() + make_random_name(random, 4);
      value = make_random_bytes(random, random() % 4 * 20);
      model[key] = value;
      if (value.empty()) {
        model.erase(key);
      }
    }
    driver.write_pairs(pairs, deleted_ranges);
    if (random() % 30 == 0) {
      driver.reopen_store();
    }

    for (int load = 0; load < 10; ++load) {
      const std::string prefix = make_random_prefix();
      ASSERT_EQ(driver.load_pairs(prefix), get_model_range(model, get_prefix_range(prefix)));
    }
    for (const auto& [key, value] : pairs) {
      ASSERT_EQ(driver.store->read_value(key),
                model.contains(key) ? std::optional(model[key]) : std::nullopt);
    }
    for (const KeyRange& range : {get_live_range(0), get_live_range(1), get_live_range(2),
                                  KeyRange{"\xFF", get_all_keys().end}}) {
      ASSERT_EQ(driver.scan_pairs(range, 2000 + random() % 20000), get_model_range(model, range));
    }
  }
  EXPECT_FALSE(driver.store->has_lost_contents());
}

TYPED_TEST(RecordStoreTest, SnapshotLiesBetweenEarlierAndLaterBatches) {
  auto& driver = this->driver;
  std::vector<std::string> events;
  std::shared_ptr<const StoreSnapshot> snapshot;
  driver.store->write_batch(make_batch({{"a", "1"}, {"b", "1"}}),
                            [&] { events.emplace_back("earlier"); });
  driver.store->open_snapshot(get_all_keys(), [&](auto opened_snapshot) {
    snapshot = std::move(opened_snapshot);
    events.emplace_back("snapshot");
  });
  driver.store->write_batch(make_batch({{"a", "2"}, {"b", ""}, {"c", "2"}}, {{"b", "c"}}),
                            [&] { events.emplace_back("later"); });
  EXPECT_THAT(events, IsEmpty());
  driver.wait_until([&] { return events.size() == 3; });

  EXPECT_THAT(events, ElementsAre("earlier", "snapshot", "later"));
  EXPECT_THAT(driver.scan_pairs(get_all_keys(), 1, snapshot),
              ElementsAre(Pair("a", "1"), Pair("b", "1")));
  EXPECT_THAT(driver.scan_pairs(get_all_keys(), 1), ElementsAre(Pair("a", "2"), Pair("c", "2")));
}

TYPED_TEST(RecordStoreTest, DoesNotReuseGenerationOfInterruptedSnapshot) {
  auto& driver = this->driver;
  const std::uint32_t generation = driver.store->allocate_generation(0);
  driver.write_pairs({{make_record_prefix("key", {}, generation), "value"}});
  driver.reopen_store();
  EXPECT_GT(driver.store->allocate_generation(0), generation);
}

TYPED_TEST(RecordStoreTest, ScanStopsAtByteLimit) {
  auto& driver = this->driver;
  driver.write_pairs({{"a", "1"}, {"b", "2"}, {"c", "3"}});
  const ScanResult result = driver.scan_once({"a", "c"}, 0, nullptr);
  EXPECT_THAT(decode_pairs(result), ElementsAre(Pair("a", "1")));
  EXPECT_EQ(result.next_key, "b");
  EXPECT_EQ(driver.scan_once({"b", "c"}, 0, nullptr).next_key, "");
}

TYPED_TEST(RecordStoreTest, StoresLargeValue) {
  auto& driver = this->driver;
  std::mt19937_64 random(2);
  const std::string prefix = make_record_prefix("save");
  const Pairs pairs = {{prefix + "data", make_random_bytes(random, 8 * mebibyte)}};
  driver.write_pairs(pairs);
  driver.reopen_store();
  EXPECT_TRUE(driver.load_pairs(prefix) == pairs);
}

TYPED_TEST(RecordStoreTest, CompletesEveryConcurrentLoad) {
  auto& driver = this->driver;
  Pairs pairs;
  for (int index = 0; index < 5000; ++index) {
    pairs.emplace_back(make_record_prefix(std::to_string(index)), std::to_string(index));
  }
  driver.write_pairs(pairs);
  std::size_t completed_count = 0;
  for (const auto& pair : pairs) {
    driver.store->load_cells(get_prefix_range(pair.first), SIZE_MAX,
                             [&](const Result<ScanResult>& result) {
                               EXPECT_THAT(decode_pairs(*result), ElementsAre(pair));
                               ++completed_count;
                             });
  }
  driver.wait_until([&] { return completed_count == pairs.size(); });
}

TYPED_TEST(RecordStoreTest, ClosedStoreRunsNoCallbackAndKeepsPrefixOfBatches) {
  auto& driver = this->driver;
  for (const char* key : {"1", "2", "3"}) {
    driver.store->write_batch(make_batch({{key, "x"}, {"count", key}}), [] { ADD_FAILURE(); });
    driver.store->load_cells(get_prefix_range(make_record_prefix(key)), SIZE_MAX,
                             [](const auto&) { ADD_FAILURE(); });
  }
  driver.reopen_store();
  const int count = std::stoi(driver.store->read_value("count").value_or("0"));
  EXPECT_EQ(driver.scan_pairs({"1", "4"}, 1).size(), count);
}

}  // namespace
}  // namespace tandemkv

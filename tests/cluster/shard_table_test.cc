#include "common/shard_table.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/cluster_map.h"
#include "cluster/placement_model.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;

// Visits the shards in the order of a scan.
void expect_exact_cover(const ShardTable& table) {
  std::uint64_t next_hash = 0;
  std::uint32_t shard_count = 0;
  for (std::optional shard = ShardId{0}; shard; shard = table.find_next_shard(*shard)) {
    const HashRange range = table.get_range(*shard);
    ASSERT_EQ(range.first, next_hash);
    ASSERT_EQ(table.get_hash_shard(range.first), shard);
    ASSERT_EQ(table.get_hash_shard(range.last), shard);
    next_hash = std::uint64_t{range.last} + 1;
    ++shard_count;
  }
  EXPECT_EQ(next_hash, std::uint64_t{1} << 32);
  EXPECT_EQ(shard_count, table.get_data_shard_count());
}

TEST(ShardTableTest, FoundingRangesEqualTheFormulaOfEarlierReleases) {
  for (const std::uint32_t founding_count : {1, 2, 3, 7, 16, 100, 1000, 4095, 4096}) {
    const ShardTable table(founding_count);
    expect_exact_cover(table);
    for (const ShardId shard : table.list_data_shards()) {
      const HashRange range = table.get_range(shard);
      for (const std::uint64_t hash : {range.first, range.last}) {
        ASSERT_EQ(hash * founding_count >> 32, to_integer(shard)) << founding_count;
      }
    }
  }
}

TEST(ShardTableTest, SplitMovesOnlyTheUpperHashesOfItsParent) {
  std::mt19937_64 random;
  ShardTable table(3);
  for (std::uint32_t id = 4; id < 64; ++id) {
    const ShardTable old_table = table;
    const auto hash = static_cast<KeyHash>(random());
    const ShardId parent = table.get_hash_shard(hash);
    ASSERT_EQ(table.add_split(hash), ShardId{id});
    expect_exact_cover(table);
    EXPECT_EQ(table.get_range(ShardId{id}), (HashRange{hash, old_table.get_range(parent).last}));
    for (const ShardId shard : old_table.list_data_shards()) {
      const HashRange range = old_table.get_range(shard);
      EXPECT_EQ(table.get_range(shard),
                (shard == parent ? HashRange{range.first, hash - 1} : range));
    }
  }
}

TEST(ShardTableTest, ChildrenFollowTheMetadataShard) {
  ShardTable table(2);
  EXPECT_EQ(table.add_split(0), std::nullopt);
  EXPECT_EQ(table.add_split(1U << 31), std::nullopt);
  EXPECT_EQ(table.add_split(1U << 30), ShardId{3});
  EXPECT_EQ(table.get_metadata_shard(), ShardId{2});
  EXPECT_THAT(table.list_prefix_shards("player:"), ElementsAre(ShardId{0}, ShardId{1}, ShardId{3}));
  const std::vector<std::string> keys = table.make_key_per_shard();
  for (const ShardId shard : table.list_data_shards()) {
    EXPECT_THAT(table.list_prefix_shards(keys.at(to_integer(shard))), ElementsAre(shard));
  }
}

TEST(ShardTableTest, MapKeepsItsMetadataShardAcrossSplits) {
  ClusterMap map{.nodes = {{NodeId{1}}}, .placement = Placement(3, {NodeId{1}})};
  EXPECT_EQ(map.get_metadata_shard(), ShardId{2});
  map.placement.push_back({NodeId{1}});
  map.split_hashes = {1000};
  map = decode_trusted<ClusterMap>(encode_to_string(map));
  EXPECT_EQ(map.get_metadata_shard(), ShardId{2});
  EXPECT_THAT(PlacementModel(map, 1).get_data_shards(), ElementsAre(0, 1, 3));

  ShardTable table(2);
  EXPECT_TRUE(map.has_shards_of(table));
  EXPECT_FALSE(map.has_shards_of(ShardTable(3)));
  table.add_split(1000);
  EXPECT_TRUE(map.has_shards_of(table));
}

}  // namespace
}  // namespace tandemkv

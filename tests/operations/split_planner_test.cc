#include "cluster/admin/split_planner.h"

#include <gmock/gmock.h>

#include "cluster/admin/cluster_status.h"

namespace tandemkv {
namespace {

TEST(SplitPlannerTest, SplitsAtTheMedianOfTheRequests) {
  constexpr HashRange range{1 << 20, (1 << 30) - 1};
  std::vector<KeyHash> samples;
  for (KeyHash index = 100; index > 0; --index) {
    samples.push_back(index * (2 << 20));
  }
  EXPECT_EQ(choose_split_hash(range, samples), 101 << 20);

  // A key with most requests gets a shard without the larger part of the others.
  samples.insert(samples.end(), 200, 20 << 20);
  EXPECT_EQ(choose_split_hash(range, samples), 21 << 20);
}

TEST(SplitPlannerTest, HalvesTheRangeUnlessSamplesTellMore) {
  EXPECT_EQ(choose_split_hash({}), KeyHash{1} << 31);
  EXPECT_EQ(choose_split_hash({}, {1, 2, 3}), KeyHash{1} << 31);
  EXPECT_EQ(choose_split_hash({}, std::vector<KeyHash>(100, 7)), KeyHash{1} << 31);
}

TEST(SplitPlannerTest, LeavesEachHalfTheMinimumOfHashes) {
  std::vector<KeyHash> samples(100, UINT32_MAX);
  samples.push_back(UINT32_MAX - 1);
  EXPECT_EQ(choose_split_hash({}, samples), UINT32_MAX - min_shard_hash_count + 1);
}

TEST(SplitPlannerTest, WaitsForWidestShardWhileItMoves) {
  ClusterMap map{.placement = Placement(4, {NodeId{1}}), .split_hashes = {1 << 30}};
  EXPECT_EQ(choose_widest_shard(map), ShardId{1});
  map.moves.push_back({ShardId{1}, NodeId{2}, NodeId{1}});
  EXPECT_EQ(choose_widest_shard(map), std::nullopt);
}

TEST(SplitPlannerTest, AdvisesSplitOnlyIfItCanHelp) {
  ClusterStatus status;
  status.nodes.push_back({.id = NodeId{1}});
  status.shards.push_back({.leader = NodeId{1}, .requests_per_second = 90'000});
  status.shards.push_back({.shard = ShardId{1}, .leader = NodeId{1}, .requests_per_second = 9'000});
  EXPECT_EQ(advise_split(status, status.shards[0]), "");

  status.nodes[0].load_problem = "saturated";
  EXPECT_THAT(advise_split(status, status.shards[0]), testing::HasSubstr("saturate node 1"));
  EXPECT_EQ(advise_split(status, status.shards[1]), "");
  status.hot_keys.push_back({"auction", ShardId{0}, 80'000});
  EXPECT_EQ(advise_split(status, status.shards[0]), "");

  status.shards[1].stored_bytes = 30'000'000'000;
  EXPECT_THAT(advise_split(status, status.shards[1]), testing::HasSubstr("30 GB"));
}

}  // namespace
}  // namespace tandemkv

// SP1: the intent of a split in the cluster map.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/initial_map.h"
#include "cluster/map_change.h"
#include "tests/cluster/placement_support.h"

namespace tandemkv {
namespace {

class SplitIntentTest : public testing::Test {
 protected:
  static constexpr KeyHash split_hash = KeyHash{1} << 29;  // The middle of shard 0.

  SplitIntentTest() { map_.cluster_version = current_cluster_version; }

  // Returns the error's message.
  std::string apply_change(const MapChange& change) {
    ClusterMap map = map_;
    const Status status = apply_map_changes(map, {change}, Settings());
    if (status.is_ok() && map != map_) {
      map_ = map;
      ++map_.version;
    }
    return status.message;
  }
  std::string request_split(KeyHash first_hash = split_hash, ShardId shard = {}) {
    return apply_change(
        {.kind = MapChangeKind::SplitShard, .shard = shard, .first_hash = first_hash});
  }
  void report_outcome(MapChangeKind kind, std::uint64_t intent_version) {
    ASSERT_EQ(apply_change({.kind = kind, .map_version = intent_version}), "");
  }
  void add_node() {
    const NodeId id{static_cast<std::uint32_t>(map_.nodes.size() + 1)};
    ASSERT_EQ(apply_change({.kind = MapChangeKind::AddNode,
                            .new_node = {id, fmt::format("new{}:7400", id), "zone0"}}),
              "");
  }

  ClusterMap map_ = make_initial_map(make_config({.shard_count = 4}));
};

TEST_F(SplitIntentTest, ReportAddsChildOnceHoweverOftenItIsRequested) {
  ASSERT_EQ(request_split(), "");
  const SplitIntent intent = map_.split;
  EXPECT_EQ(intent.version, map_.version);
  EXPECT_EQ(request_split(), "");
  EXPECT_EQ(map_.split, intent);
  for (int count = 0; count < 2; ++count) {
    report_outcome(MapChangeKind::ReportSplit, intent.version);
    EXPECT_EQ(request_split(), "");
  }

  EXPECT_FALSE(map_.split.is_set());
  EXPECT_EQ(map_.placement.size(), 6);
  EXPECT_EQ(map_.get_metadata_shard(), ShardId{4});
  EXPECT_EQ(map_.make_shard_table().get_hash_shard(split_hash), ShardId{5});
}

TEST_F(SplitIntentTest, LateReportOfCancelledIntentLeavesTheNextOne) {
  ASSERT_EQ(request_split(), "");
  const std::uint64_t version = map_.split.version;
  report_outcome(MapChangeKind::ReportNoSplit, version);
  ASSERT_TRUE(map_.split.is_set());
  const MapChange cancellation{.kind = MapChangeKind::CancelSplit, .first_hash = split_hash};
  ASSERT_EQ(apply_change(cancellation), "");
  EXPECT_THAT(request_split(), testing::HasSubstr("has not ended"));
  report_outcome(MapChangeKind::ReportNoSplit, version);
  ASSERT_EQ(request_split(), "");
  ASSERT_EQ(apply_change(cancellation), "");
  report_outcome(MapChangeKind::ReportNoSplit, version);
  report_outcome(MapChangeKind::ReportSplit, version);

  EXPECT_TRUE(map_.split.is_set());
  EXPECT_TRUE(map_.split_hashes.empty());
}

TEST_F(SplitIntentTest, ParentMovesOnlyAfterTheReport) {
  map_ = make_initial_map(make_config({.shard_count = 1}));
  map_.cluster_version = current_cluster_version;
  ASSERT_EQ(request_split(), "");
  add_node();
  add_node();
  EXPECT_EQ(map_.find_move(ShardId{0}), nullptr);
  report_outcome(MapChangeKind::ReportSplit, map_.split.version);

  ASSERT_NE(map_.find_move(ShardId{0}), nullptr);
  EXPECT_THAT(request_split(split_hash / 2), testing::HasSubstr("is moving"));
}

TEST_F(SplitIntentTest, RefusesInvalidSplits) {
  using testing::HasSubstr;
  EXPECT_THAT(request_split(split_hash, ShardId{4}), HasSubstr("no data shard"));
  EXPECT_THAT(request_split(split_hash, ShardId{5}), HasSubstr("no data shard"));
  for (const KeyHash hash : {KeyHash{0}, min_shard_hash_count - 1,
                             2 * split_hash - min_shard_hash_count + 1, 3 * split_hash}) {
    EXPECT_THAT(request_split(hash), HasSubstr("on each side")) << "hash=" << hash;
  }
  map_.unconverted_shards = {ShardId{0}};
  EXPECT_THAT(request_split(), HasSubstr("upgrade"));
  map_ = make_initial_map(make_config({.shard_count = 4096}));
  map_.cluster_version = current_cluster_version;
  EXPECT_THAT(request_split(1 << 19), HasSubstr("maximum of 4096"));
}

TEST_F(SplitIntentTest, MapAndTableMayEachLackTheLastSplitsOfTheOther) {
  ASSERT_EQ(request_split(), "");
  report_outcome(MapChangeKind::ReportSplit, map_.split.version);
  ShardTable table(4);
  EXPECT_TRUE(map_.has_shards_of(table));
  table.add_split(split_hash);
  table.add_split(7);
  EXPECT_TRUE(map_.has_shards_of(table));

  map_.split_hashes = {7};
  EXPECT_FALSE(map_.has_shards_of(table));
  map_.split_hashes = {2 * split_hash};  // Shard 1 starts there.
  EXPECT_FALSE(map_.has_shards_of(ShardTable(4)));
}

}  // namespace
}  // namespace tandemkv

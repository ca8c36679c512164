#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/cluster_snapshot.h"

namespace tandemkv {
namespace {

TEST(CutCoverTest, NeedsEachHashExactlyOnce) {
  ShardTable table(2);
  const ShardId child = table.add_split(1000).value();
  std::map<ShardId, ClusterSnapshot::ShardSnapshot> snapshots{{ShardId{0}, {.last_hash = 999}},
                                                              {ShardId{1}, {}}};
  EXPECT_THAT(check_cover(table, snapshots).message, testing::HasSubstr("shard 3 has no leader"));

  snapshots[child] = {.last_hash = INT32_MAX};
  EXPECT_EQ(check_cover(table, snapshots).message, "");

  snapshots[ShardId{0}] = {};  // Its marker precedes the split entry.
  EXPECT_EQ(check_cover(table, snapshots).message, "shard 0 has split during the cut");
}

}  // namespace
}  // namespace tandemkv

// `shard rebuild` never discards the last undamaged copy of a shard.

#include "cluster/admin/admin_client.h"
#include "tests/operations/operations_support.h"

namespace tandemkv {
namespace {

TEST(RebuildCommandTest, RefusesLeaderAndRequestThatNamesAnotherTerm) {
  TestCluster cluster({.shard_count = 1});
  const auto admin = AdminClient::open_cluster(cluster.get_config());
  ShardStatus shard;
  ASSERT_TRUE(wait_until([&] { return (shard = get_status(cluster).shards[0]).is_available; }));
  const auto request_rebuild = [&](NodeId node, Term term) {
    return (*admin)->execute_call({node, "rebuild", {{"shard", 0}, {"term", term}}},
                                  std::chrono::seconds(20));
  };

  EXPECT_EQ(request_rebuild(shard.leader, shard.term).get_status().code, ErrorCode::Conflict);
  for (const NodeId voter : shard.voters) {
    EXPECT_EQ(request_rebuild(voter, Term{to_integer(shard.term) + 1000}).get_status().code,
              ErrorCode::Conflict);
  }
}

TEST(RebuildCommandTest, RefusesLastRunningReplica) {
  TestCluster cluster({.shard_count = 1});
  cluster.kill_node(NodeId{2});
  cluster.kill_node(NodeId{3});

  EXPECT_THAT(cluster.run_command({"shard", "rebuild", "0", "1"}),
              fails_with("may have the last undamaged copy"));
}

}  // namespace
}  // namespace tandemkv

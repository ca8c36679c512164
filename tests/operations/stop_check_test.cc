#include "cluster/admin/stop_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/initial_map.h"
#include "tests/cluster/placement_support.h"

namespace tandemkv {
namespace {

// One data shard and the metadata shard are healthy on the nodes 1 to 5.
class StopCheckTest : public testing::Test {
 protected:
  void create_status(std::size_t node_count) {
    status.map = make_initial_map(make_config({.host_count = node_count, .shard_count = 1}));
    const std::vector<NodeId> voters = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
    status.map.placement = {voters, voters};
    for (const MapNode& node : status.map.nodes) {
      status.nodes.push_back(
          {.id = node.id, .is_up = true, .replica_count = node.id <= NodeId{5} ? 1U : 0U});
    }
    status.shards = {{.is_available = true, .voters = voters, .healthy_voters = voters}};
    status.metadata_shard = status.shards[0];
    status.metadata_shard.shard = ShardId{1};
  }

  std::string check_stop(std::initializer_list<std::uint32_t> ids) const {
    std::set<NodeId> nodes;
    for (const std::uint32_t id : ids) {
      nodes.insert(NodeId{id});
    }
    return fmt::format("{}", fmt::join(list_stop_obstacles(status, nodes), "\n"));
  }

  ClusterStatus status;
};

TEST_F(StopCheckTest, CountsUnhealthyVoterAndFaultyNodeAsMissing) {
  create_status(7);
  EXPECT_EQ(check_stop({1, 2}), "");
  std::erase(status.shards[0].healthy_voters, NodeId{5});
  EXPECT_EQ(check_stop({1, 2}),
            "shard 0: it tolerates the loss of 2 replicas, and would lack node 1, 2, 5");
  EXPECT_EQ(check_stop({1, 5}), "");
  status.nodes[3].is_faulty = true;
  EXPECT_THAT(check_stop({1, 5}), testing::HasSubstr("would lack node 1, 4, 5"));
}

TEST_F(StopCheckTest, NeedsRemainingVoterWithLinksToMajority) {
  create_status(7);
  const auto cut_link = [&](std::size_t first, std::uint32_t second) {
    status.nodes[first - 1].live_peers->erase(NodeId{second});
  };
  for (NodeStatus& node : status.nodes) {
    node.live_peers.emplace();
    for (const NodeStatus& peer : status.nodes) {
      node.live_peers->insert(peer.id);
    }
  }
  cut_link(3, 4);
  EXPECT_EQ(check_stop({1, 2}), "");
  cut_link(5, 3);
  EXPECT_THAT(check_stop({1, 2}), testing::HasSubstr("shard 0: links among node 3, 4, 5 are down"));
  EXPECT_EQ(check_stop({1}), "");
}

TEST_F(StopCheckTest, CountsTargetOfMoveBeforeItVotes) {
  create_status(7);
  EXPECT_EQ(check_stop({1, 2, 6}), "");
  status.map.placement[0].back() = NodeId{6};
  EXPECT_THAT(check_stop({1, 2, 6}), testing::HasSubstr("would lack node 1, 2, 6"));
  EXPECT_EQ(check_stop({1, 2}), "");
}

TEST_F(StopCheckTest, CountsAnotherStoppingNodeAsTargetOfWaitingMove) {
  create_status(7);
  status.waiting_move_count = 1;
  EXPECT_THAT(check_stop({1, 2, 6}), testing::HasSubstr("shard 0: a waiting move"));
  EXPECT_EQ(check_stop({1, 2}), "");
  EXPECT_EQ(check_stop({1, 6}), "");
}

TEST_F(StopCheckTest, RefusesOnlyTheNodesOfUnavailableShard) {
  create_status(7);
  status.shards[0].is_available = false;
  EXPECT_THAT(check_stop({1}), testing::StartsWith("shard 0: it is unavailable"));
  EXPECT_EQ(check_stop({6}), "");
}

TEST_F(StopCheckTest, RefusesHalfOfTheClocksAlthoughEveryShardKeepsItsMajority) {
  create_status(10);
  EXPECT_EQ(check_stop({7, 8, 9, 10}), "");
  EXPECT_THAT(check_stop({6, 7, 8, 9, 10}),
              testing::StartsWith("node 1: it would hear 5 of its 10"));
}

}  // namespace
}  // namespace tandemkv

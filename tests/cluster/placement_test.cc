#include <gtest/gtest.h>

#include "tests/cluster/placement_support.h"

namespace tandemkv {
namespace {

TEST(PlacementTest, BalancesAnyNodeCountAcrossHosts) {
  for (std::size_t host_count = 5; host_count <= 23; ++host_count) {
    for (const std::size_t nodes_per_host : {1, 2, 3}) {
      for (const std::uint32_t shard_count : {1, 16, 400}) {
        SCOPED_TRACE(fmt::format("host_count={} nodes_per_host={} shard_count={}", host_count,
                                 nodes_per_host, shard_count));
        const PlacementSummary summary = summarize_placement(
            make_initial_map(make_config({host_count, nodes_per_host, 1, shard_count})));
        EXPECT_EQ(summary.max_per_host, 1);
        EXPECT_LE(summary.replica_spread, 1);
        EXPECT_LE(summary.leader_spread, 1);
        EXPECT_LE(summary.max_peer_count, host_count * nodes_per_host % 5 == 0 ? 4 : 12);
      }
    }
  }
}

TEST(PlacementTest, PutsOneReplicaInEachOfFiveZones) {
  for (const std::size_t host_count : {5, 7, 25, 203, 1000}) {
    SCOPED_TRACE(host_count);
    const PlacementSummary summary =
        summarize_placement(make_initial_map(make_config({host_count, 2, 5})));
    EXPECT_EQ(summary.max_per_zone, 1);
    EXPECT_LE(summary.leader_spread, 1);
    EXPECT_LE(summary.max_peer_count, host_count % 5 == 0 ? 4 : 16);
  }
}

TEST(PlacementTest, GivesEachHostOneLeaderWhenNodesOutnumberShards) {
  const ClusterMap map = make_initial_map(make_config({400, 2, 5, 400}));
  std::set<std::string> leader_hosts;
  for (std::size_t shard = 0; shard < 400; ++shard) {
    leader_hosts.insert(map.find_node(map.placement[shard].front())->host);
  }
  EXPECT_EQ(leader_hosts.size(), 400);
}

TEST(PlacementTest, KeepsMajorityOutsideEachOfThreeZonesOrHosts) {
  const PlacementSummary summary = summarize_placement(make_initial_map(make_config({3, 4, 3})));
  EXPECT_EQ(summary.max_per_host, 2);
  EXPECT_EQ(summary.max_per_zone, 2);
  EXPECT_LE(summary.replica_spread, 1);
}

TEST(PlacementTest, IgnoresAddressesOrderAndLaterNodes) {
  ClusterConfig config = make_config({6, 2, 3});
  const Placement expected = make_initial_map(config).placement;
  config.nodes[0].address = "10.0.0.9:1";
  config.nodes[0].host = "host0";
  config.nodes[2].address = "renamed:1";
  config.nodes[3].address = "renamed:2";
  config.nodes.push_back({.id = NodeId{99}, .address = "added:1", .is_founder = false});
  std::reverse(config.nodes.begin(), config.nodes.end());
  EXPECT_EQ(make_initial_map(config).placement, expected);
}

TEST(PlacementTest, CountsEachLoopbackNodeAsMachine) {
  ClusterConfig config = make_config({.host_count = 10});
  const Placement expected = make_initial_map(config).placement;
  for (NodeConfig& node : config.nodes) {
    node.address = fmt::format("127.0.0.{}:{}", 1 + to_integer(node.id) / 9, node.id);
  }
  EXPECT_EQ(make_initial_map(config).placement, expected);
}

}  // namespace
}  // namespace tandemkv

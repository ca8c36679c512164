#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/cluster_creation.h"
#include "cluster/initial_map.h"
#include "cluster/move_planner.h"
#include "common/config_file.h"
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

TEST(PlacementTest, CreationRefusesTwoSpellingsOfZoneOrHost) {
  const std::string text =
      "replica_count = 1\n[[nodes]]\nid = 1\naddress = 'kv1:1'\nzone = 'zone-a'\n[[nodes]]\nid = "
      "2\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"address = 'kv2:1'\nzone = 'Zone-A'",
       R"(zone "Zone-A", which is another spelling of "zone-a")"},
      {"address = 'kv2:1'\nzone = 'zone-a '", "zone \"zone-a \""},
      {"address = 'KV1.:2'", "host \"KV1.\""},
      {"address = 'kv2:1'\nhost = ' kv1'", "host \" kv1\""},
      {"address = 'kv1:2'\nhost = ' '", "host \" \", which is blank"}};
  for (const auto& [keys, expected_message] : cases) {
    EXPECT_THAT(
        plan_creation(*parse_config(text + keys), {}, ClusterId{7}).get_status().message,
        testing::StartsWith("node 2 at line 6 of the configuration has " + expected_message));
  }
}

TEST(PlacementTest, ReleasedClusterWithTwoSpellingsKeepsInitialPlacementAndIsRepaired) {
  ClusterConfig config = make_config({6, 1, 6, 16});
  const Placement expected = make_initial_map(config).placement;
  config.nodes[1].zone = "ZONE0";
  ClusterMap map = make_initial_map(config);
  EXPECT_EQ(map.placement, expected);
  for (const ReplicaMove& move : plan_moves(map, 1000)) {
    std::vector<NodeId>& members = map.placement[to_integer(move.shard)];
    std::replace(members.begin(), members.end(), move.source, move.target);
  }
  map.nodes[1].zone = "zone0";
  EXPECT_EQ(summarize_placement(map).max_per_zone, 1);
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

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/cluster_creation.h"
#include "cluster/initial_map.h"
#include "cluster/move_planner.h"
#include "cluster/preferred_leaders.h"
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

// Every node compares this hash with its peers' and with its data directory's.
TEST(PlacementTest, EqualsThatOfEarlierReleases) {
  const std::vector<std::pair<Topology, std::uint64_t>> cases = {
      {{5, 1, 1, 16}, 31859719057197379ULL},        {{7, 2, 3, 100}, 1604126135953239100ULL},
      {{25, 1, 5, 10}, 6352057032921691763ULL},     {{203, 2, 5, 400}, 798098134571669398ULL},
      {{1000, 1, 5, 400}, 11820549709576532443ULL}, {{1000, 1, 5, 2000}, 10974052735190240935ULL}};
  for (const auto& [topology, expected_hash] : cases) {
    EXPECT_EQ(hash_placement(make_initial_map(make_config(topology)).placement), expected_hash)
        << "host_count=" << topology.host_count;
  }
}

TEST(PlacementTest, RebalancingSpreadsLeadersOverZonesAndHosts) {
  for (const Topology& topology :
       {Topology{25, 1, 5, 10}, Topology{1000, 1, 5, 400}, Topology{200, 2, 5, 130},
        Topology{30, 3, 3, 16}, Topology{100, 1, 5, 140}}) {
    SCOPED_TRACE(topology.host_count);
    ClusterMap map = make_initial_map(make_config(topology));
    balance_leaders(map);
    std::map<std::string, std::size_t> zone_counts;
    std::map<std::string, std::size_t> host_counts;
    for (std::size_t shard = 0; shard < topology.shard_count; ++shard) {
      const MapNode& leader = *map.find_node(map.placement[shard].front());
      EXPECT_LE(++zone_counts[leader.zone], (topology.shard_count - 1) / topology.zone_count + 1);
      EXPECT_LE(++host_counts[leader.host], (topology.shard_count - 1) / topology.host_count + 1);
    }
    EXPECT_LE(summarize_placement(map).leader_spread, 1);
    ClusterMap next_map = map;
    balance_leaders(next_map);
    EXPECT_EQ(next_map.placement, map.placement);
  }
}

TEST(PlacementTest, ChoosesTheTargetThatRatesBestOfAllNodes) {
  std::mt19937 random(1);
  for (const Topology& topology : {Topology{3, 4, 3, 30}, Topology{23, 2, 5, 60},
                                   Topology{40, 1, 2, 25}, Topology{9, 3, 9, 50}}) {
    ClusterMap map = make_initial_map(make_config(topology));
    map.evacuations.push_back({NodeId{2}});
    map.full_nodes.push_back(NodeId{7});
    PlacementModel model(map, 5);
    for (int step = 0; step < 2000; ++step) {
      const std::size_t shard = random() % map.placement.size();
      const NodeIndex source = model.get_members(shard)[random() % 5];
      std::vector<Candidate> candidates;
      for (NodeIndex node = 0; node < map.nodes.size(); ++node) {
        if (model.accepts_replicas(node) && !model.is_member(shard, node)) {
          candidates.push_back(model.rate_target(shard, source, node));
        }
      }
      const NodeIndex best = std::ranges::min(candidates).node;
      ASSERT_EQ(model.choose_target(shard, source).node, best);
      model.move_replica(shard, source,
                         step % 4 == 0 ? candidates[random() % candidates.size()].node : best);
    }
  }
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

#include "cluster/clock_peers.h"

#include <gtest/gtest.h>

#include <random>

#include "cluster/initial_map.h"
#include "tests/cluster/placement_support.h"

namespace tandemkv {
namespace {

TEST(ClockPeersTest, CountsEachMachineOfSmallClusterOnce) {
  const ClusterMap map =
      make_initial_map(make_config({.host_count = 9, .nodes_per_host = 2, .shard_count = 1}));
  for (const MapNode& node : map.nodes) {
    EXPECT_EQ(choose_clock_peers(map, node.id).clock_count, 9);
  }
}

TEST(ClockPeersTest, MostChoicesAreMutual) {
  const ClusterMap map = make_initial_map(make_config({.host_count = 200, .shard_count = 400}));
  std::set<std::pair<NodeId, NodeId>> links;
  for (const MapNode& node : map.nodes) {
    for (const NodeId peer : choose_clock_peers(map, node.id).linked_nodes) {
      links.insert(std::minmax(node.id, peer));
    }
  }
  // Each node chooses 14 peers. Independent choices would give it 23 links.
  EXPECT_LT(2 * links.size() / map.nodes.size(), 19);
}

TEST(ClockPeersTest, LeavesMajorityOutsideAnyZoneIfIdsAreSortedByZone) {
  for (const std::size_t zone_count : {3, 5}) {
    for (const std::uint32_t shard_count : {1, 16, 400}) {
      constexpr std::size_t hosts_per_zone = 13;
      ClusterConfig config =
          make_config({.host_count = zone_count * hosts_per_zone, .shard_count = shard_count});
      for (std::size_t index = 0; index < config.nodes.size(); ++index) {
        config.nodes[index].zone = fmt::format("zone{}", index / hosts_per_zone);
      }
      const ClusterMap map = make_initial_map(config);
      for (const MapNode& node : map.nodes) {
        const ClockPeers peers = choose_clock_peers(map, node.id);
        std::map<std::string, std::size_t> count_by_zone{{node.zone, 1}};
        for (const NodeId peer : peers.linked_nodes) {
          ++count_by_zone[map.find_node(peer)->zone];
        }
        ASSERT_GE(peers.clock_count, 15);
        ASSERT_EQ(peers.linked_nodes.size() + 1, peers.clock_count);
        for (const auto& [zone, count] : count_by_zone) {
          ASSERT_LT(2 * count, peers.clock_count) << zone << " of node " << to_integer(node.id);
        }
      }
    }
  }
}

TEST(ClockPeersTest, LeavesMajorityOutsideAnyTwoOfFiveZonesWhateverTheShardPeers) {
  ClusterMap map = make_initial_map(make_config({100, 1, 5, 200}));
  // As after many moves, each shard has another node of each zone.
  std::mt19937 random(1);
  for (std::vector<NodeId>& members : map.placement) {
    for (std::uint32_t zone = 0; zone < 5; ++zone) {
      members[zone] = map.nodes[zone + 5 * (random() % (zone < 2 ? 20 : 4))].id;
    }
  }
  for (const MapNode& node : map.nodes) {
    const ClockPeers peers = choose_clock_peers(map, node.id);
    std::vector<std::size_t> counts(5);
    ++counts[(to_integer(node.id) - 1) % 5];
    for (const NodeId peer : peers.linked_nodes) {
      ++counts[(to_integer(peer) - 1) % 5];
    }
    std::ranges::sort(counts);
    ASSERT_LT(2 * (counts[3] + counts[4]), peers.clock_count) << "node " << to_integer(node.id);
  }
}

}  // namespace
}  // namespace tandemkv

#include "cluster/map_change.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/failure_domains.h"
#include "cluster/initial_map.h"
#include "cluster/move_planner.h"
#include "tests/cluster/placement_support.h"

namespace tandemkv {
namespace {

using ::testing::HasSubstr;

class MapChangeTest : public ::testing::Test {
 protected:
  void create_map(const Topology& topology) { map = make_initial_map(make_config(topology)); }

  void apply_change(const MapChange& change) {
    std::erase_if(redirected_shards,
                  [&](ShardId shard) { return map.find_move(shard) == nullptr; });
    for (const ReplicaMove& move : map.moves) {
      if (move.target == change.node) {
        redirected_shards.insert(move.shard);
      }
    }
    const Status status = apply_map_changes(map, {change}, settings);
    ASSERT_TRUE(status.is_ok()) << status.message;
    std::map<NodeId, std::size_t> received_counts;
    std::set<ShardId> shards;
    for (const ReplicaMove& move : map.moves) {
      EXPECT_EQ(std::ranges::count(map.placement[to_integer(move.shard)], move.source), 0);
      if (!redirected_shards.contains(move.shard)) {
        EXPECT_LE(++received_counts[move.target], settings.max_moves_per_node);
        EXPECT_TRUE(shards.insert(move.shard).second);
      }
    }
  }

  std::string get_error(const MapChange& change) const {
    ClusterMap copy = map;
    return apply_map_changes(copy, {change}, settings).message;
  }

  static MapNode make_node(std::uint32_t id, std::string zone = "zone0") {
    return make_map_node({NodeId{id}, fmt::format("new{}:7400", id), std::move(zone)});
  }

  // Returns the number of moves.
  std::size_t complete_all_moves() {
    std::size_t move_count = 0;
    for (; !map.moves.empty(); ++move_count) {
      const ShardId shard = map.moves.front().shard;
      apply_change({.kind = MapChangeKind::CompleteMove,
                    .shard = shard,
                    .members = map.placement[to_integer(shard)],
                    .map_version = map.get_move_version(shard)});
    }
    return move_count;
  }

  void expect_balanced() const {
    const PlacementSummary summary = summarize_placement(map);
    EXPECT_EQ(summary.max_per_host, 1);
    EXPECT_LE(summary.replica_spread, 1);
    EXPECT_LE(summary.leader_spread, 1);
  }

  Settings settings;
  ClusterMap map;
  std::set<ShardId> redirected_shards;  // Their moves are exempt from the limits.
};

TEST_F(MapChangeTest, PlansNothingForInitialMap) {
  for (std::size_t host_count = 3; host_count <= 17; ++host_count) {
    for (const std::size_t zone_count : {1, 2, 3, 5, 6}) {
      create_map({host_count, 2, zone_count});
      EXPECT_TRUE(plan_moves(map, 1).empty()) << host_count << " hosts, zones: " << zone_count;
    }
  }
}

TEST_F(MapChangeTest, MovesOnlyTheShareOfAddedNodes) {
  create_map({.host_count = 5, .shard_count = 99});
  apply_change({.kind = MapChangeKind::AddNode, .new_node = make_node(6)});
  EXPECT_EQ(complete_all_moves(), 500 / 6);
  expect_balanced();
}

TEST_F(MapChangeTest, DrainsAndRemovesNode) {
  create_map({.host_count = 10, .shard_count = 99});
  EXPECT_THAT(get_error({MapChangeKind::RemoveNode, NodeId{3}}), HasSubstr("50 replicas"));
  apply_change({MapChangeKind::DrainNode, NodeId{3}});
  // The other group of five takes the replicas, and then passes some to the group of node 3.
  EXPECT_LE(complete_all_moves(), 50 + 4 * 6);
  apply_change({MapChangeKind::RemoveNode, NodeId{3}});
  EXPECT_EQ(map.nodes.size(), 9);
  expect_balanced();
}

TEST_F(MapChangeTest, GivesAllReplicasToSuccessor) {
  create_map({25, 2, 5});
  const std::size_t replica_count = count_replicas(map, NodeId{1});
  apply_change({.kind = MapChangeKind::DrainNode, .node = NodeId{1}, .new_node = make_node(51)});
  EXPECT_EQ(complete_all_moves(), replica_count);
  EXPECT_EQ(count_replicas(map, NodeId{51}), replica_count);
  EXPECT_EQ(summarize_placement(map).max_peer_count, 4);
  expect_balanced();
}

TEST_F(MapChangeTest, RepairsLostZoneAndRestoresSpreadWhenItReturns) {
  create_map({10, 1, 5, 40});
  for (const MapChangeKind kind : {MapChangeKind::ReportLost, MapChangeKind::ReportReturned}) {
    apply_change({kind, NodeId{1}});
    apply_change({kind, NodeId{6}});
    complete_all_moves();
    const bool is_lost = kind == MapChangeKind::ReportLost;
    EXPECT_EQ(count_replicas(map, NodeId{1}) + count_replicas(map, NodeId{6}), is_lost ? 0 : 41);
    EXPECT_EQ(summarize_placement(map).max_per_zone, is_lost ? 2 : 1);
    expect_balanced();
  }
}

// Two zones cannot hold five replicas without a majority in one, but the loss of either stops a
// shard without the repair too.
TEST_F(MapChangeTest, RepairOfOneOfThreeZonesTakesNoReplicaFromOthersAndIsUndone) {
  create_map({9, 1, 3, 40});
  const ClusterMap first_map = map;
  const std::string& lost_zone = first_map.nodes.front().zone;
  const auto report_zone = [&](MapChangeKind kind) {
    for (const MapNode& node : first_map.nodes) {
      if (node.zone == lost_zone) {
        apply_change({kind, node.id});
      }
    }
    complete_all_moves();
  };
  const auto count_in_zone = [&](const std::vector<NodeId>& members, const std::string& zone) {
    return std::ranges::count_if(members,
                                 [&](NodeId node) { return map.find_node(node)->zone == zone; });
  };

  report_zone(MapChangeKind::ReportLost);
  for (std::size_t shard = 0; shard < map.placement.size(); ++shard) {
    for (const MapNode& node : map.nodes) {
      EXPECT_GE(count_in_zone(map.placement[shard], node.zone),
                node.zone == lost_zone ? 0 : count_in_zone(first_map.placement[shard], node.zone));
    }
  }
  EXPECT_EQ(summarize_placement(map).max_per_zone, 3);
  report_zone(MapChangeKind::ReportReturned);
  EXPECT_EQ(summarize_placement(map).max_per_zone, 2);
}

TEST_F(MapChangeTest, DoesNotRepairOntoHostThatHasReplica) {
  create_map({5, 2, 1, 20});
  apply_change({MapChangeKind::ReportLost, NodeId{1}});
  apply_change({MapChangeKind::ReportLost, NodeId{2}});
  // Only the moves back from node 2 remain, and none follows them.
  EXPECT_THAT(map.moves, testing::Each(testing::Field(&ReplicaMove::target, NodeId{1})));
  const std::size_t move_count = map.moves.size();
  EXPECT_EQ(complete_all_moves(), move_count);
  apply_change({.kind = MapChangeKind::AddNode, .new_node = make_node(11)});
  EXPECT_EQ(complete_all_moves(), 21);
  EXPECT_EQ(summarize_placement(map).max_per_host, 1);
}

TEST_F(MapChangeTest, DeclaresAtMostOneThirdOfNodesLost) {
  create_map({.host_count = 15});
  for (std::uint32_t id = 1; id <= 8; ++id) {
    apply_change({MapChangeKind::ReportLost, NodeId{id}});
  }
  EXPECT_EQ(map.evacuations.size(), 5);
}

TEST_F(MapChangeTest, RedirectsMoveWhoseTargetIsLost) {
  create_map({.host_count = 5, .shard_count = 3});
  apply_change({.kind = MapChangeKind::DrainNode, .node = NodeId{1}, .new_node = make_node(6)});
  const std::vector<NodeId> stale_members = map.placement[0];
  apply_change({.kind = MapChangeKind::AddNode, .new_node = make_node(7)});
  apply_change({MapChangeKind::ReportLost, NodeId{6}});
  apply_change({.kind = MapChangeKind::CompleteMove, .members = stale_members, .map_version = 1});
  EXPECT_EQ(complete_all_moves(), 4);
  EXPECT_EQ(count_replicas(map, NodeId{7}), 4);
}

TEST_F(MapChangeTest, KeepsTargetOfCancelledMoveUntilMoveBackIsComplete) {
  create_map({.host_count = 5, .shard_count = 8});
  apply_change({.kind = MapChangeKind::AddNode, .new_node = make_node(6)});
  const ReplicaMove move = map.moves.at(0);
  apply_change({MapChangeKind::DrainNode, NodeId{6}});

  ASSERT_NE(map.find_move(move.shard), nullptr);
  EXPECT_EQ(*map.find_move(move.shard), (ReplicaMove{move.shard, move.target, move.source}));
  EXPECT_THAT(get_error({MapChangeKind::RemoveNode, NodeId{6}}), HasSubstr("still has"));
  complete_all_moves();
  EXPECT_EQ(get_error({MapChangeKind::RemoveNode, NodeId{6}}), "");
}

TEST_F(MapChangeTest, KeepsSourceAndTargetOfRedirectedMove) {
  create_map({.host_count = 5, .shard_count = 1});
  apply_change({.kind = MapChangeKind::DrainNode, .node = NodeId{1}, .new_node = make_node(6)});
  apply_change({.kind = MapChangeKind::DrainNode, .node = NodeId{6}, .new_node = make_node(7)});

  for (const NodeId node : {NodeId{1}, NodeId{6}, NodeId{7}}) {
    EXPECT_EQ(count_replicas(map, node), 2);
  }
  EXPECT_EQ(complete_all_moves(), 2);
}

TEST_F(MapChangeTest, IgnoresCompletionThatWasConfirmedUnderAnotherMap) {
  create_map({.host_count = 5, .shard_count = 1});
  map.version = 2;
  apply_change({.kind = MapChangeKind::DrainNode, .node = NodeId{1}, .new_node = make_node(6)});
  map.version = 3;
  apply_change(
      {.kind = MapChangeKind::CompleteMove, .members = map.placement[0], .map_version = 2});

  EXPECT_NE(map.find_move(ShardId{0}), nullptr);
}

TEST_F(MapChangeTest, AcceptsCompletionUnlessTheMovesOfItsShardHaveChangedSince) {
  create_map({.host_count = 5, .shard_count = 2});
  const auto commit_change = [&](const MapChange& change) {
    apply_change(change);
    ++map.version;
  };
  const auto make_report = [&](std::uint32_t shard) -> MapChange {
    return {.kind = MapChangeKind::CompleteMove,
            .shard = ShardId{shard},
            .members = map.placement[shard],
            .map_version = map.version};
  };
  const auto complete_moves = [&] {
    while (!map.moves.empty()) {
      commit_change(make_report(to_integer(map.moves.front().shard)));
    }
  };
  const MapChange replacement{
      .kind = MapChangeKind::DrainNode, .node = NodeId{1}, .new_node = make_node(6)};
  commit_change(replacement);
  const MapChange early_report = make_report(0);
  commit_change(make_report(1));
  commit_change(early_report);
  EXPECT_EQ(map.find_move(ShardId{0}), nullptr);

  // The same move starts a second time.
  complete_moves();
  commit_change({MapChangeKind::UndrainNode, NodeId{1}});
  commit_change({MapChangeKind::DrainNode, NodeId{6}});
  complete_moves();
  commit_change({MapChangeKind::UndrainNode, NodeId{6}});
  commit_change(replacement);
  ASSERT_TRUE(has_same_members(map.placement[0], early_report.members));
  commit_change(early_report);
  EXPECT_NE(map.find_move(ShardId{0}), nullptr);
}

TEST_F(MapChangeTest, RepairsAllShardsOfLostZoneAtOnceAndOnAllNodes) {
  create_map({1000, 1, 5, 2000});
  std::vector<MapChange> reports;
  for (const MapNode& node : map.nodes) {
    if (node.zone == "zone0") {
      reports.push_back({MapChangeKind::ReportLost, node.id});
    }
  }
  ASSERT_TRUE(apply_map_changes(map, reports, settings).is_ok());
  EXPECT_LT(map.moves.size(), 2001) << "the work of one change is not bounded";
  ASSERT_TRUE(apply_map_changes(map, {}, settings).is_ok());

  std::set<NodeId> targets;
  for (const ReplicaMove& move : map.moves) {
    targets.insert(move.target);
  }
  EXPECT_EQ(map.moves.size(), 2001);
  EXPECT_EQ(targets.size(), 800);
}

TEST_F(MapChangeTest, RefusesADrainThatGivesOneMachineAMajority) {
  create_map({.host_count = 3, .nodes_per_host = 3, .shard_count = 8});
  apply_change({MapChangeKind::DrainNode, NodeId{1}});
  apply_change({MapChangeKind::DrainNode, NodeId{2}});
  EXPECT_THAT(get_error({MapChangeKind::DrainNode, NodeId{3}}), HasSubstr("one machine would get"));
}

TEST_F(MapChangeTest, RefusesDrainOfLastLiveNodeOfZone) {
  create_map({.host_count = 9, .zone_count = 3, .shard_count = 8});
  for (const NodeId node : {NodeId{3}, NodeId{6}}) {
    apply_change({MapChangeKind::ReportLost, node});
    complete_all_moves();
  }
  ASSERT_EQ(FailureDomains(map).count_concentrated_shards(), 0);

  EXPECT_THAT(get_error({MapChangeKind::DrainNode, NodeId{9}}), HasSubstr("one zone would get"));
  EXPECT_EQ(get_error({MapChangeKind::DrainNode, NodeId{3}}), "");
}

TEST_F(MapChangeTest, RefusesAdditionThatGivesOneZoneAMajority) {
  create_map({.host_count = 3, .nodes_per_host = 2, .zone_count = 3, .shard_count = 8});
  apply_change({.kind = MapChangeKind::AddNode, .new_node = make_node(7)});
  MapChange change{.kind = MapChangeKind::AddNode, .new_node = make_node(8)};

  EXPECT_THAT(get_error(change), HasSubstr("one zone would get"));
  change.allows_reduced_tolerance = true;
  EXPECT_EQ(get_error(change), "");
}

// Drains node after node, in each topology, and forces the first drain that is refused.
TEST_F(MapChangeTest, RefusesExactlyTheDrainsThatConcentrateAShard) {
  std::size_t refusal_count = 0;
  for (std::size_t index = 0; index < 120; ++index) {
    SCOPED_TRACE(index);
    create_map({5 + index % 10, 1 + index / 10 % 2, 3 + index / 20 % 3, 8});
    std::vector<MapNode> nodes = map.nodes;
    std::shuffle(nodes.begin(), nodes.end(), std::mt19937(index));
    for (const MapNode& node : nodes) {
      ASSERT_EQ(FailureDomains(map).count_concentrated_shards(), 0);
      const std::string error = get_error({MapChangeKind::DrainNode, node.id});
      if (error.find("replica_count") != std::string::npos) {
        break;
      }
      apply_change(
          {.kind = MapChangeKind::DrainNode, .node = node.id, .allows_reduced_tolerance = true});
      complete_all_moves();
      if (!error.empty()) {
        EXPECT_GT(FailureDomains(map).count_concentrated_shards(), 0);
        ++refusal_count;
        break;
      }
    }
  }
  EXPECT_GT(refusal_count, 20);
}

TEST_F(MapChangeTest, RefusesInvalidChanges) {
  create_map({.host_count = 5});
  EXPECT_THAT(get_error({MapChangeKind::DrainNode, NodeId{1}}), HasSubstr("add a node first"));
  EXPECT_THAT(get_error({MapChangeKind::DrainNode, NodeId{9}}), HasSubstr("not in the cluster"));
  EXPECT_THAT(get_error({.kind = MapChangeKind::AddNode, .new_node = {NodeId{6}, "host1:7400"}}),
              HasSubstr("node 2 already has address"));
  EXPECT_THAT(get_error({MapChangeKind::PreferLeader, NodeId{9}}), HasSubstr("has no replica"));
  EXPECT_THAT(get_error({MapChangeKind::PreferLeader, NodeId{1}, ShardId{401}}),
              HasSubstr("exceeds the last shard"));
}

}  // namespace
}  // namespace tandemkv

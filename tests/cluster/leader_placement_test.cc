#include "cluster/leader_placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

namespace tandemkv {
namespace {

using testing::Each;
using testing::ElementsAre;

constexpr std::uint32_t node_count = 5;

// Five nodes with all shards, which apply choose_leader to noisy measurements.
class LeaderModel {
 public:
  LeaderModel(std::size_t shard_count, std::uint64_t request_rate)
      : request_rates(shard_count, request_rate) {
    std::vector<NodeId> members = {NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
    for (std::size_t shard = 0; shard < shard_count; ++shard) {
      placement.push_back(members);
      leaders.push_back(members.front());
      std::rotate(members.begin(), members.begin() + 1, members.end());
    }
    const std::vector<std::uint32_t> numbers = number_shards_by_leader(placement);
    for (std::size_t shard = 0; shard < shard_count; ++shard) {
      placement[shard] = order_successors(placement[shard], numbers[shard]);
    }
  }

  // Returns the number of moves.
  int run_rounds(int round_count) {
    int move_count = 0;
    for (std::size_t step = 0; step < round_count * leaders.size(); ++step) {
      const std::size_t shard = step % leaders.size();
      LeaderCandidate leader;
      std::vector<LeaderCandidate> followers;
      for (std::size_t priority = 0; priority < node_count; ++priority) {
        const NodeId node = placement[shard][priority];
        (node == leaders[shard] ? leader : followers.emplace_back()) = measure_node(node, priority);
      }
      if (const NodeId node = choose_leader(leader, followers, request_rates[shard]).node;
          node != NodeId::None) {
        leaders[shard] = node;
        ++move_count;
      }
    }
    return move_count;
  }

  [[nodiscard]] std::vector<int> count_leaderships() const {
    std::vector<int> counts(node_count);
    for (const NodeId leader : leaders) {
      ++counts[to_integer(leader) - 1];
    }
    return counts;
  }

  LeaderCandidate measure_node(NodeId node, std::size_t priority) {
    LeaderCandidate candidate{.node = node, .priority = priority, .has_headroom = has_headroom};
    for (std::size_t shard = 0; shard < leaders.size(); ++shard) {
      if (leaders[shard] == node) {
        const std::uint64_t rate = request_rates[shard] * (95 + random_() % 11) / 100;
        candidate.request_rate += rate;
        candidate.load += std::max(rate, min_shard_load);
      }
    }
    return candidate;
  }

  std::vector<std::uint64_t> request_rates;
  Placement placement;
  std::vector<NodeId> leaders;
  bool has_headroom = true;

 private:
  std::mt19937_64 random_{1};
};

TEST(LeaderPlacementTest, SpreadsShardsOfOneOrTwoFailedNodesEvenly) {
  std::map<std::vector<NodeId>, int> counts;
  for (const LeaderModel model(60, 0); const std::vector<NodeId>& members : model.placement) {
    ++counts[{members[0], members[1], members[2]}];
  }
  EXPECT_EQ(counts.size(), 5 * 4 * 3);
}

TEST(LeaderPlacementTest, MovesNothingUnderUniformLoad) {
  for (const std::size_t shard_count : {1, 4, 6, 11, 16, 40, 81}) {
    for (const std::uint64_t request_rate : {0, 900, 2250, 60000}) {
      EXPECT_EQ(LeaderModel(shard_count, request_rate).run_rounds(50), 0)
          << "shard_count=" << shard_count << " request_rate=" << request_rate;
    }
  }
}

TEST(LeaderPlacementTest, GivesHotShardNodeToItselfUnlessOthersAreSaturated) {
  LeaderModel model(20, 2250);
  model.request_rates[0] *= 5;
  model.has_headroom = false;
  EXPECT_EQ(model.run_rounds(50), 0);
  model.has_headroom = true;
  EXPECT_EQ(model.run_rounds(50), 3);
  EXPECT_EQ(std::ranges::count(model.leaders, model.leaders[0]), 1);
  model.request_rates[0] = 2250;
  EXPECT_EQ(model.run_rounds(50), 3);
  EXPECT_THAT(model.count_leaderships(), Each(4));
}

TEST(LeaderPlacementTest, SettlesWithinQuarterOfMeanUnderSkewedLoad) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 20; ++trial) {
    LeaderModel model(80, 2000);
    for (int count = 0; count < 8; ++count) {
      model.request_rates[random() % 80] += 8000;
    }
    model.run_rounds(40);
    EXPECT_EQ(model.run_rounds(10), 0) << "trial=" << trial;
    for (std::uint32_t id = 1; id <= node_count; ++id) {
      EXPECT_LE(model.measure_node(NodeId{id}, 0).load,
                (80 * 2000 + 8 * 8000) / node_count * 5 / 4);
    }
  }
}

TEST(LeaderPlacementTest, FollowsUnevenPreferencesOfOperatorUnderLightLoad) {
  LeaderModel model(10, 100);
  for (std::vector<NodeId>& members : model.placement) {
    std::ranges::sort(members);
  }
  EXPECT_EQ(model.run_rounds(10), 8);
  EXPECT_THAT(model.count_leaderships(), ElementsAre(10, 0, 0, 0, 0));
}

}  // namespace
}  // namespace tandemkv

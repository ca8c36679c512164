// F4, H7: where the leaderships go after failures, returns and changes of the load.

#include <gmock/gmock.h>

#include <algorithm>

#include "common/keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::Each;
using testing::ElementsAre;

class PlacementScenario : public ScenarioTest {
 protected:
  static constexpr int player_count = 2000;

  PlacementScenario() {
    options_.shard_count = 40;
    options_.settings.leader_return_delay = Settings().leader_return_delay;
  }

  void start_with_client() {
    start_cluster();
    client_ = open_session().client;
    run_for(options_.settings.leader_return_delay + 1s);
  }

  // The stores then have all records, so a restarted node must load them.
  void start_with_stored_players() {
    start_with_client();
    for (int player = 0; player < player_count; ++player) {
      submit_counted_request(Request(Causal).set_field(std::to_string(player), "position", "1"));
    }
    run_for(500ms);
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.request_checkpoint();
    }
    run_for(1s);
  }

  SimulatedNode& get_node(std::uint32_t id) { return cluster_->get_node(NodeId{id}); }

  // By node id.
  std::vector<int> count_leaderships() {
    std::vector<int> counts(cluster_->get_nodes().size());
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      if (const SimulatedNode* leader = cluster_->find_leader(ShardId{shard})) {
        ++counts[to_integer(leader->get_id()) - 1];
      }
    }
    return counts;
  }

  std::uint64_t sum_terms() {
    std::uint64_t sum = 0;
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      sum += to_integer(wait_for_leader(ShardId{shard}).get_raft_state(ShardId{shard}).get_term());
    }
    return sum;
  }

  void submit_counted_request(Request request) {
    replies_.push_back(submit_request({client_, client_->open_session()}, std::move(request)));
  }

  // Counts those since the last call.
  std::ptrdiff_t count_failed_requests() {
    return std::ranges::count_if(std::exchange(replies_, {}), [&](const PendingReply& reply) {
      return !wait_for_reply(reply).is_ok();
    });
  }

  // Reads each player every 4 s.
  void read_players(Duration duration, std::chrono::milliseconds timeout = 2s) {
    for (Duration time{}; time < duration; time += 2ms) {
      const std::string key = std::to_string(read_count_++ % player_count);
      submit_counted_request(Request(Causal).get_field(key, "position").set_timeout(timeout));
      run_for(2ms);
    }
  }

  // Counts the players whose leader would have to load them.
  int count_cold_players() {
    int count = 0;
    for (int player = 0; player < player_count; ++player) {
      const std::string key = std::to_string(player);
      const ShardId shard = get_key_shard(key, options_.shard_count);
      const CellCache& cache = wait_for_leader(shard).get_state(shard).get_cache();
      const Record* const record = cache.get_table().find_record(key, hash_bytes(key));
      count += record == nullptr || !cache.is_loaded(*record, "") ? 1 : 0;
    }
    return count;
  }

  // The nodes run for run_time in every 100 ms.
  void limit_cpu(const std::vector<std::uint32_t>& node_ids, Duration run_time, Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      for (const bool is_paused : {true, false}) {
        for (const std::uint32_t id : node_ids) {
          get_node(id).get_process().set_paused(is_paused);
        }
        submit_counted_request(make_set(Causal, "position", std::to_string(read_count_)));
        read_players(is_paused ? 100ms - run_time : run_time);
      }
    }
  }

  void read_first_shard(int requests_per_ms, Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (int count = 0; count < requests_per_ms; ++count) {
        submit_counted_request(make_get(Causal, "position"));
      }
      run_for(1ms);
    }
  }

  SimulatedClient* client_ = nullptr;
  std::vector<PendingReply> replies_;
  int read_count_ = 0;
};

TEST_F(PlacementScenario, ElectsWarmSuccessorsAlthoughOtherFollowersHaveLongerLogs) {
  start_with_stored_players();
  const std::uint64_t term_sum = sum_terms();
  const FilterId filter =
      filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const Append&) {
        return envelope.source == &get_node(1).get_host() &&
               envelope.destination != &get_node(2).get_host() &&
               envelope.destination != &get_node(3).get_host();
      });
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    submit_counted_request(make_set(Causal, "position", "last", ShardId{shard}));
  }
  run_for(10ms);
  get_node(1).stop_process(Failure::ProcessCrash);
  run_for(45ms);
  get_network().remove_filter(filter);

  EXPECT_THAT(count_leaderships(), ElementsAre(0, 10, 10, 10, 10));
  EXPECT_EQ(count_cold_players(), 0);
  run_for(5s);
  EXPECT_EQ(sum_terms(), term_sum + 8);
}

TEST_F(PlacementScenario, WinnerOfAllElectionsPassesShardsToWarmSuccessors) {
  start_with_stored_players();
  const FilterId filter = restrict_elections(&get_node(2));
  const FilterId warming_filter = filter_messages<WarmRequest>(
      FilterAction::Drop, [](const Envelope&, const WarmRequest&) { return true; });
  get_node(1).stop_process(Failure::ProcessCrash);
  wait_until("node 2 has won all elections", [&] { return count_leaderships()[1] == 16; });
  get_network().remove_filter(filter);
  get_network().remove_filter(warming_filter);

  run_for(500ms);
  EXPECT_THAT(count_leaderships(), ElementsAre(0, 10, 10, 10, 10));
  EXPECT_EQ(count_cold_players(), 0);
}

TEST_F(PlacementScenario, RestartedNodeIsWarmWhenItsNeighborFails) {
  start_with_stored_players();
  get_node(2).stop_process(Failure::ProcessCrash);
  read_players(1s);
  get_node(2).start_process();
  read_players(11s);
  get_node(1).stop_process(Failure::PowerLoss);
  run_for(1s);

  EXPECT_THAT(count_leaderships(), ElementsAre(0, 10, 10, 10, 10));
  EXPECT_EQ(count_cold_players(), 0);
  EXPECT_EQ(count_failed_requests(), 0);
}

TEST_F(PlacementScenario, ReturningLeadershipsMakeNoRequestWaitForDisk) {
  start_with_stored_players();
  get_node(1).stop_process(Failure::PowerLoss);
  read_players(1s);
  ASSERT_EQ(count_failed_requests(), 0);
  get_node(1).get_storage().set_extra_latency(DiskOperation::Read, 40ms);
  get_node(1).start_process();
  // Only the warming that precedes each transfer remains.
  filter_messages<WarmRequest>(FilterAction::Drop, [](const Envelope&, const WarmRequest& request) {
    return !request.precedes_transfer;
  });

  read_players(14s, /*timeout=*/35ms);
  EXPECT_THAT(count_leaderships(), Each(8));
  EXPECT_EQ(count_failed_requests(), 0);
}

TEST_F(PlacementScenario, ServingNodeSpreadsTheLoadsThatWarmItsCache) {
  start_with_stored_players();
  SimulatedNode& node = wait_for_leader(ShardId{0});
  // The node regains its leaderships, but is not yet warmed as the successor of other leaders.
  const FilterId warming_filter = filter_messages<WarmRequest>(
      FilterAction::Drop,
      [](const Envelope&, const WarmRequest& request) { return !request.precedes_transfer; });
  node.stop_process(Failure::PowerLoss);
  read_players(1s);
  node.start_process();
  read_players(14s);
  read_first_shard(1, 1s);
  ASSERT_EQ(&wait_for_leader(ShardId{0}), &node);
  get_network().remove_filter(warming_filter);

  // The leaders repeat their passes within a minute.
  const std::uint64_t& load_count = node.get_node().get_worker().get_cache_account().load_count;
  const std::uint64_t start_count = load_count;
  for (Duration time{}; time < 65s; time += 2ms) {
    const std::uint64_t previous_count = load_count;
    submit_counted_request(make_get(Causal, "position"));
    read_players(2ms);
    ASSERT_LE(load_count - previous_count, 10) << "in 2 ms";
  }
  EXPECT_GT(load_count - start_count, 200);
}

TEST_F(PlacementScenario, NodeThatIsShortOfCpuShedsItsLeaderships) {
  start_with_client();
  const std::uint64_t term_sum = sum_terms();
  limit_cpu({1}, 20ms, 4s);

  EXPECT_EQ(get_node(1).get_node().get_fitness_monitor().get_fitness(), Fitness::ShortOfCpu);
  EXPECT_THAT(count_leaderships(), ElementsAre(0, 10, 10, 10, 10));
  EXPECT_EQ(sum_terms(), term_sum + 8);
  EXPECT_EQ(count_failed_requests(), 0);
  EXPECT_EQ(get_node(1).get_counters().get_lost_causal_writes(), 0);
  run_for(14s);
  EXPECT_THAT(count_leaderships(), Each(8));
}

TEST_F(PlacementScenario, NodeShedsItsLeadershipsOnlyIfItsHostTakesMoreThanThoseOfItsPeers) {
  start_with_client();
  const std::uint64_t term_sum = sum_terms();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.set_stolen_share(0.6);
  }
  read_players(4s);
  EXPECT_EQ(sum_terms(), term_sum);

  for (const std::uint32_t id : {2, 3, 4, 5}) {
    get_node(id).set_stolen_share(0.1);
  }
  read_players(5s);
  EXPECT_THAT(count_leaderships(), ElementsAre(0, 10, 10, 10, 10));
  EXPECT_EQ(sum_terms(), term_sum + 8);

  get_node(1).set_stolen_share(0.1);
  read_players(15s);
  EXPECT_THAT(count_leaderships(), Each(8));
  EXPECT_EQ(count_failed_requests(), 0);
}

// A host takes less from a node that leads nothing, so the verdict must outlast that.
TEST_F(PlacementScenario, NodeWhoseHostTakesAThirdLeadsNothingUntilThatHasHalved) {
  start_with_client();
  get_node(1).set_stolen_share(0.35);
  read_players(8s);
  EXPECT_THAT(count_leaderships(), ElementsAre(0, 10, 10, 10, 10));

  get_node(1).set_stolen_share(0.2);
  read_players(15s);
  EXPECT_EQ(count_leaderships().front(), 0);
}

// The hosts are equal, and take more from the node that has the only busy shard.
TEST_F(PlacementScenario, NothingMovesIfOwnWorkExplainsShortageOfCpu) {
  options_.shard_count = 1;
  start_with_client();
  const std::uint64_t term_sum = sum_terms();
  const auto read_4000_players_per_second = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 250us) {
      submit_counted_request(Request(Causal).get_field("player", "position"));
      run_for(250us);
    }
  };
  read_4000_players_per_second(3s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.set_stolen_share(&node == cluster_->find_leader(ShardId{0}) ? 0.65 : 0.2);
  }
  read_4000_players_per_second(4s);

  EXPECT_EQ(sum_terms(), term_sum);
}

TEST_F(PlacementScenario, NothingMovesIfAllNodesAreShortOfCpu) {
  start_with_client();
  const std::uint64_t term_sum = sum_terms();
  limit_cpu({1, 2, 3, 4, 5}, 20ms, 12s);

  EXPECT_EQ(sum_terms(), term_sum);
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(node.get_node().get_fitness_monitor().get_fitness(), Fitness::Fit);
    EXPECT_GE(node.get_node().get_links().get_own_state().load.cpu_wait_percent, 50);
  }
}

// On a shared core, whichever loop has work waits, while the idle ones seem to have CPU time.
TEST_F(PlacementScenario, NothingMovesIfNodesOnOneCoreWaitInTurn) {
  start_with_client();
  const std::uint64_t term_sum = sum_terms();
  limit_cpu({1, 2, 3, 4, 5}, 20ms, 3s);
  for (const std::uint32_t id : {1, 2, 3}) {
    limit_cpu({id}, 20ms, 4s);
  }

  EXPECT_EQ(sum_terms(), term_sum);
}

TEST_F(PlacementScenario, HotShardGetsNodeToItselfUnlessItsLoadIsBurst) {
  options_.shard_count = 10;
  options_.settings.leader_return_delay = 1s;
  start_with_client();
  const std::size_t node_index = to_integer(wait_for_leader().get_id()) - 1;
  const std::uint64_t term_sum = sum_terms();
  read_first_shard(10, 1s);
  run_for(8s);
  EXPECT_EQ(sum_terms(), term_sum);

  read_first_shard(5, 8s);
  EXPECT_EQ(count_leaderships()[node_index], 1);
  EXPECT_EQ(&wait_for_leader(), &cluster_->get_nodes()[node_index]);
  EXPECT_EQ(sum_terms(), term_sum + 1);
  EXPECT_EQ(count_failed_requests(), 0);
  run_for(3s);
  EXPECT_THAT(count_leaderships(), Each(2));
}

// H11. Node 1 leads the first shard, whose order of succession is that of the node ids.
class SuccessionScenario : public PlacementScenario {
 protected:
  SuccessionScenario() { options_.shard_count = 5; }

  // leaders has the id of each shard's preferred leader.
  void prefer_leaders(const std::vector<std::uint32_t>& leaders) {
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      std::vector<NodeId> placement{NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}};
      std::swap(placement.front(), placement[leaders[shard] - 1]);
      cluster_->set_placement(ShardId{shard}, placement);
    }
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_cluster_map(cluster_->get_map());
    }
  }

  void start_with_leaders(const std::vector<std::uint32_t>& leaders) {
    start_with_stored_players();
    prefer_leaders(leaders);
    read_players(4s);
    const std::vector<NodeId>& order = get_node(1).get_raft_state(first_shard).get_placement();
    ASSERT_THAT(order, ElementsAre(NodeId{1}, NodeId{2}, NodeId{3}, NodeId{4}, NodeId{5}));
  }

  void expect_warm_failover_to(std::uint32_t id) {
    ASSERT_EQ(&wait_for_leader(), &get_node(1));
    const Term term = get_node(1).get_raft_state(first_shard).get_term();
    get_node(1).stop_process(Failure::PowerLoss);
    read_players(600ms);  // Idle nodes tick more slowly than the order separates them.
    EXPECT_EQ(wait_for_leader().get_id(), NodeId{id});
    EXPECT_EQ(wait_for_leader().get_raft_state(first_shard).get_term(), get_successor(term));
    EXPECT_EQ(count_cold_players(), 0);
  }
};

TEST_F(SuccessionScenario, WarmsSubstituteOfLostSuccessor) {
  start_with_leaders({1, 2, 3, 4, 5});
  get_node(2).stop_process(Failure::PowerLoss);
  read_players(12s);
  // Node 3 has taken the shard of node 2.
  ASSERT_THAT(count_leaderships(), ElementsAre(1, 0, 2, 1, 1));

  expect_warm_failover_to(4);
}

TEST_F(SuccessionScenario, WarmsSubstituteOfFaultySuccessor) {
  start_with_leaders({1, 3, 3, 4, 5});
  get_node(2).set_stolen_share(0.6);
  read_players(15s);

  expect_warm_failover_to(4);
}

TEST_F(SuccessionScenario, WarmsSubstituteOfCrowdedSuccessorUntilThatEnds) {
  start_with_leaders({1, 2, 2, 4, 5});
  read_players(10s);
  EXPECT_TRUE(get_node(3).find_replica(first_shard)->get_cells().is_ready_to_lead());
  EXPECT_LT(get_node(4).get_raft_state(first_shard).get_succession_order(NodeId{3}),
            get_node(4).get_raft_state(first_shard).get_succession_order(NodeId{2}));

  prefer_leaders({1, 2, 3, 4, 5});
  read_players(16s);
  EXPECT_FALSE(get_node(3).find_replica(first_shard)->get_cells().is_ready_to_lead());
  expect_warm_failover_to(2);
}

TEST_F(SuccessionScenario, WarmSubstitutePrecedesRestartedSuccessor) {
  start_with_leaders({1, 3, 4, 5, 5});
  get_node(2).stop_process(Failure::PowerLoss);
  read_players(10s);
  filter_messages<WarmRequest>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.destination == &get_node(2).get_host();
  });
  get_node(2).start_process();
  read_players(30s);
  ASSERT_EQ(get_node(2).get_node().get_fitness_monitor().get_fitness(), Fitness::Fit);

  expect_warm_failover_to(3);
}

class RepeatedPauseScenario : public PlacementScenario,
                              public testing::WithParamInterface<std::uint32_t> {};

INSTANTIATE_TEST_SUITE_P(PausedNodeCounts, RepeatedPauseScenario, testing::Values(2, 4, 5));

TEST_P(RepeatedPauseScenario, BalanceReturnsWithinSeconds) {
  start_with_client();
  for (std::uint32_t count = 0; count < 4 * GetParam(); ++count) {
    Process& process = get_node(1 + count % GetParam()).get_process();
    process.set_paused(true);
    run_for(1s);
    process.set_paused(false);
    run_for(100ms);
  }

  run_for(6s);
  EXPECT_THAT(count_leaderships(), Each(testing::Le(10)));
  run_for(5s);
  EXPECT_THAT(count_leaderships(), Each(8));
}

}  // namespace
}  // namespace tandemkv::simulator

// H1 to H5: which nodes are fit to lead, and what follows from that.

#include <absl/algorithm/container.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using enum DiskOperation;

constexpr Duration hang = Duration::max();

class FitnessScenario : public ScenarioTest {
 protected:
  FitnessScenario() {
    options_.settings.leader_return_delay = Settings().leader_return_delay;
    options_.settings.large_value_bytes = 8;
  }

  static Fitness get_fitness(const SimulatedNode& node) {
    return node.get_node().get_fitness_monitor().get_fitness();
  }
  static Term get_term(const SimulatedNode& node) {
    return node.get_raft_state(first_shard).get_term();
  }

  // Returns a leader whose store is not empty, so that it loads every new key.
  SimulatedNode& start_with_stored_value() {
    start_cluster();
    write_value("save", "1234567890123");
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.request_checkpoint();
    }
    run_for(500ms);
    SimulatedNode& leader = wait_for_leader();
    leader.begin_shutdown();
    wait_until("the leader has stopped", [&] { return !leader.is_running(); });
    leader.start_process();
    wait_until(
        "the leadership returns", [&] { return leader.is_serving(first_shard); }, 6s);
    client_ = open_session().client;
    return leader;
  }

  void submit_cold_write() {
    const std::string key = fmt::format("player:{}", ++write_count_);
    submit_request({client_, client_->open_session()},
                   Request(Causal).set_field(key, "position", "1").set_timeout(2s));
  }

  void run_cold_writes(Duration duration) {
    for (Duration time{}; time < duration; time += 50ms) {
      submit_cold_write();
      run_for(50ms);
    }
  }

  void pause_node(SimulatedNode& node, Duration duration) {
    node.get_process().set_paused(true);
    run_for(duration);
    node.get_process().set_paused(false);
  }

  SimulatedClient* client_ = nullptr;
  int write_count_ = 0;
};

struct DiskCase {
  const char* name;
  std::uint32_t replica_count;
  DiskOperation operation;
  Duration latency;
  Fitness expected_fitness;
};

class UnfitDiskScenario : public FitnessScenario, public testing::WithParamInterface<DiskCase> {
 protected:
  UnfitDiskScenario() { options_.replica_count = GetParam().replica_count; }
};

INSTANTIATE_TEST_SUITE_P(, UnfitDiskScenario,
                         testing::Values(DiskCase{"HungReads", 5, Read, hang, Fitness::SlowReads},
                                         DiskCase{"SlowReads", 3, Read, 250ms, Fitness::SlowReads},
                                         DiskCase{"HungWal", 3, WalWrite, hang, Fitness::SlowWal},
                                         DiskCase{"SlowWal", 5, WalWrite, 250ms, Fitness::SlowWal}),
                         [](const auto& item) { return item.param.name; });

TEST_P(UnfitDiskScenario, HandsOverWithinTwoSecondsAndReturnsAfterLeaderBackoff) {
  SimulatedNode& leader = start_with_stored_value();
  const Term term = get_term(leader);
  leader.get_storage().set_extra_latency(GetParam().operation, GetParam().latency);
  run_cold_writes(2s);
  EXPECT_FALSE(leader.is_leader(first_shard));
  EXPECT_TRUE(execute_request({client_, client_->open_session()},
                              make_get(Strong, "save").set_timeout(100ms))
                  .is_ok());

  run_for(20s);
  EXPECT_EQ(get_fitness(leader), GetParam().expected_fitness);
  EXPECT_EQ(get_term(leader), get_successor(term));

  leader.get_storage().clear_extra_latencies();
  run_for(9s);
  EXPECT_EQ(get_fitness(leader), Fitness::Unstable);
  EXPECT_FALSE(leader.is_leader(first_shard));
  wait_until(
      "the leadership returns", [&] { return leader.is_serving(first_shard); }, 4s);
  EXPECT_EQ(leader.get_counters().get_lost_causal_writes(), 0);
}

TEST_P(UnfitDiskScenario, MovesNothingIfAllDisksAreEquallySlow) {
  const SimulatedNode& leader = start_with_stored_value();
  const Term term = get_term(leader);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_storage().set_extra_latency(GetParam().operation, GetParam().latency);
  }
  run_cold_writes(8s);

  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(get_fitness(node), Fitness::Fit);
    EXPECT_EQ(get_term(node), term);
  }
}

TEST_F(FitnessScenario, HandsOverIfHungCheckpointFillsCache) {
  options_.settings.cache_bytes = 4 * kibibyte;
  options_.settings.checkpoint_batch_bytes = kibibyte;
  SimulatedNode& leader = start_with_stored_value();
  leader.get_storage().set_extra_latency(StoreWrite, hang);
  run_cold_writes(10s);

  EXPECT_EQ(get_fitness(leader), Fitness::SlowCheckpoint);
  EXPECT_FALSE(leader.is_leader(first_shard));
}

TEST_F(FitnessScenario, KeepsLeadingIfItsCacheFillsFirstOnEquallySlowStores) {
  options_.settings.cache_bytes = 4 * kibibyte;
  options_.settings.checkpoint_batch_bytes = kibibyte;
  SimulatedNode& leader = start_with_stored_value();
  const Term term = get_term(leader);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_storage().set_extra_latency(StoreWrite, 1s);  // Up to four times per batch.
  }
  run_cold_writes(20s);

  EXPECT_EQ(get_term(leader), term);
}

TEST_F(FitnessScenario, DoesNotTakeLackOfCpuForSlowDisk) {
  SimulatedNode& leader = start_with_stored_value();
  leader.get_storage().set_extra_latency(WalWrite, 80ms);
  for (int count = 0; count < 150; ++count) {
    submit_cold_write();
    pause_node(leader, 39ms);
    run_for(1ms);
    ASSERT_NE(get_fitness(leader), Fitness::SlowWal);
  }

  EXPECT_EQ(get_fitness(leader), Fitness::ShortOfCpu);
}

TEST_F(FitnessScenario, KeepsLeadingWithHungWalIfOthersAreNoQuorum) {
  options_.replica_count = 3;
  SimulatedNode& leader = start_with_stored_value();
  const Term term = get_term(leader);
  get_followers()[0]->stop_process(Failure::ProcessCrash);
  leader.get_storage().set_extra_latency(WalWrite, hang);
  const TestSession session{client_, client_->open_session()};
  for (int count = 0; count < 30; ++count) {
    const Request write = make_set(Causal, "position", std::to_string(count)).set_timeout(100ms);
    ASSERT_TRUE(execute_request(session, write).is_ok());
    run_for(100ms);
  }

  EXPECT_EQ(get_fitness(leader), Fitness::SlowWal);
  EXPECT_EQ(get_term(leader), term);
}

TEST_F(FitnessScenario, ResignsIfReplayWaitsForHungRead) {
  SimulatedNode& leader = start_with_stored_value();
  SimulatedNode& successor = *get_followers()[0];
  ASSERT_TRUE(complete_unlogged_write(Request().increment_field(get_key(), "save", 1)).is_ok());
  successor.get_storage().set_extra_latency(Read, hang);
  restrict_elections(&successor);
  leader.stop_process(Failure::ProcessCrash);
  wait_until("the successor is elected", [&] { return successor.is_leader(first_shard); });
  get_network().end_faults();
  ASSERT_FALSE(successor.is_serving(first_shard));

  wait_until(
      "another node serves", [&] { return cluster_->find_leader(first_shard) != nullptr; }, 2s);
  EXPECT_EQ(read_value("save"), "1234567890124");
}

TEST_F(FitnessScenario, GivesNoLeadershipToNodeThatPausesEveryNineSeconds) {
  start_cluster();
  SimulatedNode& node = wait_for_leader();
  const std::uint64_t won_count = node.get_counters().won_elections;
  const Term term = get_term(node);
  for (int count = 0; count < 3; ++count) {
    pause_node(node, 2s);
    run_for(7s);
  }

  EXPECT_EQ(get_term(node), get_successor(term));
  EXPECT_EQ(node.get_counters().won_elections, won_count);
  for (const SimulatedNode& other : cluster_->get_nodes()) {
    EXPECT_EQ(get_fitness(other), &other == &node ? Fitness::Unstable : Fitness::Fit);
  }
  wait_until(
      "the leadership returns", [&] { return node.is_serving(first_shard); }, 35s);
}

TEST_F(FitnessScenario, ReturnsNoLeadershipToUnstableNodeThatIsOnlyFollower) {
  options_.replica_count = 3;
  start_cluster();
  run_for(1s);  // The links are then established.
  SimulatedNode& node = wait_for_leader();
  const std::uint64_t won_count = node.get_counters().won_elections;
  pause_node(node, 2s);
  run_for(1s);
  for (SimulatedNode* follower : get_followers()) {
    if (follower != &node) {
      follower->stop_process(Failure::ProcessCrash);
    }
  }

  run_for(8s);
  EXPECT_EQ(node.get_counters().won_elections, won_count);
  wait_until(
      "the leadership returns", [&] { return node.is_serving(first_shard); }, 3s);
}

TEST_F(FitnessScenario, LengthensLeaderBackoffBeyondPeriodOfCrashes) {
  options_.replica_count = 3;
  start_cluster();
  run_for(1s);  // The links are then established.
  SimulatedNode& node = wait_for_leader();
  for (int count = 0; count < 3; ++count) {
    node.stop_process(Failure::ProcessCrash);
    run_for(1s);
    node.start_process();
    run_for(15s);
    EXPECT_EQ(node.is_leader(first_shard), count == 0);
  }
}

TEST_F(FitnessScenario, BlamesNoNodeForOneLinkOrForWholeNetwork) {
  start_cluster();
  run_for(1s);  // The links are then established.
  auto& nodes = cluster_->get_nodes();
  const auto heal_and_check = [&] {
    run_for(2s);
    get_network().restore_routes();
    run_for(3s);
    for (const SimulatedNode& node : nodes) {
      EXPECT_EQ(get_fitness(node), Fitness::Fit);
    }
  };
  for (const SimulatedNode& source : nodes) {
    for (const SimulatedNode& destination : nodes) {
      get_network().block_route(source.get_host(), destination.get_host());
    }
  }
  run_for(2s);
  // The links of one node return last.
  get_network().restore_routes();
  for (const SimulatedNode& node : nodes) {
    get_network().block_both_routes(nodes[0].get_host(), node.get_host());
  }
  heal_and_check();
  get_network().block_both_routes(nodes[0].get_host(), nodes[1].get_host());
  heal_and_check();
}

TEST_F(FitnessScenario, ElectsUnstableNodeOnlyIfNoOtherWins) {
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& unstable = *followers.back();
  followers.pop_back();
  pause_node(unstable, 1s);
  run_for(1s);
  ASSERT_EQ(get_fitness(unstable), Fitness::Unstable);
  const FilterId append_filter = drop_appends(first_shard, followers);
  ASSERT_TRUE(execute_request(session, make_set(Causal, "position", "1")).is_ok());
  run_for(10ms);
  restrict_elections(&unstable);
  leader.stop_process(Failure::ProcessCrash);
  run_for(10ms);
  get_network().remove_filter(append_filter);

  run_for(400ms);
  EXPECT_FALSE(unstable.is_leader(first_shard));
  run_for(400ms);
  EXPECT_GT(unstable.get_counters().won_elections, 0);
}

TEST_F(FitnessScenario, MovesLeadershipForAsLongAsNoClientReachesNode) {
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  const Term term = get_term(leader);
  get_network().block_both_routes(session.get_host(), leader.get_host());

  EXPECT_TRUE(execute_request(session, make_set(Causal, "position", "1").set_timeout(2s)).is_ok());
  run_for(40s);
  EXPECT_EQ(get_fitness(leader), Fitness::Unreachable);
  EXPECT_EQ(get_term(leader), get_successor(term));

  get_network().restore_routes();
  wait_until(
      "the leadership returns", [&] { return leader.is_serving(first_shard); }, 14s);
}

TEST_F(FitnessScenario, MovesLeadershipIfReportsAreMoreFrequentThanTicks) {
  options_.replica_count = 3;
  options_.settings.tick_interval = options_.settings.heartbeat_interval = 150ms;
  options_.settings.failure_timeout = 750ms;
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  get_network().block_both_routes(session.get_host(), leader.get_host());
  get_network().block_both_routes(session.get_host(), get_followers().back()->get_host());
  submit_request(session, make_get(Causal, "position"));

  wait_until(
      "the leader is unreachable", [&] { return get_fitness(leader) == Fitness::Unreachable; }, 5s);
}

// H8: the followers check only a few of the reports that arrive together.
TEST_F(FitnessScenario, MovesLeadershipIfRequestOfCheckedClientTimesOut) {
  start_cluster();
  std::vector<TestSession> sessions(50);
  absl::c_generate(sessions, [&] { return open_session(); });
  const SimulatedNode& leader = wait_for_leader();
  PendingReply last_reply;
  for (const TestSession& session : sessions) {
    get_network().block_both_routes(session.get_host(), leader.get_host());
    last_reply = submit_request(
        session,
        make_get(Causal, "position").set_timeout(&session == &sessions.back() ? 2s : 400ms));
  }

  EXPECT_TRUE(wait_for_reply(last_reply).is_ok());
}

TEST_F(FitnessScenario, MovesLeadershipIfOnlyRepliesAreLost) {
  start_cluster();
  const TestSession session = open_session(/*use_witnesses=*/false);
  get_network().block_route(wait_for_leader().get_host(), session.get_host());

  const Request write = Request().increment_field(get_key(), "coins", 5).set_timeout(2s);
  EXPECT_EQ(execute_request(session, write).results.at(0).value, "5");
}

TEST_F(FitnessScenario, KeepsLeadershipIfOneIdleClientReachesNode) {
  start_cluster();
  open_session();
  const SimulatedNode& leader = wait_for_leader();
  const Term term = get_term(leader);
  for (int count = 0; count < 20; ++count) {
    const TestSession session = open_session();
    get_network().block_both_routes(session.get_host(), leader.get_host());
    submit_request(session, make_get(Causal, "position"));
  }
  run_for(10s);

  EXPECT_EQ(get_term(leader), term);
}

TEST_F(FitnessScenario, KeepsLeadershipIfOnlyClientPausesAfterItsReports) {
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  const Term term = get_term(leader);
  const auto report_count =
      count_messages<UnreachableNode>([](const Envelope&, const auto&) { return true; });
  get_network().block_both_routes(session.get_host(), leader.get_host());
  submit_request(session, make_get(Causal, "position").set_timeout(5s));
  wait_until("the client reports the leader", [&] { return *report_count > 0; });
  run_for(450ms);
  session.client->get_process().set_paused(true);
  run_for(2s);

  EXPECT_EQ(get_term(leader), term);
}

TEST_F(FitnessScenario, WaitsLongerForClientWhoseMachineAcknowledgesPings) {
  start_cluster();
  const TestSession reporter = open_session();
  open_session().client->get_process().set_paused(true);
  const SimulatedNode& leader = wait_for_leader();
  get_network().block_both_routes(reporter.get_host(), leader.get_host());
  const PendingReply reply = submit_request(reporter, make_get(Causal, "position").set_timeout(6s));

  run_for(3s);
  EXPECT_TRUE(leader.is_serving(first_shard));
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_F(FitnessScenario, DoesNotTakeCongestedUplinkForUnreachableNode) {
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(leader.get_host(), follower->get_host(), 100ms);
  }
  get_network().block_route(leader.get_host(), session.get_host());
  submit_request(session, make_get(Causal, "position").set_timeout(6s));

  run_for(5s);
  EXPECT_TRUE(leader.is_serving(first_shard));
}

TEST_F(FitnessScenario, IgnoresReportsThatArriveAfterTheirClientHasStopped) {
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  ConnectionId connection = ConnectionId::None;
  std::string report;
  const FilterId filter = filter_messages<UnreachableNode>(
      FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
        connection = envelope.connection;
        report = envelope.payload;
        return true;
      });
  get_network().block_both_routes(session.get_host(), leader.get_host());
  submit_request(session, make_get(Causal, "position"));
  wait_until("the client reports the leader", [&] { return !report.empty(); });
  get_network().remove_filter(filter);
  session.client->get_process().set_paused(true);
  for (int count = 0; count < 20; ++count) {
    get_network().inject_frame(connection, report);
    run_for(100ms);
  }

  EXPECT_TRUE(leader.is_serving(first_shard));
}

TEST_F(FitnessScenario, IgnoresReportsThatHaveQueuedOnCongestedLink) {
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  const Host& congested_host = get_followers()[0]->get_host();
  ConnectionId connection = ConnectionId::None;
  std::string report;
  filter_messages<UnreachableNode>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    if (envelope.destination == &congested_host) {
      connection = envelope.connection;
      report = envelope.payload;
    }
    return envelope.destination != &congested_host;
  });
  for (const Duration delay : {300ms, 3000ms}) {
    get_network().delay_route(congested_host, leader.get_host(), delay);
    run_for(4s);
  }
  get_network().block_both_routes(session.get_host(), leader.get_host());
  submit_request(session, make_get(Causal, "position").set_timeout(20s));
  wait_until("the client reports the leader", [&] { return !report.empty(); });
  // The client itself backs off, since most of its reports are lost.
  for (int count = 0; count < 20; ++count) {
    get_network().inject_frame(connection, std::string(report));
    run_for(100ms);
  }
  session.client->get_process().set_paused(true);

  run_for(4s);
  EXPECT_TRUE(leader.is_serving(first_shard));
}

TEST_F(FitnessScenario, DoesNotGatherLeadershipsAtOnlyNodeThatOneClientReaches) {
  start_cluster();
  const TestSession session = open_session();
  const RaftState& state = wait_for_leader().get_raft_state(first_shard);
  const SimulatedNode* const last_node =
      std::ranges::max(get_followers(), {},
                       [&](const auto* node) { return state.get_leader_priority(node->get_id()); });
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != last_node) {
      get_network().block_both_routes(session.get_host(), node.get_host());
    }
  }

  EXPECT_EQ(execute_request(session, make_get(Causal, "position")).status.code,
            ErrorCode::Unavailable);
  EXPECT_FALSE(last_node->is_leader(first_shard));
}

}  // namespace
}  // namespace tandemkv::simulator

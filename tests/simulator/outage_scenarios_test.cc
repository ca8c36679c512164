// H6: requests to a shard that is known to be unavailable fail before their timeout.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

// The parameter says whether the nodes fail silently.
class OutageScenario : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  // Nodes 1 to 3 hold the first shard, and nodes 3 to 5 the second.
  void start_disjoint_shards() {
    options_.replica_count = 3;
    options_.shard_count = 2;
    options_.extra_founder_count = 2;
    options_.settings.leader_return_delay = 100ms;
    start_cluster();
    cluster_->set_placement(first_shard, {NodeId{1}, NodeId{2}, NodeId{3}});
    cluster_->set_placement(second_shard, {NodeId{5}, NodeId{4}, NodeId{3}});
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_cluster_map(cluster_->get_map());
    }
    run_for(3s);
    cluster_->check_convergence(20s);
  }

  void fail_first_nodes(std::uint32_t count) {
    for (std::uint32_t id = 1; id <= count; ++id) {
      if (SimulatedNode& node = cluster_->get_node(NodeId{id}); GetParam()) {
        node.get_process().set_paused(true);
      } else {
        node.stop_process(Failure::ProcessCrash);
      }
    }
  }

  // Returns the code of the reply, or nothing if there is none after max_latency.
  std::optional<ErrorCode> execute_within(const TestSession& session, Request request,
                                          Duration max_latency) {
    const PendingReply reply = submit_request(session, request.set_timeout(2s));
    return cluster_->wait_until([&] { return reply->has_value(); }, max_latency)
               ? std::optional((*reply)->status.code)
               : std::nullopt;
  }
};

INSTANTIATE_TEST_SUITE_P(, OutageScenario, testing::Bool(),
                         [](const auto& item) { return item.param ? "Pause" : "Crash"; });

TEST_P(OutageScenario, KeepsLatencyOfOtherShardAndResumesAtOnce) {
  start_disjoint_shards();
  const TestSession session = open_session();
  const RaftState& other_shard = wait_for_leader(second_shard).get_raft_state(second_shard);
  const Term term = other_shard.get_term();
  fail_first_nodes(2);
  EXPECT_EQ(execute_within(session, make_get(Causal, "position"), 1950ms), ErrorCode::Unavailable);
  for (int count = 0; count < 50; ++count) {
    const std::string value = std::to_string(count);
    ASSERT_EQ(execute_within(session, make_set(Causal, "position", value), 3ms),
              ErrorCode::Unavailable);
    submit_request(session, make_get(Causal, "position").set_timeout(2s));
    ASSERT_EQ(execute_within(session, make_set(Causal, "position", value, second_shard), 3ms),
              ErrorCode::Ok);
    run_for(200ms);
  }
  EXPECT_EQ(other_shard.get_term(), term);

  cluster_->end_faults();
  wait_for_leader();
  run_for(10ms);
  EXPECT_EQ(execute_within(session, make_get(Causal, "position"), 2s), ErrorCode::Ok);
}

TEST_P(OutageScenario, LearnsAgeOfOutageFromReplicaButHonorsLongTimeout) {
  start_disjoint_shards();
  const TestSession session = open_session();
  fail_first_nodes(2);
  run_for(3s);

  EXPECT_EQ(execute_within(session, make_get(Causal, "position"), 700ms), ErrorCode::Unavailable);
  const PendingReply reply = submit_request(session, make_get(Causal, "position").set_timeout(20s));
  run_for(3s);
  cluster_->end_faults();
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_P(OutageScenario, FailsEarlyWithoutAnyReplica) {
  start_disjoint_shards();
  const TestSession session = open_session();
  fail_first_nodes(3);
  EXPECT_EQ(execute_within(session, make_get(Causal, "position"), 1950ms), ErrorCode::Unavailable);
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(execute_within(session, make_get(Causal, "position"), 800ms), ErrorCode::Unavailable);
  }
}

TEST_P(OutageScenario, FailsNoRequestInFailoverBesideIsolatedReplica) {
  start_cluster();
  const TestSession session = open_session();
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    get_network().block_both_routes(get_followers()[0]->get_host(), node.get_host());
  }
  run_for(5s);
  for (int count = 0; count < 2; ++count) {
    SimulatedClient& client = cluster_->create_client({});
    for (SimulatedNode& node : cluster_->get_nodes()) {
      if (&node != get_followers()[0]) {
        get_network().delay_route(node.get_host(), client.get_host(), 100ms);
      }
    }
    EXPECT_EQ(execute_within({&client, client.open_session()}, make_get(Causal, "position"), 2s),
              ErrorCode::Ok);
  }
  SimulatedNode& leader = wait_for_leader();
  // An election takes two WAL writes, so the shard has no leader for a second.
  for (SimulatedNode* follower : get_followers()) {
    follower->get_storage().set_extra_latency(DiskOperation::WalWrite, GetParam() ? 250ms : 500ms);
  }
  GetParam() ? leader.get_process().set_paused(true) : leader.stop_process(Failure::ProcessCrash);
  const PendingReply reply =
      submit_request(session, make_set(Causal, "position", "1").set_timeout(2s));
  run_for(1s);
  ASSERT_FALSE(reply->has_value());
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_storage().clear_extra_latencies();
  }

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_P(OutageScenario, DoesNotHoldSessionBehindWriteThatCannotBeResolved) {
  start_disjoint_shards();
  const TestSession dependent = open_session();
  const TestSession unresolved{dependent.client, dependent.client->open_session()};
  drop_appends();
  ASSERT_TRUE(execute_request(dependent, make_set(Causal, "position", "1")).is_ok());
  const PendingReply reply = submit_request(
      unresolved, Request().increment_field(get_key(), "position", 1).set_timeout(2s));
  run_for(5ms);
  fail_first_nodes(2);
  ASSERT_EQ(wait_for_reply(reply).status.code, ErrorCode::Indeterminate);

  // P3 forbids the writes, and nothing forbids the reads.
  for (const TestSession& session : {dependent, unresolved}) {
    EXPECT_EQ(execute_within(session, make_set(Causal, "position", "2", second_shard), 3ms),
              ErrorCode::Unavailable);
    EXPECT_EQ(execute_within(session, make_get(Causal, "position", second_shard), 3ms),
              ErrorCode::Ok);
  }
}

}  // namespace
}  // namespace tandemkv::simulator

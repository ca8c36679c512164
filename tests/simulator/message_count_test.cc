// Bounds on the messages of an idle cluster, of a new client and of those that wait.

#include <set>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using MessageCountTest = ScenarioTest;

constexpr auto accept_any_message = [](const Envelope&, const auto&) { return true; };

TEST_F(MessageCountTest, IdleNodesSendFewerHeartbeatsAndKeepTheirLeader) {
  start_cluster();
  write_value("field", "value");
  const SimulatedNode& leader = wait_for_leader();
  run_for(2s);
  const auto heartbeat_count = count_messages<Heartbeat>(accept_any_message);
  const auto vote_request_count = count_messages<VoteRequest>(accept_any_message);
  run_for(10s);
  // 20 links send one every 100 ms, where an active node would send one every 40 ms.
  EXPECT_NEAR(*heartbeat_count, 2000, 100);
  EXPECT_EQ(*vote_request_count, 0);

  isolate_leader();
  wait_until(
      "another node leads", [&] { return cluster_->find_leader(first_shard) != &leader; }, 1s);
}

TEST_F(MessageCountTest, ActiveNodeSendsTheHeartbeatsOfAnIdleOneToPeersOfNoShard) {
  options_.spare_node_count = 1;
  start_cluster();
  const TestSession session = open_session();
  const SimulatedNode& leader = wait_for_leader();
  const auto count_heartbeats = [&](const SimulatedNode& receiver) {
    return count_messages<Heartbeat>([&leader, &receiver](const Envelope& envelope, const auto&) {
      return envelope.source == &leader.get_host() && envelope.destination == &receiver.get_host();
    });
  };
  run_for(10s);
  const auto follower_count = count_heartbeats(*get_followers().front());
  const auto spare_count = count_heartbeats(cluster_->get_nodes().back());
  for (int step = 0; step < 100; ++step) {
    submit_request(session, make_set(Consistency::Causal, "position", "1"));
    run_for(100ms);
  }

  EXPECT_NEAR(*follower_count, 250, 10);
  EXPECT_NEAR(*spare_count, 100, 10);
}

// On a connection with data in one direction, TCP answers each packet with an acknowledgement.
TEST_F(MessageCountTest, BothDirectionsOfALinkUseOneConnection) {
  start_cluster();
  run_for(1s);
  const auto connections = std::make_shared<std::set<std::uint64_t>>();
  count_messages<Heartbeat>([connections](const Envelope& envelope, const auto&) {
    // The two ends of a connection have consecutive ids.
    return connections->insert((to_integer(envelope.connection) + 1) / 2).second;
  });
  run_for(1s);

  EXPECT_EQ(connections->size(), 10);
}

TEST_F(MessageCountTest, NodeIgnoresAnotherBootThatSendsOnItsOutboundConnection) {
  start_cluster();
  SimulatedNode& receiver = cluster_->get_nodes().front();
  SimulatedNode& sender = cluster_->get_nodes().back();
  sender.stop_process(Failure::ProcessCrash);
  run_for(1s);
  const auto rewritten_count = std::make_shared<int>(0);
  rewrite_messages<Heartbeat>([=, &sender](Heartbeat& heartbeat) {
    if (!sender.is_running() || heartbeat.boot_id != sender.get_node().get_boot_id()) {
      return false;
    }
    heartbeat.boot_id = BootId{2};
    heartbeat.is_stopping = true;
    return ++*rewritten_count > 0;
  });
  sender.start_process();
  for (int step = 0; step < 100; ++step) {
    run_for(10ms);
    ASSERT_FALSE(receiver.get_node().get_peer(sender.get_id()).is_stopping);
  }

  EXPECT_GT(*rewritten_count, 4);
}

TEST_F(MessageCountTest, NewClientLooksUpOneShardPerNode) {
  options_.shard_count = 30;
  start_cluster();
  const auto lookup_count = count_messages<ShardLookup>(accept_any_message);
  open_session();
  EXPECT_LE(*lookup_count, 10);
}

// H4, H8: their traffic would otherwise overload the followers, and keep the leader overloaded.
TEST_F(MessageCountTest, ClientsOfSlowLeaderSendFewLookupsAndReports) {
  constexpr int client_count = 200;
  start_cluster();
  std::vector<TestSession> sessions(client_count);
  std::ranges::generate(sessions, [&] { return open_session(); });
  open_session();  // It answers the leader's pings.
  const SimulatedNode& leader = wait_for_leader();
  const auto lookup_count = count_messages<ShardLookup>(accept_any_message);
  const auto report_count = count_messages<UnreachableNode>(accept_any_message);
  const auto ping_reply_count = count_messages<PingReply>(accept_any_message);
  std::vector<PendingReply> replies;
  for (const TestSession& session : sessions) {
    get_network().delay_route(leader.get_host(), session.get_host(), 1500ms);
    replies.push_back(submit_request(session, make_get(Consistency::Causal, "position")));
  }
  for (const PendingReply& reply : replies) {
    EXPECT_TRUE(wait_for_reply(reply).is_ok());
  }

  EXPECT_LE(*lookup_count, 3 * client_count);
  EXPECT_LE(*report_count + *ping_reply_count, 3 * client_count);
  EXPECT_TRUE(leader.is_leader(first_shard));
}

class SlowElectionScenario : public ScenarioTest, public testing::WithParamInterface<Failure> {};

// After a power loss, most clients ask before the followers have noticed it. Polling every 20 ms
// would take 35 lookups per client.
TEST_P(SlowElectionScenario, ManyClientsSendFewLookups) {
  constexpr int client_count = 600;
  start_cluster();
  std::vector<TestSession> sessions(client_count);
  std::ranges::generate(sessions, [&] { return open_session(); });
  SimulatedNode& leader = wait_for_leader();
  const auto lookup_count = count_messages<ShardLookup>(accept_any_message);
  const auto loss_notice_count =
      count_messages<ShardInfo>([](const Envelope&, const ShardInfo& info) {
        return info.leader == NodeId::None && info.watcher_count == 0;
      });
  const FilterId filter = filter_messages<VoteRequest>(FilterAction::Drop, accept_any_message);
  leader.stop_process(GetParam());
  std::vector<PendingReply> replies;
  for (const TestSession& session : sessions) {
    replies.push_back(submit_request(session, make_get(Consistency::Causal, "position")));
    run_for(1ms);
  }
  run_for(400ms);
  get_network().remove_filter(filter);
  wait_for_leader();
  run_for(100ms);

  for (const PendingReply& reply : replies) {
    EXPECT_TRUE(reply->has_value() && reply->value().is_ok());
  }
  EXPECT_LE(*lookup_count, 8 * client_count);
  EXPECT_LT(*loss_notice_count, client_count / 10);
}

INSTANTIATE_TEST_SUITE_P(, SlowElectionScenario,
                         testing::Values(Failure::ProcessCrash, Failure::PowerLoss));

TEST_F(MessageCountTest, ClientThatWatchesFollowerLearnsOfNewLeaderBeforeItsNextLookup) {
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  get_network().block_route(leader.get_host(), session.get_host());
  const PendingReply reply = submit_request(session, make_get(Consistency::Causal, "position"));
  run_for(250ms);
  leader.stop_process(Failure::ProcessCrash);
  wait_for_leader();
  run_for(100ms);

  EXPECT_TRUE(reply->has_value() && reply->value().is_ok());
}

}  // namespace
}  // namespace tandemkv::simulator

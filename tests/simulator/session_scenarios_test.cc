#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::ElementsAre;

using SessionScenario = ScenarioTest;

TEST_F(SessionScenario, DropsBacklogOfLeaderThatIsDeposedAfterCheckpoint) {
  constexpr std::size_t session_count = 2000;
  constexpr std::size_t write_count = 100'000;
  options_.settings.checkpoint_interval = 1s;
  options_.settings.wal_segment_bytes = mebibyte;
  start_cluster();
  SimulatedClient& client = *open_session().client;
  SimulatedNode& leader = wait_for_leader();
  drop_appends();
  std::vector<TestSession> sessions;
  PendingReply last_reply;
  for (std::size_t index = 0; index < write_count; ++index) {
    if (index < session_count) {
      sessions.push_back({&client, client.open_session()});
    }
    const std::string field = std::to_string(index % session_count);
    last_reply = submit_request(sessions[index % session_count],
                                make_set(Causal, field, std::to_string(index)));
  }
  const RaftState& state = leader.get_raft_state(first_shard);
  wait_until("every write is pending", [&] {
    return state.get_log().get_last_index() - state.get_commit_index() == write_count;
  });
  const std::uint64_t checkpoint_count = leader.get_counters().checkpoints;
  wait_until("a checkpoint ends",
             [&] { return leader.get_counters().checkpoints > checkpoint_count; });
  ASSERT_TRUE(wait_for_reply(last_reply).is_ok());
  leader.stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  wait_for_leader();
  leader.start_process();
  ASSERT_GE(leader.get_raft_state(first_shard).get_log().get_last_index(), write_count);

  cluster_->check_convergence(20s);
  EXPECT_EQ(leader.get_counters().get_lost_causal_writes(), write_count);
  for (const TestSession& session : sessions) {
    ASSERT_EQ(client.get_reports(session.id).lost_writes.size(), write_count / session_count);
  }
  EXPECT_EQ(read_value("0"), "absent");
}

TEST_F(SessionScenario, HoldsWriteToSecondShardBehindUnsyncedWrite) {
  options_.shard_count = 2;
  start_cluster();
  ASSERT_NE(&wait_for_leader(first_shard), &wait_for_leader(second_shard));
  const TestSession session = open_session();
  drop_appends(first_shard);
  const Reply first_reply = execute_request(session, make_set(Causal, "first", "1", first_shard));
  ASSERT_TRUE(first_reply.is_ok());
  const PendingReply second_reply =
      submit_request(session, make_set(Causal, "second", "2", second_shard));
  run_for(100ms);
  wait_for_leader(first_shard).stop_process(Failure::ProcessCrash);
  get_network().end_faults();

  EXPECT_THAT(wait_for_reply(second_reply).lost_writes, ElementsAre(first_reply.request_number));
  EXPECT_EQ(read_value("first", first_shard), "absent");
  EXPECT_EQ(read_value("second", second_shard), "absent");
}

TEST_F(SessionScenario, AppliesNoRequestThatWasQueuedBehindLostWrite) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_session();
  drop_appends(first_shard);
  const PendingReply step = submit_request(session, make_set(Causal, "step", "1"));
  const PendingReply zone = submit_request(session, make_set(Causal, "step", "2", second_shard));
  const PendingReply reward = submit_request(session, make_set(Strong, "reward", "sword"));
  ASSERT_TRUE(wait_for_reply(step).is_ok());
  wait_for_leader().stop_process(Failure::ProcessCrash);
  run_for(1ms);  // The leader's last Appends are lost too.
  get_network().end_faults();

  EXPECT_EQ(wait_for_reply(zone).status.code, ErrorCode::RolledBack);
  EXPECT_EQ(wait_for_reply(reward).status.code, ErrorCode::RolledBack);
  EXPECT_EQ(read_value("step"), "absent");
  EXPECT_EQ(read_value("reward"), "absent");
}

TEST_F(SessionScenario, LosesWitnessedWriteTogetherWithItsDependency) {
  start_cluster();
  const TestSession session = open_session();
  drop_appends();
  const Reply causal_reply = execute_request(session, make_set(Causal, "causal", "1"));
  const PendingReply strong_reply = submit_request(session, make_set(Strong, "strong", "2"));
  wait_for_witness_records(get_followers(), 1);
  wait_for_leader().stop_process(Failure::ProcessCrash);
  get_network().end_faults();

  EXPECT_EQ(wait_for_reply(strong_reply).status.code, ErrorCode::RolledBack);
  EXPECT_THAT(session.client->get_reports(session.id).lost_writes,
              ElementsAre(causal_reply.request_number));
  EXPECT_EQ(read_value("causal"), "absent");
  EXPECT_EQ(read_value("strong"), "absent");
}

TEST_F(SessionScenario, IgnoresDelayedDuplicateOfLostWrite) {
  start_cluster();
  const TestSession session = open_session();
  const auto duplicate = std::make_shared<std::string>();
  filter_messages<ClientRequest>(FilterAction::Drop, [=](const Envelope& envelope, const auto&) {
    *duplicate = envelope.payload;
    return false;
  });
  drop_appends();
  ASSERT_TRUE(execute_request(session, make_set(Causal, "position", "lost")).is_ok());
  wait_for_leader().stop_process(Failure::ProcessCrash);
  get_network().end_faults();
  wait_until("the loss is reported",
             [&] { return !session.client->get_reports(session.id).lost_writes.empty(); });

  const auto refusal_count = count_messages<ClientReply>(
      [](const Envelope&, const ClientReply& reply) { return reply.kind == ReplyKind::NotLeader; });
  filter_messages<ClientRequest>(FilterAction::Drop,
                                 [=, this](const Envelope& envelope, const ClientRequest& request) {
                                   if (request.kind == RequestKind::CausalRead) {
                                     get_network().inject_frame(envelope.connection, *duplicate);
                                   }
                                   return false;
                                 });
  execute_request({session.client, session.client->open_session()}, make_get(Causal, "other"));
  run_for(100ms);

  EXPECT_EQ(*refusal_count, 1);
  EXPECT_EQ(read_value("position"), "absent");
}

TEST_F(SessionScenario, DoesNotExecuteRetryOfExpiredClient) {
  options_.settings.client_expiry = 1s;
  start_cluster();
  const TestSession session = open_session(false);
  const SimulatedNode& leader = wait_for_leader();
  open_session();  // H4: another client reaches the leader, which therefore stays.
  const ControlState& committed = leader.get_state(first_shard).get_committed();
  get_network().block_route(leader.get_host(), session.get_host());
  const PendingReply reply =
      submit_request(session, Request().increment_field(get_key(), "coins", 5));
  wait_until("the write commits", [&] { return committed.get_client_count() == 1; });
  wait_until("the client expires", [&] { return committed.get_client_count() == 0; });
  const auto retry_count = count_messages<ClientRequest>([](const Envelope&, const auto& request) {
    return request.kind == RequestKind::StrongWrite;
  });
  get_network().abort_connections(session.get_host(), leader.get_host());
  run_for(1ms);
  get_network().restore_routes();

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Indeterminate);
  EXPECT_EQ(*retry_count, 1);
  EXPECT_EQ(read_value("coins"), "5");
}

TEST_F(SessionScenario, ReturnsStoredResultAfterLaterRequestOfSameClient) {
  start_cluster();
  const TestSession session = open_session(false);
  const FilterId filter = filter_messages<ClientReply>(
      FilterAction::Drop, [](const auto&, const auto&) { return true; });
  const PendingReply reply =
      submit_request(session, Request().increment_field(get_key(), "coins", 5));
  run_for(10ms);
  get_network().remove_filter(filter);
  ASSERT_TRUE(execute_request({session.client, session.client->open_session()}, make_claim("later"))
                  .is_ok());
  ASSERT_FALSE(reply->has_value());
  get_network().abort_connections(session.get_host(), wait_for_leader().get_host());

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("coins"), "5");
}

TEST_F(SessionScenario, HoldsRequestsBehindIndeterminateWrite) {
  start_cluster();
  const TestSession session = open_session(false);
  const SimulatedNode& leader = wait_for_leader();
  // The write stays in flight on a connection that the client has given up.
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Stall, [](const Envelope&, const ClientRequest& request) {
        return request.kind == RequestKind::StrongWrite;
      });
  const FilterId cancel_filter = filter_requests(FilterAction::Drop, RequestKind::Cancel);
  const Reply reply =
      execute_request(session, make_set(Strong, "owner", "first").set_timeout(20ms));
  ASSERT_EQ(reply.status.code, ErrorCode::Indeterminate);
  get_network().abort_connections(session.get_host(), leader.get_host());
  const PendingReply later_reply = submit_request(session, make_set(Causal, "owner", "second"));
  run_for(100ms);
  get_network().remove_filter(filter);
  run_for(100ms);
  get_network().remove_filter(cancel_filter);
  get_network().abort_connections(session.get_host(), leader.get_host());

  ASSERT_TRUE(wait_for_reply(later_reply).is_ok());
  run_for(100ms);
  EXPECT_EQ(read_value("owner"), "second");
}

TEST_F(SessionScenario, FailsNoRequestDuringPlannedRestartOfEachNode) {
  options_.shard_count = 2;
  start_cluster();
  const std::array sessions = {open_session(), open_session()};
  std::int64_t round_count = 0;
  const auto run_round = [&] {
    const std::array replies = {
        submit_request(sessions[0], Request(Causal).increment_field(get_key(), "causal", 1)),
        submit_request(sessions[1], Request()
                                        .increment_field(get_key(first_shard), "strong", 1)
                                        .increment_field(get_key(second_shard), "strong", 1))};
    ++round_count;
    return wait_for_reply(replies[0]).is_ok() && wait_for_reply(replies[1]).is_ok();
  };
  for (SimulatedNode& node : cluster_->get_nodes()) {
    ASSERT_TRUE(run_round());
    node.begin_shutdown();
    while (node.is_running()) {
      ASSERT_TRUE(run_round());
    }
    node.start_process();
    for (int count = 0; count < 100; ++count) {
      ASSERT_TRUE(run_round());
    }
  }

  run_for(100ms);
  EXPECT_EQ(read_value("causal"), std::to_string(round_count));
  EXPECT_EQ(read_value("strong", second_shard), std::to_string(round_count));
}

TEST_F(SessionScenario, NeverAppliesRefusedRequest) {
  options_.settings.max_pending_bytes = 8 * kibibyte;
  options_.settings.max_waiting_bytes = 16 * kibibyte;
  start_cluster();
  SimulatedClient& client = *open_session().client;
  drop_appends();
  std::vector<PendingReply> replies;
  for (int index = 0; index < 60; ++index) {
    Request request = make_set(index % 2 == 0 ? Causal : Strong, std::to_string(index), "applied");
    request.set_timeout(index % 3 == 0 ? 30ms : 5s);
    replies.push_back(submit_request({&client, client.open_session()}, request));
    run_for(2ms);
  }
  run_for(100ms);
  const FilterId election_filter = restrict_elections(nullptr);
  wait_for_leader().stop_process(Failure::ProcessCrash);
  run_for(10ms);
  replies.push_back(submit_request({&client, client.open_session()},
                                   make_set(Strong, "60", "applied").set_timeout(30ms)));
  ASSERT_EQ(wait_for_reply(replies.back()).status.code, ErrorCode::Unavailable);
  get_network().remove_filter(election_filter);
  get_network().end_faults();
  ASSERT_GT(wait_for_leader().get_counters().replayed_writes, 0);

  std::size_t overloaded_count = 0;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const ErrorCode code = wait_for_reply(replies[index]).status.code;
    overloaded_count += code == ErrorCode::Overloaded ? 1 : 0;
    if (code == ErrorCode::Overloaded || code == ErrorCode::Unavailable) {
      EXPECT_EQ(read_value(std::to_string(index)), "absent") << "index=" << index;
    }
  }
  EXPECT_GT(overloaded_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator

// Deadlines under wrong clocks, locks and failovers (X1 to X7).

#include <set>

#include "simulator/request_generator.h"
#include "tests/simulator/expiry_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

struct ClockFault {
  std::uint32_t node_count = 0;
  std::uint32_t replica_count = 0;
  std::uint32_t stopped_count = 0;
  std::int32_t offset_hours = 0;
};

class ClockJumpScenario : public ExpiryScenario, public testing::WithParamInterface<ClockFault> {};

TEST_P(ClockJumpScenario, KeepsDeadlinesWhenLeadersClockJumps) {
  const ClockFault fault = GetParam();
  options_.replica_count = fault.replica_count;
  options_.extra_founder_count = fault.node_count - fault.replica_count;
  start_cluster();
  run_for(500ms);
  for (std::uint32_t index = 0; index < fault.stopped_count; ++index) {
    get_followers().at(index)->stop_process(Failure::ProcessCrash);
  }
  write_offer(3s);
  SimulatedNode& leader = wait_for_leader();
  leader.get_process().set_wall_clock_offset(std::chrono::hours(fault.offset_hours));

  expect_expiry_after(3s);
  write_offer(3s);
  expect_expiry_after(3s);
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(node.is_running() && !get_clock_problem(node).empty(), &node == &leader);
  }
}

INSTANTIATE_TEST_SUITE_P(Clusters, ClockJumpScenario,
                         testing::Values(ClockFault{5, 5, 0, 25}, ClockFault{5, 5, 0, -25},
                                         ClockFault{5, 5, 2, 25}, ClockFault{3, 3, 1, 25},
                                         ClockFault{3, 3, 1, -25}, ClockFault{3, 1, 0, 25},
                                         ClockFault{2, 1, 0, 25}, ClockFault{1, 1, 0, 25},
                                         ClockFault{1, 1, 0, -25}),
                         [](const testing::TestParamInfo<ClockFault>& test) {
                           return fmt::format("Nodes{}Replicas{}Stopped{}{}", test.param.node_count,
                                              test.param.replica_count, test.param.stopped_count,
                                              test.param.offset_hours > 0 ? "Ahead" : "Behind");
                         });

TEST_F(ExpiryScenario, ExpiresNothingEarlyAtLeaderWithFastMonotonicClock) {
  start_cluster();
  write_offer(10s);
  wait_for_leader().get_process().set_clock_rate(200);
  run_for(9s);

  EXPECT_EQ(read_value("owner"), "seller");
  run_for(1s);
  EXPECT_EQ(read_value("owner"), "absent");
}

TEST_F(ExpiryScenario, HidesExpiredRecordAtLeaderThatResumesFromSuspension) {
  start_cluster();
  const TestSession session = open_anchored_session();
  write_offer(2s);
  run_for(100ms);
  SimulatedNode& leader = wait_for_leader();
  const FilterId filter = freeze_route(session);
  leader.get_process().suspend_machine();
  run_for(10s);
  leader.get_process().set_paused(false);
  const PendingReply reply = submit_request(session, make_get(Causal, "owner"));
  run_for(100ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, std::nullopt);
}

// The client runs on the leader's machine, so no clock there shows the suspension.
TEST_F(ExpiryScenario, HidesExpiredRecordWhenClientWasSuspendedWithLeader) {
  start_cluster();
  const TestSession session = open_anchored_session();
  write_offer(300ms);
  run_for(100ms);
  ASSERT_EQ(execute_request(session, make_get(Causal, "owner")).results.at(0).value, "seller");
  SimulatedNode& leader = wait_for_leader();
  const FilterId filter =
      filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
        return envelope.destination == &leader.get_host();
      });
  session.client->get_process().set_machine_id(leader.get_process().get_machine_id());
  leader.get_process().suspend_machine();
  session.client->get_process().suspend_machine();
  run_for(250ms);
  leader.get_process().set_paused(false);
  session.client->get_process().set_paused(false);
  const PendingReply reply = submit_request(session, make_get(Causal, "owner"));
  run_for(20ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, std::nullopt);
}

TEST_F(ExpiryScenario, KeepsDeadlineWhenMinorityOfWrongClocksIsMajorityOfRunningNodes) {
  options_.replica_count = 3;
  options_.extra_founder_count = 2;
  start_cluster();
  write_offer(1h);
  for (SimulatedNode* follower : get_followers()) {
    follower->get_process().set_wall_clock_offset(25h);
  }
  run_for(1s);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != &wait_for_leader() && !node.get_process().has_had_clock_fault()) {
      node.stop_process(Failure::ProcessCrash);
    }
  }
  run_for(3s);
  const PendingReply reply =
      submit_request(open_session(), make_get(Strong, "owner").set_timeout(20s));
  run_for(1s);
  cluster_->end_faults();

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "seller");
}

TEST_F(ExpiryScenario, KeepsDeadlinesWhileHalfOfNodesAreDown) {
  options_.replica_count = 3;
  options_.extra_founder_count = 1;
  start_cluster();
  const SimulatedNode* const leader = &wait_for_leader();
  const SimulatedNode* const follower = get_followers().front();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != leader && &node != follower) {
      node.stop_process(Failure::ProcessCrash);
    }
  }
  run_for(3s);
  write_offer(3s);

  expect_expiry_after(3s);
}

TEST_F(ExpiryScenario, LeaderWithoutClockQuorumHandsOver) {
  options_.replica_count = 3;
  options_.extra_founder_count = 4;
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  std::set<const Host*> peer_hosts;
  for (const SimulatedNode* follower : get_followers()) {
    peer_hosts.insert(&follower->get_host());
  }
  filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.source == &leader.get_host() && !peer_hosts.contains(envelope.destination);
  });
  wait_until("another leader", [&] { return cluster_->find_leader(first_shard) != &leader; });
  wait_for_leader();
  write_offer(3s);

  expect_expiry_after(3s);
  cluster_->end_faults();
}

// With three replicas, the record of one witness suffices for a replay.
TEST_F(ExpiryScenario, DoesNotReplayWriteAtTimeOfSuspendedWitness) {
  options_.replica_count = 3;
  start_cluster();
  const TestSession session = open_anchored_session();
  ASSERT_TRUE(execute_request(session, Request().set_field("first", "owner", "a")).is_ok());
  write_offer(200ms);
  run_for(100ms);
  SimulatedNode& witness = *get_followers().front();
  drop_appends();
  filter_requests(FilterAction::Drop, RequestKind::StrongWrite);
  filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.destination == &witness.get_host();
  });
  witness.get_process().suspend_machine();
  session.client->get_process().suspend_machine();
  run_for(150ms);
  witness.get_process().set_paused(false);
  session.client->get_process().set_paused(false);
  const PendingReply reply =
      submit_request(session, Request().require_record(get_key()).clear_expiry(get_key()));
  wait_for_witness_records(get_followers(), 1);
  replace_leader();

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::ConditionFailed);
}

// The witnesses receive it before the record exists, and the leader never does.
TEST_F(ExpiryScenario, ReadsTimeToLiveAtPresentTimeAfterFailover) {
  start_cluster();
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, Request().set_field("first", "owner", "a")).is_ok());
  filter_messages<ClientRequest>(
      FilterAction::Drop, [&](const Envelope& envelope, const auto& request) {
        return envelope.source == &session.get_host() && request.kind == RequestKind::StrongWrite;
      });
  const PendingReply reply = submit_request(
      session, Request().get_time_to_live(get_key()).set_field(get_key(), "seen", "1"));
  run_for(100ms);
  write_offer(1h);
  const std::int64_t time_to_live_ms = 3'600'000;
  run_for(10ms);
  replace_leader();

  EXPECT_LE(wait_for_reply(reply).results.at(0).get_integer(), time_to_live_ms - 10);
}

// The heartbeats that wait in its sockets are from before the deadline, and later ones are lost.
TEST_F(ExpiryScenario, TakesNoHeartbeatFromStartOfSuspensionForPresent) {
  start_cluster();
  const TestSession session = open_anchored_session();
  write_offer(2s);
  run_for(100ms);
  SimulatedNode& leader = wait_for_leader();
  freeze_route(session);
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(follower->get_host(), leader.get_host(), 10s + 10ms);
  }
  leader.get_process().suspend_machine();
  run_for(10s);
  leader.get_process().set_paused(false);
  const PendingReply reply = submit_request(session, make_get(Causal, "owner"));
  run_for(400ms);
  get_network().end_faults();

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, std::nullopt);
}

class PausedLeaderScenario : public ExpiryScenario {
 protected:
  // The leader receives the offer after a pause of 200 ms, and before any heartbeat.
  void expect_whole_time_to_live(const TestSession& session, void (Process::*begin_pause)()) {
    SimulatedNode& leader = wait_for_leader();
    const FilterId filter =
        filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
          return envelope.destination == &leader.get_host();
        });
    run_for(5ms);
    std::invoke(begin_pause, leader.get_process());
    run_for(200ms);
    const PendingReply reply = submit_request(session, make_offer(1s));
    run_for(5ms);
    leader.get_process().set_paused(false);
    run_for(1ms);
    get_network().remove_filter(filter);

    ASSERT_TRUE(wait_for_reply(reply).is_ok());
    expect_expiry_after(1s);
  }
};

TEST_F(PausedLeaderScenario, CountsTimeToLiveFromAfterSuspension) {
  start_cluster();
  expect_whole_time_to_live(open_anchored_session(false), &Process::suspend_machine);
}

TEST_F(PausedLeaderScenario, OnlyNodeCountsTimeToLiveFromAfterStall) {
  options_.replica_count = 1;
  start_cluster();
  expect_whole_time_to_live(open_session(false), &Process::stall_loop);
}

TEST_F(PausedLeaderScenario, CountsTimeToLiveFromAfterStall) {
  start_cluster();
  const TestSession session = open_anchored_session(false);
  session.client->get_process().set_clock_rate(5);  // So its time does not reveal the stall.
  expect_whole_time_to_live(session, &Process::stall_loop);
}

TEST_F(ExpiryScenario, AsksPeersOnlyForRequestsThatDependOnTime) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession session = open_session();
  write_offer(1h);
  run_for(100ms);
  const auto request_count = count_messages<Heartbeat>(
      [](const Envelope&, const Heartbeat& heartbeat) { return heartbeat.requests_reply; });
  EXPECT_TRUE(execute_request(session, make_set(Strong, "name", "value", second_shard)).is_ok());
  EXPECT_TRUE(execute_request(session, make_get(Causal, "name", second_shard)).is_ok());
  EXPECT_EQ(*request_count, 0);

  std::vector<PendingReply> replies;
  for (int count = 0; count < 100; ++count) {
    replies.push_back(submit_request({session.client, session.client->open_session()},
                                     make_get(Causal, "owner")));
  }
  for (const PendingReply& reply : replies) {
    EXPECT_EQ(wait_for_reply(reply).results.at(0).value, "seller");
  }
  // At most three rounds, each to three peers.
  EXPECT_GE(*request_count, 3);
  EXPECT_LE(*request_count, 9);
}

TEST_F(ExpiryScenario, AsksOnlyOneClockBeyondQuorumUntilRoundIsUnanswered) {
  options_.extra_founder_count = 10;
  start_cluster();
  const TestSession session = open_session();
  write_offer(1h);
  run_for(200ms);
  const auto asked_hosts = std::make_shared<std::set<const Host*>>();
  count_messages<Heartbeat>([=](const Envelope& envelope, const Heartbeat& heartbeat) {
    return heartbeat.requests_reply && asked_hosts->insert(envelope.destination).second;
  });
  ASSERT_TRUE(execute_request(session, make_get(Strong, "owner")).is_ok());
  EXPECT_EQ(asked_hosts->size(), 8);

  filter_messages<Heartbeat>(
      FilterAction::Drop, [silent_hosts = *asked_hosts](const Envelope& envelope, const auto&) {
        return silent_hosts.contains(envelope.source) && envelope.source != *silent_hosts.begin();
      });
  const PendingReply reply = submit_request(session, make_get(Strong, "owner"));
  run_for(10ms);
  EXPECT_TRUE(reply->has_value());
}

TEST_F(ExpiryScenario, KeepsDeadlineAtOnlyReplicaThatStartsWithWrongClock) {
  options_.replica_count = 1;
  options_.extra_founder_count = 2;
  start_cluster();
  write_offer(3s);
  const Instant deadline = cluster_->get_scheduler().get_time() + 3s;
  restart_with_offset(wait_for_leader(), 25h);

  EXPECT_EQ(read_value("owner"), "seller");
  expect_expiry_after(deadline - cluster_->get_scheduler().get_time());
}

TEST_F(ExpiryScenario, OnlyReplicaDoesNotTrustItsClockWhileOtherNodesAreDown) {
  options_.replica_count = 1;
  options_.extra_founder_count = 2;
  start_cluster();
  const TestSession session = open_session();
  write_offer(20s);
  const Instant deadline = cluster_->get_scheduler().get_time() + 20s;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (&node != &wait_for_leader()) {
      node.stop_process(Failure::ProcessCrash);
    }
  }
  run_for(2s);
  wait_for_leader().get_process().set_clock_rate(2000);
  run_for(2s);
  wait_for_leader().get_process().set_clock_rate(100);
  EXPECT_EQ(execute_request(session, make_get(Causal, "owner").set_timeout(1s)).status.code,
            ErrorCode::Unavailable);
  EXPECT_TRUE(execute_request(session, Request().set_field("other", "owner", "a")).is_ok());
  cluster_->end_faults();

  expect_expiry_after(deadline - cluster_->get_scheduler().get_time());
}

TEST_F(ExpiryScenario, TakesNoClockSampleFromEchoOfPreviousBoot) {
  options_.replica_count = 3;
  start_cluster();
  SimulatedNode& node = *get_followers().front();
  // The peers keep their inbound connections of the previous boot.
  filter_messages<Hello>(FilterAction::Stall, [&](const Envelope& envelope, const auto&) {
    return envelope.source == &node.get_host();
  });
  node.stop_process(Failure::PowerLoss);
  node.start_process();
  const auto echo_count =
      count_messages<Heartbeat>([&](const Envelope& envelope, const auto& heartbeat) {
        return envelope.destination == &node.get_host() && heartbeat.hears_receiver;
      });
  for (int step = 0; step < 600; ++step) {
    run_for(1ms);
    ASSERT_LT(abs(node.get_node().get_cluster_clock().get_wall_clock_error()), 1s);
  }
  EXPECT_GT(*echo_count, 2);
}

TEST_F(ExpiryScenario, RestartedNodeEchoesNoClockBeforeItsFirstHeartbeat) {
  options_.replica_count = 3;
  start_cluster();
  const SimulatedNode& leader = wait_for_leader();
  SimulatedNode& follower = *get_followers().front();
  filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
    return envelope.source == &leader.get_host() && envelope.destination == &follower.get_host();
  });
  follower.stop_process(Failure::ProcessCrash);
  run_for(10ms);
  const auto count_heartbeats = [&](bool has_echo) {
    return count_messages<Heartbeat>(
        [&, has_echo](const Envelope& envelope, const auto& heartbeat) {
          return envelope.source == &follower.get_host() &&
                 envelope.destination == &leader.get_host() && heartbeat.hears_receiver == has_echo;
        });
  };
  const auto echo_count = count_heartbeats(true);
  const auto other_count = count_heartbeats(false);
  follower.start_process();
  run_for(500ms);

  EXPECT_EQ(*echo_count, 0);
  EXPECT_GT(*other_count, 0);
}

TEST_F(ExpiryScenario, GivesNoAnswerWhileTwoClocksDisagreeOnDeadline) {
  options_.replica_count = 3;
  options_.shard_count = 2;
  start_cluster();
  write_offer(1h);
  const std::vector<SimulatedNode*> followers = get_followers();
  followers[0]->stop_process(Failure::ProcessCrash);
  restart_with_offset(*followers[1], 25h);
  run_for(2s);

  SimulatedClient& client = cluster_->create_client({.default_timeout = 1s});
  const TestSession session{&client, client.open_session()};
  EXPECT_EQ(execute_request(session, make_get(Causal, "owner")).status.code,
            ErrorCode::Unavailable);
  EXPECT_EQ(execute_request(session, make_offer(1s, second_shard)).status.code,
            ErrorCode::Unavailable);
  EXPECT_TRUE(execute_request(session, make_set(Strong, "name", "value", second_shard)).is_ok());
  EXPECT_NE(get_clock_problem(*followers[1]), "");
  followers[0]->start_process();
  EXPECT_EQ(read_value("owner"), "seller");
}

TEST_F(ExpiryScenario, CountsTimeToLiveWithoutClientsClock) {
  start_cluster();
  for (const Duration offset : {-120s, 120s}) {
    const TestSession session = open_session();
    session.client->get_process().set_wall_clock_offset(offset);
    run_for(10ms);

    EXPECT_TRUE(execute_request(session, make_offer(60s)).is_ok());
    run_for(1s);
    EXPECT_TRUE(execute_request(session, make_set(Strong, "price", "5")).is_ok());
    expect_expiry_after(59s);
  }
}

TEST_F(ExpiryScenario, HidesRecordBeforeNextHeartbeatShowsItsDeadlinePassed) {
  start_cluster();
  const TestSession session = open_session();
  write_offer(10ms);
  run_for(10ms);

  EXPECT_EQ(execute_request(session, make_get(Causal, "owner")).results.at(0).value, std::nullopt);
}

TEST_F(ExpiryScenario, HidesUncommittedFastWriteAfterItsDeadline) {
  start_cluster();
  const TestSession session = open_session();
  const FilterId filter = drop_appends();
  const std::int64_t deadline_ms = wait_for_leader().get_process().get_wall_time_ms() + 10;
  ASSERT_TRUE(
      execute_request(session,
                      make_set(Strong, "owner", "seller")
                          .add_operation({OperationKind::ExpireAt, get_key(), {}, {}, deadline_ms}))
          .used_fast_path);
  run_for(20ms);
  const PendingReply reply = submit_request(session, make_get(Causal, "owner"));
  run_for(20ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(reply).results.at(0).value, std::nullopt);
}

TEST_F(ExpiryScenario, HidesLockedRecordAfterItsDeadline) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession buyer = open_session();
  const TestSession reader = open_session();
  write_offer(100ms, second_shard);
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(open_session(), make_purchase()).is_ok());
  run_for(150ms);
  const PendingReply purchase = submit_request(buyer, make_purchase());
  const PendingReply read = submit_request(reader, make_get(Causal, "owner", second_shard));
  run_for(100ms);
  ASSERT_EQ(wait_for_leader(second_shard).get_counters().expired_records, 0);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(purchase).status.code, ErrorCode::ConditionFailed);
  EXPECT_EQ(wait_for_reply(read).results.at(0).value, std::nullopt);
}

TEST_F(ExpiryScenario, LetsNoReadShareLockOfRecordAfterItsDeadline) {
  options_.shard_count = 2;
  start_cluster();
  const TestSession buyer = open_session();
  const TestSession reader = open_session();
  write_offer(100ms, second_shard);
  const FilterId filter = filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(open_session(), make_purchase()).is_ok());
  run_for(150ms);
  const std::string unlocked_key = make_shard_key("other", first_shard, options_.shard_count);
  const Reply purchase = execute_request(buyer, Request()
                                                    .set_field(unlocked_key, "other", "1")
                                                    .require_exists(get_key(second_shard), "owner")
                                                    .set_conflict_retry(false));
  const PendingReply read = submit_request(reader, make_get(Strong, "owner", second_shard));
  run_for(50ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(purchase.status.code, ErrorCode::Conflict);
  EXPECT_EQ(wait_for_reply(read).results.at(0).value, std::nullopt);
}

TEST_F(ExpiryScenario, KeepsDeadlineAcrossPowerLossOfAllNodes) {
  start_cluster();
  ASSERT_TRUE(execute_request(open_session(), make_offer(20s)).is_ok());
  const Instant deadline = cluster_->get_scheduler().get_time() + 20s;
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::PowerLoss);
  }
  run_for(10s);
  cluster_->end_faults();

  expect_expiry_after(deadline - cluster_->get_scheduler().get_time());
}

TEST_F(ExpiryScenario, KeepsDeadlineOfWriteThatIsRetriedAtNextLeader) {
  start_cluster();
  const TestSession session = open_session(false);
  SimulatedNode& leader = wait_for_leader();
  get_network().delay_route(leader.get_host(), session.get_host(), 10s);
  const Instant deadline = cluster_->get_scheduler().get_time() + 5s;
  const auto send_count = count_requests(RequestKind::StrongWrite);
  const PendingReply reply = submit_request(session, make_offer(5s).set_timeout(20s));
  run_for(300ms);
  ASSERT_FALSE(reply->has_value());
  leader.stop_process(Failure::PowerLoss);

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  ASSERT_GT(*send_count, 1);
  expect_expiry_after(deadline - cluster_->get_scheduler().get_time());
}

// No replay would execute it.
TEST_F(ExpiryScenario, CompletesNoWriteToRecordWithDeadlineBeforeItsCommit) {
  start_cluster();
  const TestSession session = open_session();
  write_offer(300ms);
  run_for(10ms);
  const FilterId filter = drop_appends();
  const PendingReply reply = submit_request(session, Request().clear_expiry(get_key()));
  wait_for_witness_records(get_followers(), 1);
  run_for(50ms);
  EXPECT_FALSE(reply->has_value());
  get_network().remove_filter(filter);
  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  replace_leader();
  run_for(1s);

  EXPECT_EQ(read_value("owner"), "seller");
}

TEST_F(ExpiryScenario, DoesNotCompleteWriteThatWitnessesReceivedAfterDeadline) {
  start_cluster();
  const TestSession session = open_session();
  write_offer(100ms);
  run_for(10ms);
  drop_appends();
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(session.get_host(), follower->get_host(), 150ms);
  }
  const PendingReply reply =
      submit_request(session, Request().require_record(get_key()).clear_expiry(get_key()));
  wait_for_witness_records(get_followers(), 1);
  replace_leader();

  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::ConditionFailed);
}

TEST_F(ExpiryScenario, DoesNotReplayWriteOfSlowClientIntoExpiredRecord) {
  start_cluster();
  const TestSession session = open_session();
  write_offer(200ms);
  session.client->get_process().set_wall_clock_offset(-1h);
  run_for(250ms);
  drop_appends();
  const PendingReply reply = submit_request(session, make_claim("buyer"));
  wait_for_witness_records(get_followers(), 1);
  replace_leader();

  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "buyer");
}

TEST_F(ExpiryScenario, ReturnsNoDeadlineBeforeItsCommit) {
  start_cluster();
  const TestSession reader = open_session();
  const TestSession writer = open_session();
  write_value("owner", "seller");
  drop_appends();
  const PendingReply write = submit_request(writer, make_offer(1h).get_expiry(get_key()));
  run_for(50ms);

  EXPECT_FALSE(write->has_value());
  EXPECT_EQ(execute_request(reader, Request(Causal).get_expiry(get_key())).results.at(0).value,
            std::nullopt);
}

TEST_F(ExpiryScenario, TakesClientIdsFromClusterTime) {
  options_.shard_count = 2;
  start_cluster();
  run_for(500ms);
  const Duration start_time = wait_for_leader().get_process().get_wall_time();
  const auto wrong_id_count =
      count_messages<ClientRequest>([=](const Envelope&, const ClientRequest& request) {
        return request.id.sequence != 0 &&
               abs(Duration(request.id.client.creation_time_us) - start_time) > 1s;
      });
  for (const Duration offset : {100000h, -100000h, -1000000h}) {
    SimulatedClient& client = cluster_->create_client({});
    client.get_process().set_wall_clock_offset(offset);
    const Request transaction = Request()
                                    .increment_field(get_key(), "count", 1)
                                    .increment_field(get_key(second_shard), "count", 1);
    EXPECT_TRUE(execute_request({&client, client.open_session()}, transaction).is_ok());
  }

  EXPECT_EQ(*wrong_id_count, 0);
}

TEST_F(ExpiryScenario, DeletionKeepsUpWithCreationOnEveryShard) {
  constexpr std::uint64_t records_per_second = 36'000;
  constexpr std::uint64_t request_size = 45;
  options_.replica_count = 1;
  options_.shard_count = 8;
  options_.settings.checkpoint_interval = 500ms;
  start_cluster();
  const TestSession session = open_session();
  std::uint64_t record_count = 0;
  while (record_count < 4 * records_per_second) {
    for (ShardId shard{}; to_integer(shard) < options_.shard_count; shard = get_successor(shard)) {
      Request request(Causal);
      do {
        const std::string key = fmt::format("{{{}}}{}", get_key(shard), record_count);
        request.set_field(key, "secret", "x").set_expiry(key, 200ms);
      } while (++record_count % request_size != 0);
      submit_request({session.client, session.client->open_session()}, std::move(request));
    }
    run_for(10ms);
  }

  // A record reaches the index within checkpoint_interval, and a scan follows soon.
  EXPECT_GT(wait_for_leader().get_counters().expired_records, record_count - records_per_second);
}

}  // namespace
}  // namespace tandemkv::simulator

// X9: a causal request that depends on time needs no round of heartbeats if its client's clock
// confirms the leader's.

#include "tests/simulator/expiry_fixture.h"

namespace tandemkv::simulator {
namespace {

class TimeAnchorScenario : public ExpiryScenario {
 protected:
  void SetUp() override { start_cluster(); }

  [[nodiscard]] Request make_read() const { return make_get(Consistency::Causal, "owner"); }
  [[nodiscard]] Request make_renewal(std::chrono::milliseconds time_to_live) const {
    return Request(Consistency::Causal).set_expiry(get_key(), time_to_live);
  }

  // The leader is suspended for 250 ms, and gets request before any heartbeat.
  Reply execute_after_suspension(const TestSession& session, const Request& request) {
    SimulatedNode& leader = wait_for_leader();
    const FilterId filter = drop_heartbeats(leader);
    suspend_machines({&leader.get_process()}, 250ms);
    const PendingReply reply = submit_request(session, request);
    run_for(5ms);
    get_network().remove_filter(filter);
    return wait_for_reply(reply);
  }

  // The same, and the client's clocks stand still too.
  Reply execute_after_joint_suspension(const TestSession& session, const Request& request) {
    SimulatedNode& leader = wait_for_leader();
    const FilterId filter = drop_heartbeats(leader);
    suspend_machines({&leader.get_process(), &session.client->get_process()}, 250ms);
    const PendingReply reply = submit_request(session, request);
    run_for(5ms);
    get_network().remove_filter(filter);
    return wait_for_reply(reply);
  }

  // Requires that the time bound of a new request is at least the true time of its submission.
  void expect_upper_bound(const TestSession& session) {
    const auto bound_ms = std::make_shared<std::int64_t>();
    count_messages<ClientRequest>([=](const Envelope&, const ClientRequest& request) {
      *bound_ms = std::max(*bound_ms, request.time_bound_ms);
      return false;
    });
    const std::int64_t true_time_ms = get_followers().front()->get_process().get_wall_time_ms();
    ASSERT_TRUE(execute_request(session, make_read()).is_ok());
    EXPECT_GE(*bound_ms, true_time_ms - 2);
  }

  // The client then cannot tell that an anchor is too early.
  void delay_time_answer(const TestSession& session) {
    session.client->get_process().set_paused(true);
    run_for(300ms);
    session.client->get_process().set_paused(false);
    run_for(1ms);
  }

  // Its wall clock then does not raise an anchor that is too early.
  TestSession open_session_with_wall_clock_behind() {
    const TestSession session = open_anchored_session();
    session.client->get_process().set_wall_clock_offset(-1h);
    return session;
  }

  // The leader's clocks are 250 ms behind when the renewal arrives, and right when it is answered.
  SimulatedNode& catch_up_during_renewal() {
    run_for(1740ms);
    SimulatedNode& leader = wait_for_leader();
    const FilterId filter = drop_heartbeats(leader);
    suspend_machines({&leader.get_process()}, 250ms);
    wait_for_renewal_request();
    run_for(2ms);
    leader.get_process().set_clock_rate(25'100);
    run_for(1ms);
    leader.get_process().set_clock_rate(100);
    get_network().remove_filter(filter);
    return leader;
  }

  void wait_for_renewal_request() {
    const auto count = count_requests(RequestKind::ReadTime);
    wait_until("the client renews its anchor", [&] { return *count > 0; });
  }
};

TEST_F(TimeAnchorScenario, ReadsAndRenewsWithoutRoundAcrossRenewalsOfAnchor) {
  write_offer(1h);
  const TestSession session = open_anchored_session();
  run_for(10ms);
  const auto request_count = count_heartbeat_requests();
  const auto renewal_count = count_requests(RequestKind::ReadTime);
  for (int count = 0; count < 3; ++count) {
    run_for(7s);
    EXPECT_EQ(execute_request(session, make_read()).results.at(0).value, "seller");
    EXPECT_TRUE(execute_request(session, make_renewal(10s)).is_ok());
  }
  EXPECT_EQ(*request_count, 0);
  EXPECT_EQ(*renewal_count, 10);
  expect_expiry_after(10s);
}

TEST_F(TimeAnchorScenario, StopsRenewingWithoutRequestsThatDependOnTime) {
  const TestSession session = open_anchored_session();
  run_for(66s);
  const auto count = count_messages<ClientRequest>([](const Envelope&, const auto& request) {
    return request.kind == RequestKind::ReadTime || request.time_bound_ms != 0;
  });
  ASSERT_TRUE(execute_request(session, make_read()).is_ok());
  run_for(5s);
  EXPECT_EQ(*count, 0);
}

TEST_F(TimeAnchorScenario, HidesExpiredRecordAtSuspendedLeader) {
  const TestSession session = open_anchored_session();
  write_offer(300ms);
  run_for(100ms);
  EXPECT_EQ(execute_after_suspension(session, make_read()).results.at(0).value, std::nullopt);
}

TEST_F(TimeAnchorScenario, CountsRenewalFromAfterSuspensionOfLeader) {
  const TestSession session = open_anchored_session();
  write_offer(1h);
  ASSERT_TRUE(execute_after_suspension(session, make_renewal(1s)).is_ok());
  expect_expiry_after(990ms);
}

TEST_F(TimeAnchorScenario, StrongRequestTrustsNoClientThatWasSuspendedWithLeader) {
  const TestSession session = open_anchored_session();
  write_offer(300ms);
  run_for(100ms);
  session.client->get_process().suspend_machine();
  SimulatedNode& leader = wait_for_leader();
  const FilterId filter = drop_heartbeats(leader);
  suspend_machines({&leader.get_process()}, 250ms);
  session.client->get_process().set_paused(false);
  const PendingReply reply = submit_request(
      session, Request().require_exists(get_key(), "owner").set_expiry(get_key(), 1h));
  run_for(20ms);
  get_network().remove_filter(filter);
  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::ConditionFailed);
}

TEST_F(TimeAnchorScenario, RenewsNoExpiredRecordAfterSuspensionOfClientAndLeader) {
  const TestSession session = open_anchored_session();
  write_offer(300ms);
  run_for(100ms);
  const Request renewal =
      Request(Consistency::Causal).require_exists(get_key(), "owner").set_expiry(get_key(), 1h);
  EXPECT_EQ(execute_after_joint_suspension(session, renewal).status.code,
            ErrorCode::ConditionFailed);
}

TEST_F(TimeAnchorScenario, CountsShortTimeToLiveFromAfterSuspensionOfClientAndLeader) {
  const TestSession session = open_anchored_session();
  write_offer(1h);
  ASSERT_TRUE(execute_after_joint_suspension(session, make_renewal(1s)).is_ok());
  expect_expiry_after(990ms);
}

TEST_F(TimeAnchorScenario, UsesNoTimeOfClientWhoseClockIsWrong) {
  for (const int rate_percent : {5, 300}) {
    const TestSession session = open_anchored_session();
    session.client->get_process().set_clock_rate(rate_percent);
    write_offer(1s);
    run_for(500ms);
    ASSERT_TRUE(execute_request(session, make_renewal(1s)).is_ok());
    expect_expiry_after(1s);
    EXPECT_EQ(execute_request(session, make_read()).results.at(0).value, std::nullopt);
    session.client->get_process().set_clock_rate(100);
  }
}

TEST_F(TimeAnchorScenario, RoundCorrectsAnchorThatIsAhead) {
  write_offer(1h);
  const TestSession session = open_anchored_session();
  session.client->get_process().set_clock_rate(200);
  run_for(100ms);
  session.client->get_process().set_clock_rate(100);
  const auto first_count = count_heartbeat_requests();
  ASSERT_TRUE(execute_request(session, make_read()).is_ok());
  run_for(10ms);
  EXPECT_GT(*first_count, 0);
  const auto second_count = count_heartbeat_requests();
  ASSERT_TRUE(execute_request(session, make_read()).is_ok());
  EXPECT_EQ(*second_count, 0);
}

TEST_F(TimeAnchorScenario, GetsNoEarlyAnchorFromSuspendedLeader) {
  const TestSession session = open_session_with_wall_clock_behind();
  run_for(1850ms);
  SimulatedNode& leader = wait_for_leader();
  const FilterId filter = drop_heartbeats(leader);
  const auto renewal_count = count_requests(RequestKind::ReadTime);
  suspend_machines({&leader.get_process()}, 200ms);
  run_for(45ms);
  ASSERT_EQ(*renewal_count, 1);
  get_network().remove_filter(filter);
  delay_time_answer(session);
  expect_upper_bound(session);
}

TEST_F(TimeAnchorScenario, GetsNoEarlyAnchorFromLeaderWhoseClockRunsFast) {
  const TestSession session = open_session_with_wall_clock_behind();
  run_for(1990ms);
  const FilterId filter = drop_heartbeats(wait_for_leader());
  wait_for_renewal_request();
  run_for(2ms);
  wait_for_leader().get_process().set_clock_rate(200);
  run_for(100ms);
  wait_for_leader().get_process().set_clock_rate(100);
  get_network().remove_filter(filter);
  delay_time_answer(session);
  expect_upper_bound(session);
}

// Only the leader's machine has a fault. A hypervisor may advance the clocks after a suspension.
TEST_F(TimeAnchorScenario, HidesExpiredRecordAtLeaderThatCaughtUpAndIsSuspendedAgain) {
  const TestSession session = open_session_with_wall_clock_behind();
  SimulatedNode& leader = catch_up_during_renewal();
  write_offer(250ms);
  run_for(100ms);
  ASSERT_EQ(&wait_for_leader(), &leader);
  EXPECT_EQ(execute_after_suspension(session, make_read()).results.at(0).value, std::nullopt);
}

// The slow reply hides from the client's monotonic clock that the anchor is too early.
TEST_F(TimeAnchorScenario, HidesExpiredRecordAfterEarlyAnchorWithSlowReply) {
  for (const Duration wall_clock_offset : {Duration(0s), Duration(1h)}) {
    const TestSession session = open_anchored_session();
    session.client->get_process().set_wall_clock_offset(wall_clock_offset);
    SimulatedNode& leader = catch_up_during_renewal();
    delay_time_answer(session);
    write_offer(250ms);
    run_for(100ms);
    ASSERT_EQ(&wait_for_leader(), &leader);
    EXPECT_EQ(execute_after_suspension(session, make_read()).results.at(0).value, std::nullopt);
    run_for(70s);
  }
}

TEST_F(TimeAnchorScenario, NeedsNoRoundWithWallClockAhead) {
  write_offer(1h);
  const TestSession session = open_anchored_session();
  session.client->get_process().set_wall_clock_offset(1h);
  run_for(10ms);
  const auto request_count = count_heartbeat_requests();
  for (int count = 0; count < 3; ++count) {
    run_for(7s);
    EXPECT_EQ(execute_request(session, make_read()).results.at(0).value, "seller");
  }
  EXPECT_EQ(*request_count, 0);
}

TEST_F(TimeAnchorScenario, CountsRenewedAnchorFromItsRequest) {
  const TestSession session = open_anchored_session();
  wait_for_renewal_request();
  run_for(300ms);
  expect_upper_bound(session);
}

// The loop of the client has cached its time when it is paused, and then sends the request.
TEST_F(TimeAnchorScenario, ReadsClientClockAfterSubmission) {
  const TestSession session = open_anchored_session();
  session.client->get_process().stall_loop();
  run_for(200ms);
  session.client->get_process().set_paused(false);
  expect_upper_bound(session);
}

TEST_F(TimeAnchorScenario, SendsNoBoundFromOldAnchor) {
  write_offer(1h);
  const TestSession session = open_anchored_session();
  filter_requests(FilterAction::Drop, RequestKind::ReadTime);
  run_for(4100ms);
  const auto request_count = count_heartbeat_requests();
  ASSERT_TRUE(execute_request(session, make_read()).is_ok());
  EXPECT_GT(*request_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator

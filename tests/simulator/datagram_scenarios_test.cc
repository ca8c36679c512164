#include "simulator/environment/datagram_network.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class DatagramScenario : public ScenarioTest {
 protected:
  DatagramScenario() { options_.datagrams = DatagramOptions(); }

  DatagramNetwork& get_datagrams() { return get_network().get_datagrams(); }
  // Returns the time from the crash of the leader to the reply to a write.
  Duration measure_failover() {
    start_cluster();
    const TestSession session = open_session();
    wait_for_leader().stop_process(Failure::ProcessCrash);
    const Instant start = cluster_->get_scheduler().get_time();
    EXPECT_TRUE(execute_request(session, make_set(Strong, "owner", "a")).is_ok());
    return cluster_->get_scheduler().get_time() - start;
  }
};

TEST_F(DatagramScenario, CausalReadTakesTwoPackets) {
  start_cluster();
  const TestSession session = open_session();
  run_for(2s);
  int packet_count = 0;
  get_datagrams().set_packet_filter(
      [&](const Host&, const Host&, std::string_view) { return ++packet_count > 0; });
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(execute_request(session, make_get(Causal, "owner")).is_ok());
    run_for(300ms);
  }
  EXPECT_EQ(packet_count, 20);
}

// R6 rests on this: a request that was refused must not reach the node a second time.
TEST_F(DatagramScenario, ReplayedPacketsDeliverNoRequestBeforeOrAfterRestart) {
  start_cluster();
  const TestSession session = open_session();
  ASSERT_TRUE(execute_request(session, make_set(Strong, "owner", "a")).is_ok());
  SimulatedNode& leader = wait_for_leader();
  const auto write_count = count_requests(RequestKind::StrongWrite);
  get_datagrams().replay_packets(session.get_host(), leader.get_host());
  run_for(100ms);
  leader.stop_process(Failure::ProcessCrash);
  leader.start_process();
  get_datagrams().replay_packets(session.get_host(), leader.get_host());
  run_for(100ms);
  EXPECT_EQ(*write_count, 0);
}

TEST_F(DatagramScenario, WriteWhoseReplyAndStreamAreLostTakesEffectOnce) {
  start_cluster();
  const TestSession session = open_session(/*use_witnesses=*/false);
  SimulatedNode& leader = wait_for_leader();
  get_datagrams().set_packet_filter([&](const Host& source, const Host&, std::string_view) {
    return &source != &leader.get_host();
  });
  const PendingReply reply = submit_request(session, make_claim("a"));
  run_for(50ms);
  get_network().abort_connections(leader.get_host(), session.get_host());
  run_for(1ms);
  get_datagrams().set_packet_filter({});
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "a");
}

TEST_F(DatagramScenario, ClientUsesTcpIfNoDatagramPasses) {
  start_cluster();
  int packet_count = 0;
  get_datagrams().set_packet_filter(
      [&](const Host&, const Host&, std::string_view) { return ++packet_count == 0; });
  const TestSession session = open_session();
  EXPECT_TRUE(execute_request(session, make_set(Strong, "owner", "a")).is_ok());
  EXPECT_GT(packet_count, 0);
  get_datagrams().set_packet_filter({});
}

// H4: the leader's pings still reach the client, and must not look like answers for long.
TEST_F(DatagramScenario, LeaderThatClientsCannotReachHandsOver) {
  start_cluster();
  const TestSession session = open_session();
  get_network().block_route(session.get_host(), wait_for_leader().get_host());
  const PendingReply first_reply = submit_request(session, make_get(Strong, "owner"));
  for (Duration duration{}; duration < 1500ms; duration += 10ms) {
    submit_request({session.client, session.client->open_session()}, make_get(Strong, "owner"));
    run_for(10ms);
  }
  EXPECT_TRUE(*first_reply && (*first_reply)->is_ok());
}

TEST_F(DatagramScenario, IcmpErrorStartsFailoverAtOnce) { EXPECT_LT(measure_failover(), 80ms); }

TEST_F(DatagramScenario, LookupStartsFailoverWithoutIcmp) {
  options_.datagrams->has_icmp = false;
  EXPECT_LT(measure_failover(), 80ms);
}

}  // namespace
}  // namespace tandemkv::simulator

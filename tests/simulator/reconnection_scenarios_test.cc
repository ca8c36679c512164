// H10: a node gets leaderships only once its clients have connected.

#include "simulator/environment/datagram_network.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class ReconnectionScenario : public ScenarioTest {
 protected:
  ReconnectionScenario() { options_.settings.leader_return_delay = 1s; }

  // Stops the preferred leader as planned, and starts it again with a backlog of handshakes.
  SimulatedNode& restart_leader(std::size_t handshake_count) {
    start_cluster();
    session_ = open_session();
    SimulatedNode& node = wait_for_leader();
    node.begin_shutdown();
    wait_until("the leader has stopped", [&] { return !node.is_running(); });
    run_causal_writes(500ms);
    node.start_process();
    node.get_host().set_handshake_backlog(handshake_count);
    hello_count_ = count_messages<Hello>([&](const Envelope& envelope, const Hello&) {
      return envelope.source == &session_.get_host() && envelope.destination == &node.get_host();
    });
    return node;
  }

  void run_causal_writes(Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      const Reply reply =
          execute_request(session_, make_set(Consistency::Causal, "position", "1").set_timeout(1s));
      ASSERT_TRUE(reply.is_ok()) << reply.status.message;
      run_for(100ms);
    }
  }

  TestSession session_;
  std::shared_ptr<const int> hello_count_;  // From the client to the restarted node.
};

TEST_F(ReconnectionScenario, LeadershipWaitsForTheBacklogOfHandshakes) {
  SimulatedNode& node = restart_leader(10000);
  const Term term = wait_for_leader().get_raft_state(first_shard).get_term();
  run_causal_writes(8s);
  EXPECT_EQ(node.get_raft_state(first_shard).get_term(), term);
  node.get_host().set_handshake_backlog(0);
  run_causal_writes(3s);
  EXPECT_TRUE(node.is_serving(first_shard));
}

TEST_F(ReconnectionScenario, ClientConnectsBeforeTheLeadershipReturns) {
  SimulatedNode& node = restart_leader(0);
  run_causal_writes(800ms);
  EXPECT_FALSE(node.is_serving(first_shard));
  EXPECT_EQ(*hello_count_, 1);
}

// The stream is idle at the crash, so only a packet of the client can end it.
TEST_F(ReconnectionScenario, ClientReplacesIdleStreamAfterCrash) {
  options_.datagrams = DatagramOptions();
  options_.settings.leader_return_delay = 1h;
  SimulatedNode& node = restart_leader(0);
  run_causal_writes(1s);
  ASSERT_EQ(*hello_count_, 1);
  node.stop_process(Failure::ProcessCrash);
  node.start_process();
  run_causal_writes(9s);
  EXPECT_FALSE(node.is_serving(first_shard));
  EXPECT_EQ(*hello_count_, 2);
}

TEST_F(ReconnectionScenario, ClientDoesNotRepeatAHandshakeThatWaits) {
  SimulatedNode& node = restart_leader(10000);
  run_causal_writes(1s);
  const std::size_t connect_count = session_.get_host().get_connect_count();
  run_causal_writes(5s);
  node.get_host().set_handshake_backlog(0);
  run_causal_writes(200ms);
  EXPECT_EQ(*hello_count_, 1);
  EXPECT_EQ(session_.get_host().get_connect_count(), connect_count);
}

}  // namespace
}  // namespace tandemkv::simulator

// The two connections of a link between nodes, of which one carries both directions.

#include <set>

#include "raft/window_messages.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class LinkConnectionScenario : public ScenarioTest {
 protected:
  SimulatedNode& get_low_node() { return cluster_->get_nodes().front(); }
  SimulatedNode& get_high_node() { return cluster_->get_nodes().back(); }

  // Returns the receiver's id of the connection of the next heartbeats.
  ConnectionId find_connection(const SimulatedNode& sender, const SimulatedNode& receiver) {
    ConnectionId connection = ConnectionId::None;
    const FilterId filter = get_network().add_filter([&](const Envelope& envelope) {
      if (envelope.source == &sender.get_host() && envelope.destination == &receiver.get_host() &&
          envelope.get_type() == Heartbeat::type) {
        connection = envelope.connection;
      }
      return FilterAction::Deliver;
    });
    wait_until("a heartbeat arrives", [&] { return connection != ConnectionId::None; });
    get_network().remove_filter(filter);
    return connection;
  }

  // The two ends of a connection have consecutive ids, and the opener has the lower one.
  bool has_shared_connection() {
    return to_integer(find_connection(get_high_node(), get_low_node())) + 1 ==
           to_integer(find_connection(get_low_node(), get_high_node()));
  }

  Instant get_change_time() {
    return get_low_node().get_node().get_peer(get_high_node().get_id()).change_time;
  }
};

TEST_F(LinkConnectionScenario, LinkStaysUpAfterLostKeepaliveProbe) {
  start_cluster();
  run_for(1s);
  ASSERT_TRUE(has_shared_connection());
  const Instant change_time = get_change_time();

  get_network().lose_keepalive_probes();
  run_for(1s);

  EXPECT_EQ(get_change_time(), change_time);
}

TEST_F(LinkConnectionScenario, ReplacesSharedConnectionThatStallsInOneDirection) {
  start_cluster();
  run_for(1s);
  const ConnectionId connection = find_connection(get_high_node(), get_low_node());

  get_network().add_filter([connection](const Envelope& envelope) {
    return envelope.connection == connection ? FilterAction::Stall : FilterAction::Deliver;
  });
  run_for(2s);
  const Instant change_time = get_change_time();
  run_for(2s);

  EXPECT_EQ(get_change_time(), change_time);
  EXPECT_TRUE(has_shared_connection());
}

// The other connection may be slower, so its notice does not count.
TEST_F(LinkConnectionScenario, SettingsPrecedeVotesOnEachConnection) {
  start_nodes();
  const auto connections = std::make_shared<std::set<ConnectionId>>();
  count_messages<SettingsNotice>([connections](const Envelope& envelope, const auto&) {
    return connections->insert(envelope.connection).second;
  });
  const auto vote_count =
      count_messages<VoteReply>([connections](const Envelope& envelope, const auto&) {
        EXPECT_TRUE(connections->contains(envelope.connection));
        return true;
      });
  for (SimulatedNode* leader : {&get_low_node(), &get_high_node()}) {
    const FilterId filter = restrict_elections(leader);
    wait_until("the node leads", [&] { return cluster_->find_leader(first_shard) == leader; });
    get_network().remove_filter(filter);
    leader->stop_process(Failure::ProcessCrash);
  }

  EXPECT_GE(*vote_count, 4);
}

TEST_F(LinkConnectionScenario, LateFragmentOfCrashedProcessBlocksNoFragmentOfTheNext) {
  start_cluster();
  run_for(1s);
  SimulatedNode& sender = get_high_node();
  const SimulatedNode& receiver = get_low_node();
  const ConnectionId old_connection = find_connection(sender, receiver);
  const auto inject_fragment = [&](ConnectionId connection, const FrameFragment& fragment) {
    ByteBuffer frame;
    append_frame(frame, fragment);
    get_network().inject_frame(connection,
                               std::string(frame.get_view().substr(frame_header_bytes)));
  };
  const FilterId filter = get_network().add_filter([&](const Envelope& envelope) {
    return envelope.connection == old_connection ? FilterAction::Stall : FilterAction::Deliver;
  });
  const auto hello_count = count_messages<Hello>([&](const Envelope& envelope, const Hello& hello) {
    return hello.sender == sender.get_id() && envelope.destination == &receiver.get_host();
  });
  run_for(150ms);  // The close of old_connection then waits behind a heartbeat.
  sender.stop_process(Failure::ProcessCrash);
  sender.start_process();
  wait_until("the next process has connected", [&] { return *hello_count > 0; });
  run_for(1ms);
  inject_fragment(old_connection, {.frame_id = 1'000'000, .bytes = "first part"});
  run_for(1ms);
  get_network().remove_filter(filter);
  run_for(2s);

  // The receiver closes the connection once it has joined a malformed frame.
  const Instant change_time = get_change_time();
  inject_fragment(find_connection(sender, receiver),
                  {.frame_id = 1'000, .is_last = true, .bytes = "\xff"});
  run_for(10ms);

  EXPECT_NE(get_change_time(), change_time);
}

}  // namespace
}  // namespace tandemkv::simulator

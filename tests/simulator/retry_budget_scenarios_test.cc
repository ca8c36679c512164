// M10: the traffic of a client whose own network path delays or loses its packets.

#include <vector>

#include "simulator/environment/datagram_network.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class RetryBudgetScenario : public ScenarioTest {
 protected:
  static constexpr std::uint32_t node_count = 20;
  static constexpr std::uint32_t round_count = 5;

  // Each node leads one shard, and the client is connected to all.
  void connect_client() {
    options_.extra_founder_count = node_count - options_.replica_count;
    options_.shard_count = node_count;
    start_cluster();
    session_ = open_session();
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ(count_successful_reads(1s), node_count);
    }
  }

  // Submits one read to each shard.
  std::vector<PendingReply> submit_reads() {
    std::vector<PendingReply> replies;
    for (std::uint32_t shard = 0; shard < node_count; ++shard) {
      replies.push_back(submit_request({session_.client, session_.client->open_session()},
                                       make_get(Consistency::Causal, "name", ShardId{shard})));
    }
    return replies;
  }

  static std::uint32_t count_successes(const std::vector<PendingReply>& replies) {
    return std::ranges::count_if(
        replies, [](const PendingReply& reply) { return *reply && (*reply)->is_ok(); });
  }

  // Counts the reads of submit_reads that succeed within duration.
  std::uint32_t count_successful_reads(Duration duration) {
    const std::vector<PendingReply> replies = submit_reads();
    run_for(duration);
    return count_successes(replies);
  }

  void expect_recovery_after_partition() {
    connect_client();
    for (SimulatedNode& node : cluster_->get_nodes()) {
      get_network().block_both_routes(session_.get_host(), node.get_host());
    }
    for (int round = 0; round < 30; ++round) {
      EXPECT_EQ(count_successful_reads(1s), 0);
    }
    get_network().restore_routes();
    count_successful_reads(1s);
    count_successful_reads(1s);
    EXPECT_EQ(count_successful_reads(1s), node_count);
  }

  TestSession session_;
};

TEST_F(RetryBudgetScenario, CongestedClientSendsFewRetriesAndKeepsItsConnections) {
  options_.datagrams = DatagramOptions();
  connect_client();
  // A fifth of the nodes answer late, and the packets to the others are lost.
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (to_integer(node.get_id()) % 5 == 0) {
      get_network().delay_route(session_.get_host(), node.get_host(), 1500ms);
    } else {
      get_network().block_route(session_.get_host(), node.get_host());
    }
  }
  const auto report_count =
      count_messages<UnreachableNode>([](const Envelope&, const UnreachableNode&) { return true; });
  count_successful_reads(1s);
  std::uint32_t packet_count = 0;
  std::uint32_t open_count = 0;
  get_network().get_datagrams().set_packet_filter(
      [&](const Host& source, const Host&, std::string_view packet) {
        packet_count += &source == &session_.get_host() ? 1 : 0;
        open_count += static_cast<PacketType>(packet[0]) == PacketType::Open ? 1 : 0;
        return true;
      });
  for (std::uint32_t round = 0; round < round_count; ++round) {
    count_successful_reads(1s);
  }
  get_network().get_datagrams().set_packet_filter({});
  EXPECT_LT(packet_count, round_count * node_count);
  EXPECT_EQ(open_count, 0);
  EXPECT_EQ(*report_count, 0);
}

TEST_F(RetryBudgetScenario, DelayedClientSendsFewLookups) {
  connect_client();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    get_network().delay_route(node.get_host(), session_.get_host(), 500ms);
  }
  count_successful_reads(1s);
  const auto lookup_count =
      count_messages<ShardLookup>([&](const Envelope& envelope, const ShardLookup&) {
        return envelope.source == &session_.get_host();
      });
  for (std::uint32_t round = 0; round < round_count; ++round) {
    EXPECT_EQ(count_successful_reads(1s), node_count);
  }
  EXPECT_LE(*lookup_count, round_count * node_count / 5);
}

TEST_F(RetryBudgetScenario, ClientFindsNewLeadersSoonAfterLossOfTwoZones) {
  options_.datagrams = DatagramOptions();
  options_.zone_count = 5;
  connect_client();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    if (to_integer(node.get_id()) % options_.zone_count < 2) {
      node.stop_process(Failure::PowerLoss);
    }
  }
  EXPECT_EQ(count_successful_reads(700ms), node_count);
}

TEST_F(RetryBudgetScenario, DeferredRetransmissionsFollowTheFirstPromptReply) {
  options_.datagrams = DatagramOptions();
  connect_client();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    get_network().block_both_routes(session_.get_host(), node.get_host());
  }
  const std::vector<PendingReply> replies = submit_reads();
  run_for(550ms);
  get_network().restore_routes();
  run_for(400ms);
  EXPECT_EQ(count_successes(replies), node_count);
}

TEST_F(RetryBudgetScenario, PartitionedClientRecoversOverUdp) {
  options_.datagrams = DatagramOptions();
  expect_recovery_after_partition();
}

TEST_F(RetryBudgetScenario, PartitionedClientRecoversOverTcp) { expect_recovery_after_partition(); }

}  // namespace
}  // namespace tandemkv::simulator

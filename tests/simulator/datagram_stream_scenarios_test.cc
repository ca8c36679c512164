#include <gtest/gtest.h>

#include "tests/simulator/datagram_pair.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t initial_window_packet_count =
    CongestionControl::initial_window_bytes / max_packet_bytes;

class DatagramStreamScenario : public testing::TestWithParam<bool> {
 protected:
  // Returns with a stream on which the node has answered one request. It answers each with reply_.
  void open_stream() {
    node_.on_input = [this](std::string_view /*bytes*/) { node_.unsent_bytes += reply_; };
    pair_.start_opening();
    client_.unsent_bytes = "hello";
    pair_.run_for(5ms);
    ASSERT_EQ(client_.input, reply_);
    client_.input = node_.input = "";
  }
  void send_bytes(DatagramSide& side, std::string_view bytes) {
    side.unsent_bytes += bytes;
    side.finish_iteration();
  }

  DatagramPair pair_{1, GetParam()};
  DatagramSide& client_ = pair_.client;
  DatagramSide& node_ = pair_.node;
  std::string reply_ = "reply";
};

TEST_P(DatagramStreamScenario, TakesTwoPacketsPerExchangeAndLeavesNoTimer) {
  open_stream();
  for (const Duration pause : {2ms, 50ms, 5000ms}) {
    client_.unsent_bytes = "request";
    EXPECT_EQ(pair_.run_for(pause), 2);
    EXPECT_EQ(client_.endpoint.get_deadline(), Instant::max());
    EXPECT_EQ(node_.stream->get_deadline(), Instant::max());
  }
  EXPECT_EQ(client_.input, "replyreplyreply");
}

TEST_P(DatagramStreamScenario, RepeatsLostReplyWithoutDeliveringRequestAgain) {
  open_stream();
  send_bytes(client_, "request");
  pair_.deliver_packets(client_);
  node_.packets.clear();
  pair_.run_for(30ms);
  EXPECT_EQ(client_.input, "reply");
  EXPECT_EQ(node_.input, "request");
}

TEST_P(DatagramStreamScenario, DeliversOnlyNewPartOfRetransmission) {
  reply_ = "";
  open_stream();
  pair_.run_for(20ms);
  send_bytes(client_, "first");
  pair_.deliver_packets(client_);
  send_bytes(client_, "second");
  client_.packets.clear();
  pair_.time += 100ms;
  client_.finish_iteration();
  pair_.deliver_packets(client_);
  EXPECT_EQ(node_.input, "firstsecond");
}

TEST_P(DatagramStreamScenario, RecoversEitherPacketOfReplyWithoutTimer) {
  reply_ = std::string(2000, 'r');
  open_stream();
  for (const int lost_index : {0, 1}) {
    client_.input.clear();
    send_bytes(client_, "request");
    pair_.deliver_packets(client_);
    ASSERT_EQ(node_.packets.size(), 2);
    ASSERT_FALSE(node_.stream->awaits_acknowledgement());
    node_.packets.erase(node_.packets.begin() + lost_index);
    pair_.deliver_packets(node_);
    client_.packets.clear();  // The report of the gap.
    pair_.run_for(5s);
    EXPECT_EQ(client_.input, reply_) << "lost_index=" << lost_index;
  }
}

TEST_P(DatagramStreamScenario, RepeatsLostNotice) {
  open_stream();
  send_bytes(node_, "notice");
  node_.packets.clear();
  pair_.run_for(50ms);
  EXPECT_EQ(client_.input, "notice");
  EXPECT_FALSE(node_.stream->awaits_acknowledgement());
}

TEST_P(DatagramStreamScenario, RequestsDiscardedInputAgainWhenItResumes) {
  open_stream();
  node_.set_input_paused(true);
  client_.unsent_bytes = std::string(5000, 'x');
  // Probes of one packet at 20, 60, 140, 300 and 620 ms, and their answers.
  EXPECT_LE(pair_.run_for(900ms), 5 + 2 * 5);
  EXPECT_EQ(node_.input, "");
  node_.set_input_paused(false);
  pair_.run_for(5ms);
  EXPECT_EQ(node_.input.size(), 5000);
}

TEST_P(DatagramStreamScenario, HalvesWindowOnceForGapAndSendsOnePacketAfterTimeout) {
  reply_ = "";
  open_stream();
  pair_.run_for(1s);
  send_bytes(client_, std::string(1000000, 'x'));
  ASSERT_EQ(client_.packets.size(), initial_window_packet_count);
  client_.packets.pop_front();
  for (std::string& packet : std::exchange(client_.packets, {})) {
    node_.endpoint.handle_packet(client_.address, packet);
    node_.finish_iteration();
  }
  ASSERT_GT(pair_.deliver_packets(node_), 10);
  EXPECT_EQ(std::exchange(client_.packets, {}).size(), initial_window_packet_count / 2);

  std::vector<Duration> gaps;
  for (Instant last_time = pair_.time; !client_.end; client_.packets.clear()) {
    pair_.advance_time(1ms);
    if (!client_.packets.empty() && !client_.end) {
      EXPECT_EQ(client_.packets.size(), 1);
      gaps.push_back(pair_.time - std::exchange(last_time, pair_.time));
    }
    ASSERT_LT(pair_.time - last_time, 2s);
  }
  EXPECT_EQ(client_.end, StreamEnd::Timeout);
  EXPECT_GT(gaps.at(3), 6 * gaps.at(0));
  EXPECT_GE(gaps.back(), 1s);
}

TEST_P(DatagramStreamScenario, SendsNoNewBytesBetweenTimeoutAndAcknowledgement) {
  open_stream();
  send_bytes(node_, "first");
  pair_.advance_time(100ms);
  node_.packets.clear();
  send_bytes(node_, "second");
  EXPECT_TRUE(node_.packets.empty());
  pair_.run_for(1s);
  EXPECT_EQ(client_.input, "firstsecond");
}

TEST_P(DatagramStreamScenario, StopsRetransmittingOnceItHasMeasuredLongRoundTrip) {
  open_stream();
  const auto exchange_slowly = [&] {
    const std::uint64_t count = client_.endpoint.get_counters().retransmitted_packet_count;
    send_bytes(client_, "request");
    for (int step = 0; step < 150; ++step) {
      pair_.advance_time(1ms);
    }
    pair_.run_for(2ms);
    return client_.endpoint.get_counters().retransmitted_packet_count - count;
  };
  EXPECT_GT(exchange_slowly(), 0);
  for (int count = 0; count < 5; ++count) {
    exchange_slowly();
  }
  EXPECT_EQ(exchange_slowly(), 0);
}

TEST_P(DatagramStreamScenario, DeliversNothingFromReplayOfEndedStream) {
  pair_.start_opening();
  client_.unsent_bytes = "request";
  std::deque<std::string> recorded_packets = client_.packets;
  pair_.deliver_packets(client_);
  pair_.deliver_packets(node_);
  recorded_packets.push_back(client_.packets.at(0));
  pair_.deliver_packets(client_);
  ASSERT_EQ(node_.input, "request");
  node_.endpoint.close_stream(*node_.stream);
  node_.is_open = false;

  for (const std::string& packet : recorded_packets) {
    client_.packets = {packet};
    pair_.deliver_packets(client_);
  }
  EXPECT_EQ(node_.input, "request");
  EXPECT_EQ(node_.accept_count, 1);
}

TEST_P(DatagramStreamScenario, SendsUnverifiedAddressNoMoreThanItReceived) {
  pair_.start_opening();
  const std::string open_packet = client_.packets.at(0);
  client_.packets = {open_packet.substr(0, 100)};
  pair_.deliver_packets(client_);
  EXPECT_TRUE(node_.packets.empty());

  client_.packets = {open_packet};
  pair_.deliver_packets(client_);
  for (Duration duration{}; duration < 2 * DatagramEndpoint::keepalive_interval; duration += 1s) {
    pair_.time += 1s;
    node_.finish_iteration();
  }
  ASSERT_EQ(node_.packets.size(), 1);
  EXPECT_EQ(node_.packets[0].size(), open_packet.size());
  EXPECT_EQ(node_.endpoint.get_counters().stream_count, 0);
}

TEST_P(DatagramStreamScenario, ResetsPacketFromAnotherAddress) {
  open_stream();
  send_bytes(client_, "request");
  const DatagramAddress other_address{.port = 3};
  node_.endpoint.handle_packet(other_address, client_.packets.at(0));
  EXPECT_EQ(node_.input, "");
  EXPECT_EQ(node_.last_destination, other_address);
  pair_.deliver_packets(node_);
  EXPECT_EQ(client_.end, StreamEnd::Reset);
}

TEST_P(DatagramStreamScenario, OpensAlthoughClientFirstRunsItsLoopAfterTimeout) {
  client_.stream = client_.endpoint.open_stream(node_.address, NodeId{1}, ConnectionId{1}, 300ms);
  pair_.time += 1s;
  pair_.run_for(2ms);
  EXPECT_TRUE(client_.is_open);
}

TEST_P(DatagramStreamScenario, RefusesOpensBeyondHalfOpenLimit) {
  for (std::size_t count = 0; count <= DatagramEndpoint::max_half_open_count; ++count) {
    EXPECT_EQ(client_.end, std::nullopt);
    pair_.start_opening();
    pair_.deliver_packets(client_);
    pair_.deliver_packets(node_);
  }
  EXPECT_EQ(client_.end, StreamEnd::Reset);
  EXPECT_EQ(node_.endpoint.get_counters().stream_count, DatagramEndpoint::max_half_open_count);
}

TEST(DatagramQueueScenario, DropsOldOpensAndAcceptsThoseThatTheirClientsRepeat) {
  DatagramPair pair(1, /*is_authenticated=*/true);
  for (int count = 0; count < 10; ++count) {
    pair.start_opening();
  }
  pair.deliver_packets(pair.client);
  ASSERT_EQ(pair.node.endpoint.get_request_count(), 9);
  pair.time += 600ms;
  pair.node.finish_iteration();
  EXPECT_EQ(pair.node.endpoint.get_request_count(), 8);
  pair.time += 300ms;
  pair.node.finish_iteration();
  EXPECT_EQ(pair.node.endpoint.get_request_count(), 0);
  EXPECT_EQ(pair.node.endpoint.get_counters().stream_count, 2);
  pair.deliver_packets(pair.node);
  pair.run_for(1s);
  EXPECT_EQ(pair.client.end, std::nullopt);
  EXPECT_EQ(pair.node.endpoint.get_counters().stream_count, 10);
}

// The node takes one Open per iteration, so the last of these waits for 5 s.
TEST(DatagramQueueScenario, ClientsOutwaitABurstThatExceedsTheQueue) {
  DatagramPair pair(1, /*is_authenticated=*/true);
  std::vector<const DatagramStream*> streams;
  for (std::size_t count = 0; count < DatagramEndpoint::max_half_open_count + 100; ++count) {
    pair.start_opening(300ms);
    streams.push_back(pair.client.stream);
  }
  pair.run_for(100ms);
  EXPECT_TRUE(pair.client.endpoint.is_node_busy(*streams.back()));
  for (const Instant end = pair.time + 7s; pair.time < end && !pair.client.end; pair.run_for(1ms)) {
    std::erase_if(streams, [&](const DatagramStream* stream) {
      return stream->get_remote_id() != StreamId::None &&
             pair.client.endpoint.write_bytes(*stream, "hello") > 0;
    });
  }
  EXPECT_EQ(pair.client.end, std::nullopt);
  EXPECT_EQ(pair.node.accept_count, DatagramEndpoint::max_half_open_count + 100);
}

TEST(DatagramQueueScenario, ClientLeavesANodeThatStaysBusy) {
  DatagramPair pair(1, /*is_authenticated=*/true);
  pair.start_opening(300ms);
  const Instant start = pair.time;
  for (; !pair.client.end && pair.time < start + 1min; pair.advance_time(100ms)) {
    std::string packet(sizeof(PacketHeader), 0);
    write_header(packet.data(), PacketHeader{PacketType::Busy, pair.client.stream->get_id()});
    pair.client.endpoint.handle_packet(pair.node.address, packet);
  }
  EXPECT_EQ(pair.client.end, StreamEnd::Timeout);
  EXPECT_EQ(pair.time - start, 8s);
}

TEST_P(DatagramStreamScenario, KeepsStreamOfStalledClientAndEndsThatOfVanishedOne) {
  open_stream();
  const auto run_node_alone = [&](Duration duration) {
    for (const Instant end = pair_.time + duration; pair_.time < end; pair_.time += 1s) {
      node_.finish_iteration();
    }
  };
  send_bytes(node_, "notice");
  run_node_alone(10min);
  EXPECT_LT(node_.packets.size(), 50);
  pair_.run_for(2h, 1s);
  EXPECT_EQ(client_.input, "notice");
  ASSERT_EQ(node_.end, std::nullopt);
  run_node_alone(DatagramEndpoint::idle_timeout + 1min);
  EXPECT_EQ(node_.end, StreamEnd::Timeout);
}

TEST_P(DatagramStreamScenario, EndsAtUnreachablePortUnlessErrorIsOfEarlyOpen) {
  pair_.start_opening();
  const std::string open_packet = client_.packets.at(0);
  pair_.run_for(2ms);
  client_.endpoint.handle_unreachable(open_packet);
  ASSERT_EQ(client_.end, std::nullopt);
  send_bytes(client_, "request");
  client_.endpoint.handle_unreachable(client_.packets.at(0));
  EXPECT_EQ(client_.end, StreamEnd::Unreachable);
}

INSTANTIATE_TEST_SUITE_P(, DatagramStreamScenario, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Authenticated" : "Plain";
});

TEST(DatagramCipherScenario, IgnoresForgedPacketNumberAndEndsRevokedStream) {
  DatagramPair pair(1, /*is_authenticated=*/true);
  pair.start_opening();
  pair.client.unsent_bytes = "first";
  pair.run_for(5ms);
  pair.client.unsent_bytes = "second";
  pair.client.finish_iteration();
  std::string forged_packet = pair.client.packets.at(0);
  forged_packet[sizeof(DataHeader) - 1] = 1;
  pair.client.packets.push_front(forged_packet);
  pair.deliver_packets(pair.client);
  EXPECT_EQ(pair.node.input, "firstsecond");

  pair.authenticator.revoke_keys();
  pair.node.finish_iteration();
  EXPECT_EQ(pair.node.end, StreamEnd::Revoked);
}

TEST(DatagramCipherScenario, RefusesClientWhoseModeDiffers) {
  for (const bool is_node_authenticated : {false, true}) {
    DatagramPair client_pair(1, !is_node_authenticated);
    DatagramPair node_pair(2, is_node_authenticated);
    client_pair.start_opening();
    node_pair.client.packets = client_pair.client.packets;
    node_pair.deliver_packets(node_pair.client);
    client_pair.node.packets = node_pair.node.packets;
    client_pair.deliver_packets(client_pair.node);
    EXPECT_EQ(client_pair.client.end, StreamEnd::Reset);
  }
}

}  // namespace
}  // namespace tandemkv::simulator

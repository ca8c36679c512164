#include <unistd.h>

#include <optional>
#include <random>

#include "common/metric_list.h"
#include "net/datagram_socket.h"
#include "tests/net/transport_fixture.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DatagramTransportTest : public testing::Test {
 protected:
  DatagramTransportTest() {
    client_.enable_datagrams();
    // Like a node after the Hello, it raises the limit at the first frame.
    server_handler_.on_frame = [this](ConnectionId connection, std::string_view payload) {
      server_->set_frame_limit(connection, max_client_frame_bytes);
      send_payload(*server_, connection, payload);
    };
  }

  [[nodiscard]] std::string get_address(const std::string& host = "127.0.0.1") const {
    return host + ":" + std::to_string(port_);
  }
  // The kernel's choice of a TCP port may be taken for UDP.
  void start_server(const std::string& host = "127.0.0.1") {
    do {
      listen_on_tcp(host);
    } while (!server_->accept_datagrams(get_address(host), NodeId{1}, server_handler_).is_ok());
  }
  void listen_on_tcp(const std::string& host = "127.0.0.1") {
    server_.emplace(loop_, Security{.is_network_trusted = true}, &budget_);
    port_ = *server_->start_listening(host + ":0", server_handler_);
  }
  std::unique_ptr<DatagramSocket> start_server_that_ignores_udp() {
    Result<std::unique_ptr<DatagramSocket>> silent_socket = Status{ErrorCode::IoError, ""};
    while (!silent_socket.is_ok()) {
      listen_on_tcp();
      silent_socket = DatagramSocket::open_for_node(*parse_endpoint(get_address()));
    }
    return std::move(*silent_socket);
  }
  ConnectionId open_and_send(std::string_view payload, const std::string& host = "127.0.0.1") {
    const ConnectionId connection =
        client_.open_client_connection(get_address(host), NodeId{1}, client_handler_);
    send_payload(client_, connection, payload);
    return connection;
  }
  bool wait_for_replies(std::size_t count) {
    return run_until(loop_, [&] { return client_handler_.frames.size() >= count; });
  }
  static double get_metric(const TcpTransport& transport, const std::string& name) {
    MetricList list;
    transport.add_metrics(list);
    const std::string& text = list.get_text();
    const std::string prefix = "\ntandemkv_datagram_" + name + " ";
    return std::stod(text.substr(text.find(prefix) + prefix.size()));
  }

  MemoryBudget budget_;
  EventLoop loop_;
  RecordingHandler server_handler_;
  RecordingHandler client_handler_;
  std::optional<TcpTransport> server_;
  TcpTransport client_{loop_};
  std::uint16_t port_ = 0;
};

TEST_F(DatagramTransportTest, RepliesFromTheAddressOfAWildcardSocketThatTheClientUsed) {
  for (const auto& [bound_host, host] :
       {std::pair("0.0.0.0", "127.0.0.2"), std::pair("127.0.0.1", "localhost")}) {
    start_server(bound_host);
    const Endpoint endpoint = *resolve_endpoint(get_address(host));
    const auto socket = DatagramSocket::open_for_client(/*is_ipv4=*/true);
    const std::span<char> packet =
        (*socket)->add_packet(make_datagram_address(endpoint), sizeof(DataHeader));
    write_header(packet.data(), DataHeader{{PacketType::Data, StreamId{1}, StreamId{2}}, 1});
    (*socket)->send_packets();
    std::span<DatagramSocket::Packet> answers;
    ASSERT_TRUE(run_until(loop_, [&] {
      return !answers.empty() || !(answers = (*socket)->receive_packets()).empty();
    }));
    EXPECT_EQ(answers[0].address, make_datagram_address(endpoint));
    EXPECT_EQ(read_header<PacketHeader>(answers[0].bytes.data()).type, PacketType::Reset);
  }
}

TEST_F(DatagramTransportTest, NodeSharesItsPortWithNoOtherSocket) {
  start_server();
  const Endpoint endpoint = *parse_endpoint(get_address());
  const FileDescriptor other(::socket(AF_INET, SOCK_DGRAM, 0));
  const int is_enabled = 1;
  ::setsockopt(other.get_number(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);

  EXPECT_EQ(::bind(other.get_number(), reinterpret_cast<const sockaddr*>(&endpoint.address),
                   endpoint.address_bytes),
            -1);
  EXPECT_EQ(errno, EADDRINUSE);
}

TEST_F(DatagramTransportTest, NodeGetsTheIcmpErrorOfAPacketThatItHasSent) {
  const auto node = DatagramSocket::open_for_node(*parse_endpoint("127.0.0.1:0"));
  const std::uint16_t closed_port = get_local_port(FileDescriptor(
      ::dup((*DatagramSocket::open_for_node(*parse_endpoint("127.0.0.1:0")))->get_descriptor())));
  const Endpoint closed_endpoint = *parse_endpoint(fmt::format("127.0.0.1:{}", closed_port));
  write_header(
      (*node)->add_packet(make_datagram_address(closed_endpoint), sizeof(PacketHeader)).data(),
      PacketHeader{PacketType::Reset});
  (*node)->send_packets();

  std::span<const char> sent_packet;
  EXPECT_TRUE(
      run_until(loop_, [&] { return !sent_packet.empty() || (*node)->take_error(sent_packet); }));
  EXPECT_EQ(sent_packet.size(), sizeof(PacketHeader));
}

// The IPv6 socket of a client also receives IPv4 packets, and it has no socket for their answers.
TEST_F(DatagramTransportTest, ClientIgnoresPacketOfAnotherAddressFamily) {
  const auto node_socket = DatagramSocket::open_for_node(*parse_endpoint("[::1]:0"));
  if (!node_socket.is_ok()) {
    GTEST_SKIP() << "the loopback interface has no IPv6 address";
  }
  port_ = get_local_port(FileDescriptor(::dup((*node_socket)->get_descriptor())));
  open_and_send("first", "[::1]");
  std::span<DatagramSocket::Packet> packets;
  const auto wait_for_packet = [&](PacketType type) {
    return run_until(loop_, [&] {
      if (packets.empty() || read_header<PacketHeader>(packets.back().bytes.data()).type != type) {
        packets = (*node_socket)->receive_packets();
      }
      return !packets.empty() &&
             read_header<PacketHeader>(packets.back().bytes.data()).type == type;
    });
  };
  ASSERT_TRUE(wait_for_packet(PacketType::Open));
  const auto send_unknown_data = [](DatagramSocket& socket, const DatagramAddress& address) {
    write_header(socket.add_packet(address, sizeof(DataHeader)).data(),
                 DataHeader{{PacketType::Data, StreamId{1}, StreamId{2}}, 1});
    socket.send_packets();
  };
  const DatagramAddress client_address = packets[0].address;
  send_unknown_data(
      **DatagramSocket::open_for_client(/*is_ipv4=*/true),
      make_datagram_address(*parse_endpoint(fmt::format("127.0.0.1:{}", client_address.port))));
  send_unknown_data(**node_socket, client_address);
  EXPECT_TRUE(wait_for_packet(PacketType::Reset));
}

TEST_F(DatagramTransportTest, ExchangesFramesWithoutATcpConnection) {
  start_server();
  const ConnectionId connection = open_and_send("first", "localhost");
  const std::string long_payload(300000, 'x');
  send_payload(client_, connection, long_payload);
  ASSERT_TRUE(wait_for_replies(2));
  EXPECT_TRUE(client_handler_.frames[0] == "first" && client_handler_.frames[1] == long_payload);
  EXPECT_EQ(get_metric(client_, "fallbacks_total") + get_metric(client_, "moves_total"), 0);
  EXPECT_EQ(get_metric(*server_, "streams"), 1);
  EXPECT_THAT(server_->describe_remote(server_handler_.opened.at(0)), HasSubstr("127.0.0.1"));
  EXPECT_TRUE(run_until(loop_, [&] { return budget_.get_used_bytes(MemoryPool::Output) == 0; }));
}

TEST_F(DatagramTransportTest, MovesBusyConnectionToTcpWithoutLosingOrRepeatingAFrame) {
  start_server();
  const ConnectionId connection = open_and_send("");
  std::mt19937 random(1);
  std::vector<std::string> expected = {""};
  // Output is in flight in both directions at the move, and follows it.
  for (int later_count = 0; later_count < 100 && expected.size() < 100000;) {
    std::string& payload = expected.emplace_back(random() % (1 << random() % 19), '\0');
    for (std::size_t index = 0; index < payload.size(); index += 97) {
      payload[index] = static_cast<char>(random());
    }
    send_payload(client_, connection, payload);
    ASSERT_TRUE(wait_for_replies(std::max<std::size_t>(expected.size(), 30) - 30));
    later_count += get_metric(client_, "moves_total") > 0 ? 1 : 0;
  }
  ASSERT_TRUE(wait_for_replies(expected.size()));
  EXPECT_TRUE(client_handler_.frames == expected);
  EXPECT_THAT(client_handler_.close_reasons, IsEmpty());
  EXPECT_EQ(get_metric(client_, "streams") + get_metric(*server_, "streams"), 0);
  EXPECT_EQ(get_metric(*server_, "moves_total"), 1);
}

TEST_F(DatagramTransportTest, ClosesConnectionThatAsksToMoveAnUnknownStream) {
  start_server();
  const ConnectionId connection = open_and_send("first");
  ASSERT_TRUE(wait_for_replies(1));
  RecordingHandler other_handler;
  client_.send_message(client_.open_connection(get_address(), other_handler),
                       StreamMove{StreamId{1 << 22}, StreamId{1 << 22}, 0});
  ASSERT_TRUE(run_until(loop_, [&] { return !other_handler.close_reasons.empty(); }));
  EXPECT_THAT(other_handler.frames, IsEmpty());
  send_payload(client_, connection, "second");
  EXPECT_TRUE(wait_for_replies(2));
}

TEST_F(DatagramTransportTest, UsesTcpIfTheUdpPortIsClosed) {
  listen_on_tcp();
  open_and_send("first");
  ASSERT_TRUE(wait_for_replies(1));
  EXPECT_THAT(server_handler_.frames, ElementsAre("first"));
  EXPECT_EQ(get_metric(client_, "fallbacks_total"), 1);
}

TEST_F(DatagramTransportTest, UsesTcpIfOpensGetNoAnswerAndThenSendsNoMore) {
  std::unique_ptr<DatagramSocket> silent_socket = start_server_that_ignores_udp();
  open_and_send("first");
  ASSERT_TRUE(wait_for_replies(1));
  EXPECT_FALSE(silent_socket->receive_packets().empty());
  open_and_send("second");
  ASSERT_TRUE(wait_for_replies(2));
  EXPECT_TRUE(silent_socket->receive_packets().empty());
  EXPECT_THAT(client_handler_.close_reasons, IsEmpty());
}

// As after a partition, the node answers no Open that precedes its first TCP connection.
TEST_F(DatagramTransportTest, TriesAStreamAgainOnceTcpHasReachedTheNode) {
  start_server();
  open_and_send("first");
  ASSERT_TRUE(wait_for_replies(1));
  std::unique_ptr<DatagramSocket> silent_socket = start_server_that_ignores_udp();
  open_and_send("second");
  ASSERT_TRUE(run_until(loop_, [&] { return get_metric(client_, "fallbacks_total") == 1; }));
  silent_socket.reset();
  ASSERT_TRUE(server_->accept_datagrams(get_address(), NodeId{1}, server_handler_).is_ok());
  ASSERT_TRUE(wait_for_replies(2));
  EXPECT_EQ(get_metric(*server_, "streams"), 1);
}

TEST_F(DatagramTransportTest, UsesTcpForOneNodeThatAnswersNoOpen) {
  start_server();
  open_and_send("first");
  ASSERT_TRUE(wait_for_replies(1));
  std::unique_ptr<DatagramSocket> silent_socket = start_server_that_ignores_udp();
  open_and_send("second");
  ASSERT_TRUE(wait_for_replies(2));
  EXPECT_THAT(server_handler_.frames, ElementsAre("first", "second"));
}

TEST_F(DatagramTransportTest, ReportsCloseOfEitherSideAfterItsLastFrames) {
  start_server();
  const ConnectionId connection = open_and_send("first");
  ASSERT_TRUE(wait_for_replies(1));
  send_payload(client_, connection, "last");
  client_.close_connection(connection);
  ASSERT_TRUE(run_until(loop_, [&] { return !server_handler_.close_reasons.empty(); }));
  EXPECT_THAT(server_handler_.frames, ElementsAre("first", "last"));

  open_and_send("second");
  ASSERT_TRUE(wait_for_replies(2));
  server_.reset();
  EXPECT_TRUE(run_until(loop_, [&] { return !client_handler_.close_reasons.empty(); }));
}

TEST_F(DatagramTransportTest, ReadsManyLargeFramesWithinTheMemoryLimit) {
  constexpr std::size_t frame_count = 20;
  constexpr std::size_t limit_bytes = mebibyte;
  budget_.set_limit(MemoryPool::LargeInput, limit_bytes);
  start_server();
  server_handler_.on_open = [this](ConnectionId connection) {
    server_->set_frame_limit(connection, max_client_frame_bytes);
  };
  server_handler_.on_frame = {};
  for (std::size_t count = 0; count < frame_count; ++count) {
    open_and_send(std::string(400 * kibibyte, 'x'));
  }
  std::size_t peak_bytes = 0;
  ASSERT_TRUE(run_until(loop_, [&] {
    peak_bytes = std::max(peak_bytes, budget_.get_used_bytes(MemoryPool::LargeInput));
    return server_handler_.frames.size() == frame_count;
  }));
  EXPECT_GT(peak_bytes, 0);
  EXPECT_LE(peak_bytes, limit_bytes);
}

TEST_F(DatagramTransportTest, ChargesUnacknowledgedOutputAndClosesItsClientIfMemoryIsScarce) {
  budget_.set_limit(MemoryPool::Output, 128 * kibibyte);
  start_server();
  server_handler_.on_frame = [this](ConnectionId connection, std::string_view /*payload*/) {
    send_payload(*server_, connection, std::string(30000, 'x'));
  };
  EventLoop stalled_loop;
  TcpTransport stalled_client(stalled_loop);
  stalled_client.enable_datagrams();
  send_payload(stalled_client,
               stalled_client.open_client_connection(get_address(), NodeId{1}, client_handler_),
               "request");
  ASSERT_TRUE(run_until(loop_, [&] {
    if (server_handler_.frames.empty()) {
      stalled_loop.run_iteration(0us);
    }
    return !server_handler_.frames.empty();
  }));
  EXPECT_GE(budget_.get_used_bytes(MemoryPool::Output), 30000);
  ASSERT_TRUE(run_until(loop_, [&] { return !server_handler_.close_reasons.empty(); }));
  EXPECT_EQ(server_handler_.close_reasons[0].code, ErrorCode::Overloaded);
  EXPECT_EQ(budget_.get_used_bytes(MemoryPool::Output), 0);
}

}  // namespace
}  // namespace tandemkv

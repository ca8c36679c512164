#include <deque>

#include "net/connection_limiter.h"
#include "tests/net/transport_fixture.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;

class InboundMemoryTest : public testing::Test {
 protected:
  InboundMemoryTest() {
    budget_.set_limit(MemoryPool::Input, 256 * kibibyte);
    budget_.set_limit(MemoryPool::LargeInput, 5 * mebibyte);
    budget_.set_limit(MemoryPool::Output, 8 * mebibyte);
    server_handler_.on_open = [this](ConnectionId connection) {
      server_.set_frame_limit(connection, max_client_frame_bytes);
    };
    loop_.add_work_hook([this] {
      peak_input_bytes_ =
          std::max(peak_input_bytes_, budget_.get_used_bytes(MemoryPool::Input) +
                                          budget_.get_used_bytes(MemoryPool::LargeInput));
      return Instant::max();
    });
  }

  ConnectionId send_bytes(std::string_view bytes) {
    const ConnectionId connection = client_.open_connection(address_, client_handler_);
    client_.get_output(connection)->append_bytes(bytes);
    return connection;
  }

  const std::string large_payload_ = std::string(2 * mebibyte, 'x');
  MemoryBudget budget_;
  std::size_t peak_input_bytes_ = 0;
  EventLoop loop_;
  RecordingHandler server_handler_;
  RecordingHandler client_handler_;
  TcpTransport server_{loop_, {}, &budget_};
  TcpTransport client_{loop_};
  const std::string address_ =
      "127.0.0.1:" + std::to_string(*server_.start_listening("127.0.0.1:0", server_handler_));
};

TEST_F(InboundMemoryTest, ReadsManyLargeFramesWithinTheLimit) {
  constexpr std::size_t frame_count = 40;
  for (std::size_t count = 0; count < frame_count; ++count) {
    send_bytes(make_frame(large_payload_));
  }

  ASSERT_TRUE(run_until(loop_, [&] { return server_handler_.frames.size() == frame_count; }));
  EXPECT_EQ(std::ranges::count(server_handler_.frames, large_payload_), frame_count);
  EXPECT_GT(peak_input_bytes_, large_payload_.size());
  EXPECT_LT(peak_input_bytes_, 5 * mebibyte);
  EXPECT_EQ(budget_.get_used_bytes(MemoryPool::LargeInput), 0);
  EXPECT_EQ(budget_.get_used_bytes(MemoryPool::Input), 0);
}

// Here server_ opens the connections, and client_ listens.
TEST_F(InboundMemoryTest, OutboundConnectionsReadLargeFramesWithinTheLimit) {
  constexpr std::size_t frame_count = 40;
  budget_.set_limit(MemoryPool::Output, SIZE_MAX / 16);
  client_handler_.on_open = [this](ConnectionId connection) {
    send_payload(client_, connection, large_payload_);
  };
  server_handler_.on_open = nullptr;
  const std::uint16_t port = *client_.start_listening("127.0.0.1:0", client_handler_);
  server_.require_outbound_reservations();
  for (std::size_t count = 0; count < frame_count; ++count) {
    server_.open_connection("127.0.0.1:" + std::to_string(port), server_handler_);
  }

  ASSERT_TRUE(run_until(loop_, [&] { return server_handler_.frames.size() == frame_count; }));
  EXPECT_GT(peak_input_bytes_, large_payload_.size());
  EXPECT_LT(peak_input_bytes_, 5 * mebibyte);
}

TEST_F(InboundMemoryTest, StalledSendersDelayOnlyFramesOfTheirSizeAndAreClosed) {
  for (int count = 0; count < 100; ++count) {
    send_bytes(make_frame(large_payload_).substr(0, 64 * kibibyte));
  }
  ASSERT_TRUE(run_until(loop_, [&] { return server_handler_.opened.size() == 100; }));
  run_for(loop_, 100ms);
  send_bytes(make_frame(large_payload_));
  send_bytes(make_frame("small") + make_frame(std::string(30 * kibibyte, 's')));

  ASSERT_TRUE(run_until(loop_, [&] { return server_handler_.frames.size() == 3; }));
  EXPECT_EQ(server_handler_.frames.back().size(), large_payload_.size());
  ASSERT_FALSE(server_handler_.close_reasons.empty());
  EXPECT_EQ(server_handler_.close_reasons[0].code, ErrorCode::Overloaded);
  EXPECT_LT(server_handler_.close_reasons.size(), 10);
}

TEST_F(InboundMemoryTest, ClosesWaitingSendersWhoseSocketsExceedTheirLimit) {
  budget_.set_socket_limit(mebibyte / 4);
  TcpStreams streams(loop_, {}, {.budget = &budget_});
  struct PausingHandler : StreamHandler {
    void handle_open(ConnectionId connection) override {
      EXPECT_TRUE(streams->admit_client(connection));
      streams->set_input_paused(connection, true);
    }
    std::size_t handle_input(ConnectionId /*connection*/, std::string_view /*input*/) override {
      return 0;
    }
    void handle_close(ConnectionId /*connection*/, const Status& reason) override {
      messages.push_back(reason.message);
    }

    TcpStreams* streams = nullptr;
    std::vector<std::string> messages;
  } handler;
  handler.streams = &streams;
  const std::string address =
      "127.0.0.1:" + std::to_string(*streams.start_listening("127.0.0.1:0", handler));
  for (int count = 0; count < 20; ++count) {
    client_.get_output(client_.open_connection(address, client_handler_))
        ->append_bytes(large_payload_);
  }

  ASSERT_TRUE(run_until(loop_, [&] { return handler.messages.size() >= 10; }));
  EXPECT_THAT(handler.messages, testing::Each("the memory for sockets is full"));
}

TEST_F(InboundMemoryTest, KeepsAStalledSenderWhileNoOtherWaits) {
  const std::string frame = make_frame(large_payload_);
  const ConnectionId connection = send_bytes(frame.substr(0, mebibyte));
  run_for(loop_, ConnectionLimiter::stall_timeout * 3 / 2);
  client_.get_output(connection)->append_bytes(frame.substr(mebibyte));

  EXPECT_TRUE(run_until(loop_, [&] { return server_handler_.frames.size() == 1; }));
}

TEST_F(InboundMemoryTest, LinksNeedNoReservation) {
  server_handler_.on_open = [this](ConnectionId connection) {
    server_.set_frame_limit(connection, max_node_frame_bytes);
  };
  send_bytes(make_frame(large_payload_));

  EXPECT_TRUE(run_until(loop_, [&] { return server_handler_.frames.size() == 1; }));
  EXPECT_EQ(peak_input_bytes_, 0);
}

TEST_F(InboundMemoryTest, ClosesAClientThatDoesNotReadWhileOutputMemoryIsScarce) {
  server_handler_.on_frame = [this](ConnectionId connection, std::string_view) {
    send_payload(server_, connection, std::string(30 * mebibyte, 'x'));
  };
  EventLoop paused_loop;
  TcpTransport paused_client(paused_loop);
  const ConnectionId connection = paused_client.open_connection(address_, client_handler_);
  send_payload(paused_client, connection, "read");
  ASSERT_TRUE(
      run_until(paused_loop, [&] { return paused_client.get_queued_bytes(connection) == 0; }));

  ASSERT_TRUE(run_until(loop_, [&] { return budget_.is_full(MemoryPool::Output); }));
  ASSERT_TRUE(run_until(loop_, [&] { return !server_handler_.close_reasons.empty(); }));
  EXPECT_EQ(server_handler_.close_reasons[0].code, ErrorCode::Overloaded);
  EXPECT_EQ(budget_.get_used_bytes(MemoryPool::Output), 0);
}

TEST(InputSchedulerTest, MessagesThatOutgrowTheirReservationsDoNotDeadlock) {
  MemoryBudget budget;
  budget.set_limit(MemoryPool::LargeInput, 4 * mebibyte);
  InputScheduler scheduler(budget, std::nullopt);
  InputScheduler::Account first(scheduler, ConnectionId{1});
  InputScheduler::Account second(scheduler, ConnectionId{2});
  for (const std::size_t message_bytes : {2 * mebibyte, 3 * mebibyte}) {
    for (InputScheduler::Account* account : {&first, &second}) {
      account->set_message_bytes(message_bytes);
      EXPECT_EQ(account->request_turn(), message_bytes == 2 * mebibyte);
    }
  }
  std::vector<ConnectionId> resumed_ids;
  const auto resume_connection = [&](ConnectionId id) { resumed_ids.push_back(id); };

  scheduler.grant_turns(resume_connection);
  EXPECT_THAT(resumed_ids, ElementsAre(ConnectionId{1}));
  first.set_message_bytes(30 * mebibyte);
  EXPECT_TRUE(first.request_turn());
  first.finish_message();
  scheduler.grant_turns(resume_connection);
  EXPECT_THAT(resumed_ids, Contains(ConnectionId{2}));
}

TEST(InputSchedulerTest, WaitsWhileTheConsumerIsFull) {
  MemoryBudget budget;
  budget.set_limit(MemoryPool::WaitingRequests, 0);
  InputScheduler scheduler(budget, MemoryPool::WaitingRequests);
  InputScheduler::Account account(scheduler, ConnectionId{1});
  account.set_message_bytes(mebibyte);

  EXPECT_FALSE(scheduler.permits_read_ahead());
  EXPECT_FALSE(account.request_turn());
  budget.set_limit(MemoryPool::WaitingRequests, 1);
  scheduler.grant_turns([](ConnectionId) {});
  EXPECT_EQ(account.get_reserved_bytes(), mebibyte);
}

TEST(ConnectionLimiterTest, BoundsConnectionsByMemoryAndKeepsRoomForPeers) {
  MemoryBudget budget;
  budget.set_limit(MemoryPool::Connections, 400 * kibibyte);
  ConnectionLimiter limiter({.budget = &budget}, kibibyte, /*descriptor_limit=*/1024);
  std::vector<TcpConnection> connections(402);
  const auto add_connection = [&](int descriptor) {
    connections[descriptor].id = static_cast<ConnectionId>(descriptor);
    limiter.add_connection(connections[descriptor], descriptor);
    return limiter.find_displaced_connection();
  };
  std::size_t client_count = 0;
  for (int descriptor = 1; descriptor <= 400; ++descriptor) {
    EXPECT_EQ(add_connection(descriptor), ConnectionId::None);
    client_count += limiter.admit_client(connections[descriptor]) ? 1 : 0;
  }
  EXPECT_EQ(client_count, 300);
  EXPECT_EQ(add_connection(401), ConnectionId{301});
}

TEST(ConnectionLimiterTest, CountsOnlySocketsAgainstTheDescriptorLimit) {
  ConnectionLimiter limiter({}, kibibyte, /*descriptor_limit=*/1024);
  std::deque<TcpConnection> connections;
  const auto count_admitted = [&](bool has_sockets) {
    int admitted_count = 0;
    for (int descriptor = 0; descriptor < 2000; ++descriptor) {
      TcpConnection& connection = connections.emplace_back();
      connection.id = static_cast<ConnectionId>(connections.size());
      limiter.add_connection(connection, has_sockets ? std::optional(descriptor) : std::nullopt);
      EXPECT_EQ(limiter.find_displaced_connection(), ConnectionId::None);
      if (!limiter.admit_client(connection)) {
        break;
      }
      ++admitted_count;
    }
    return admitted_count;
  };
  EXPECT_EQ(count_admitted(/*has_sockets=*/false), 2000);
  EXPECT_EQ(count_admitted(/*has_sockets=*/true), 1024 * 3 / 4 * 3 / 4);
  EXPECT_EQ(count_admitted(/*has_sockets=*/false), 2000);
}

}  // namespace
}  // namespace tandemkv

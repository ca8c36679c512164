#include "common/files.h"
#include "common/metric_list.h"
#include "net/certificate_authority.h"
#include "tests/net/transport_fixture.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

// Forwards one TCP connection. It replaces the client's third encrypted record by a copy of the
// second, and delivers both together. In a handshake with a ticket, the first is Finished.
class RecordDeletingProxy final : public StreamHandler {
 public:
  RecordDeletingProxy(EventLoop& loop, std::string server_address)
      : streams(loop), server_address_(std::move(server_address)) {}

  void handle_open(ConnectionId connection) override {
    if (client_ == ConnectionId::None) {
      client_ = connection;
      server_ = streams.open_connection(server_address_, *this);
    }
  }
  std::size_t handle_input(ConnectionId connection, std::string_view input) override {
    ByteBuffer* const output = streams.get_output(connection == client_ ? server_ : client_);
    if (output == nullptr) {
      return input.size();
    }
    if (connection == server_) {
      output->append_bytes(input);
      return input.size();
    }
    std::string_view rest = input;
    while (rest.size() >= SSL3_RT_HEADER_LENGTH) {
      const std::size_t record_bytes =
          SSL3_RT_HEADER_LENGTH +
          (static_cast<std::uint8_t>(rest[3]) << 8 | static_cast<std::uint8_t>(rest[4]));
      if (rest.size() < record_bytes) {
        break;
      }
      encrypted_count += rest[0] == SSL3_RT_APPLICATION_DATA ? 1 : 0;
      for (int count = encrypted_count == 2   ? 2
                       : encrypted_count == 3 ? 0
                                              : 1;
           count > 0; --count) {
        output->append_bytes(rest.substr(0, record_bytes));
      }
      rest.remove_prefix(record_bytes);
    }
    return input.size() - rest.size();
  }
  void handle_close(ConnectionId /*connection*/, const Status& /*reason*/) override {}

  TcpStreams streams;
  std::size_t encrypted_count = 0;

 private:
  const std::string server_address_;
  ConnectionId client_ = ConnectionId::None;
  ConnectionId server_ = ConnectionId::None;
};

class SecureDatagramTest : public testing::Test {
 protected:
  SecureDatagramTest() {
    EXPECT_TRUE(create_credentials(root_).is_ok());
    server_handler_.on_frame = [this](ConnectionId connection, std::string_view payload) {
      server_->set_frame_limit(connection, max_client_frame_bytes);
      send_payload(*server_, connection, payload);
    };
    // The kernel's choice of a TCP port may be taken for UDP.
    do {
      server_.emplace(loop_, load_role(Role::Peer));
      address_ =
          fmt::format("127.0.0.1:{}", *server_->start_listening("127.0.0.1:0", server_handler_));
    } while (!server_->accept_datagrams(address_, NodeId{1}, server_handler_).is_ok());
  }

  Security load_role(Role role) {
    return *load_security({.credentials_directory = root_}, role, {}, [](std::string_view) {});
  }
  // Opens count connections at once, and waits until each has a reply or has failed.
  std::vector<ConnectionId> connect_client(const Security& security, std::size_t count) {
    client_handler_ = {};
    client_.emplace(loop_, security).enable_datagrams();
    std::vector<ConnectionId> connections(count);
    for (ConnectionId& connection : connections) {
      connection = client_->open_client_connection(address_, NodeId{1}, client_handler_);
      send_payload(*client_, connection, "request");
    }
    EXPECT_TRUE(run_until(loop_, [&] {
      return client_handler_.frames.size() + client_handler_.close_reasons.size() == count;
    }));
    return connections;
  }
  static std::size_t get_metric(const TcpTransport& transport, const std::string& name) {
    MetricList list;
    transport.add_metrics(list);
    const std::string prefix = "\ntandemkv_datagram_" + name + " ";
    return std::stoul(list.get_text().substr(list.get_text().find(prefix) + prefix.size()));
  }

  TemporaryDirectory directory_;
  const fs::path root_ = directory_.get_path() / "credentials";
  EventLoop loop_;
  RecordingHandler server_handler_;
  RecordingHandler client_handler_;
  std::optional<TcpTransport> server_;
  std::optional<TcpTransport> client_;
  std::string address_;
};

TEST_F(SecureDatagramTest, OnlyTheFirstConnectionOfAClientUsesTcpAndAllHaveItsRights) {
  for (const Role role : {Role::Client, Role::Reader}) {
    server_handler_.opened.clear();
    connect_client(load_role(role), 10);
    EXPECT_EQ(client_handler_.frames.size(), 10);
    EXPECT_EQ(get_metric(*client_, "streams"), 9);
    for (const ConnectionId connection : server_handler_.opened) {
      EXPECT_EQ(server_->get_rights(connection),
                (Rights{role == Role::Client, false, false, role == Role::Reader}));
      EXPECT_THAT(server_->describe_remote(connection), testing::HasSubstr(get_role_name(role)));
    }
  }
}

TEST_F(SecureDatagramTest, ConnectionsStopWaitingWhenTheFirstReplyComesWithoutTicket) {
  const Security security = load_role(Role::Client);
  // Without X25519 the node issues no ticket.
  SSL_CTX_set1_groups_list(security.credentials->get_context()->get_handle(), "P-384");
  client_.emplace(loop_, security).enable_datagrams();
  for (int count = 0; count < 3; ++count) {
    send_payload(*client_, client_->open_client_connection(address_, NodeId{1}, client_handler_),
                 "request");
  }
  ASSERT_TRUE(run_until(loop_, [&] { return !client_handler_.frames.empty(); }));
  EXPECT_EQ(get_metric(*client_, "fallbacks_total"), 3);
}

TEST_F(SecureDatagramTest, OperatorUsesTcp) {
  connect_client(load_role(Role::Operator), 3);
  EXPECT_EQ(client_handler_.frames.size(), 3);
  EXPECT_EQ(get_metric(*server_, "streams"), 0);
}

TEST_F(SecureDatagramTest, ClientWithoutCredentialsGetsNoStream) {
  connect_client({}, 2);
  EXPECT_THAT(server_handler_.opened, testing::IsEmpty());
  EXPECT_THAT(client_handler_.frames, testing::IsEmpty());
}

TEST_F(SecureDatagramTest, BusyStreamMovesToTlsAndLosesNoFrame) {
  const ConnectionId connection = connect_client(load_role(Role::Client), 2)[1];
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
  const auto make_payload = [](std::size_t index) {
    return std::to_string(index) + std::string(30000, 'x');
  };
  client_handler_.on_frame = [&](ConnectionId, std::string_view payload) {
    EXPECT_TRUE(payload == make_payload(received_count++));
    client_handler_.frames.clear();
    server_handler_.frames.clear();
  };
  std::size_t remaining_count = 20;  // After the move.
  ASSERT_TRUE(run_until(loop_, [&] {
    if (sent_count < received_count + 8 && remaining_count > 0) {
      send_payload(*client_, connection, make_payload(sent_count++));
      remaining_count -= get_metric(*client_, "moves_total");
    }
    return remaining_count == 0 && received_count == sent_count;
  }));
  EXPECT_EQ(get_metric(*server_, "streams"), 0);
  EXPECT_THAT(client_handler_.close_reasons, testing::IsEmpty());
}

TEST_F(SecureDatagramTest, ForgedRecordAfterTheMoveOfAStreamDeletesNoBytes) {
  const Security security = load_role(Role::Client);
  connect_client(security, 1);  // For its ticket.
  std::optional<RecordDeletingProxy> proxy;
  do {
    server_.emplace(loop_, load_role(Role::Peer));
    proxy.emplace(loop_, fmt::format("127.0.0.1:{}",
                                     *server_->start_listening("127.0.0.1:0", server_handler_)));
    address_ = fmt::format("127.0.0.1:{}", *proxy->streams.start_listening("127.0.0.1:0", *proxy));
  } while (!server_->accept_datagrams(address_, NodeId{1}, server_handler_).is_ok());
  const ConnectionId connection = connect_client(security, 1)[0];

  // Each frame is sent alone, so after the move it is one record.
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
  const auto make_payload = [](std::size_t index) {
    return std::to_string(index) + std::string(15000, 'x');
  };
  server_handler_.on_frame = [&](ConnectionId, std::string_view payload) {
    EXPECT_TRUE(payload == make_payload(received_count++)) << payload.substr(0, 8);
  };
  ASSERT_TRUE(run_until(loop_, [&] {
    if (client_->is_output_delivered(connection)) {
      send_payload(*client_, connection, make_payload(sent_count++));
    }
    // The first close is that of the connection which has carried the StreamMove.
    return server_handler_.close_reasons.size() == 2 || HasFailure();
  }));
  EXPECT_GE(proxy->encrypted_count, 2);
  EXPECT_EQ(get_metric(*server_, "moves_total"), 1);
}

TEST_F(SecureDatagramTest, NodeClosesTheStreamsOfARemovedAuthority) {
  const fs::path new_root = directory_.get_path() / "new";
  ASSERT_TRUE(create_credentials(new_root).is_ok());
  connect_client(load_role(Role::Client), 3);
  EXPECT_EQ(get_metric(*server_, "streams"), 2);
  fs::copy(new_root / "peer", root_ / "peer",
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_TRUE(run_until(loop_, [&] { return client_handler_.close_reasons.size() == 3; }));
  EXPECT_EQ(get_metric(*server_, "streams"), 0);
}

}  // namespace
}  // namespace tandemkv

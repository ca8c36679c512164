#include <sys/socket.h>

#include <array>

#include "common/files.h"
#include "net/certificate_authority.h"
#include "net/tcp_connection.h"
#include "tests/net/transport_fixture.h"
#include "tests/support/process.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

class TlsTest : public testing::Test {
 protected:
  TlsTest() {
    EXPECT_EQ(create_credentials(own, {.gateway_hosts = {"gateway.example", "192.0.2.7"}}).message,
              "");
    EXPECT_EQ(create_credentials(foreign).message, "");
  }

  static Security load_role(const fs::path& credentials, Role role) {
    return *load_security({.credentials_directory = credentials}, role);
  }

  // Returns the code of the client's close reason.
  static ErrorCode expect_refusal(const Security& server, const Security& client) {
    TransportPair pair(server, client);
    send_payload(pair.client, pair.open_connection(), "secret request");
    EXPECT_TRUE(run_until(pair.loop, [&] { return !pair.client_handler.close_reasons.empty(); }));
    run_for(pair.loop, std::chrono::milliseconds(20));
    EXPECT_THAT(pair.server_handler.frames, IsEmpty());
    EXPECT_THAT(pair.client_handler.frames, IsEmpty());
    return pair.client_handler.close_reasons.at(0).code;
  }

  TemporaryDirectory directory;
  fs::path own = directory.get_path() / "own";
  fs::path foreign = directory.get_path() / "foreign";
};

TEST_F(TlsTest, GrantsTheRightsOfTheCertificateRole) {
  for (const Role role : {Role::Client, Role::Gateway, Role::Operator, Role::Peer, Role::Reader}) {
    SCOPED_TRACE(get_role_name(role));
    TransportPair pair(load_role(own, Role::Peer), load_role(own, role));
    pair.open_connection();
    ASSERT_TRUE(run_until(pair.loop, [&] { return !pair.server_handler.opened.empty(); }));
    const Rights rights = pair.server.get_rights(pair.server_handler.opened[0]);
    EXPECT_EQ(rights.is_client, role != Role::Reader);
    EXPECT_EQ(rights.is_reader, role != Role::Client && role != Role::Gateway);
    EXPECT_EQ(rights.is_operator, role == Role::Operator || role == Role::Peer);
    EXPECT_EQ(rights.is_peer, role == Role::Peer);
    EXPECT_FALSE(pair.server.get_rights(ConnectionId::None).is_client);
  }
}

TEST_F(TlsTest, ReplacesTheKeyAtItsRecordLimitAlsoDuringACertificateRequest) {
  constexpr std::size_t max_records_per_key = 3;
  constexpr std::size_t record_overhead_bytes = 22;
  const auto context =
      *TlsContext::load_files(CredentialFiles::read_directory(own / get_role_name(Role::Peer)));
  std::array sessions = {TlsSession(*context, /*is_inbound=*/false, max_records_per_key),
                         TlsSession(*context, /*is_inbound=*/true, max_records_per_key)};
  std::array<ByteBuffer, 2> outputs;
  // Returns the plaintext that the other side gets.
  const auto deliver_output = [&](std::size_t sender) {
    ByteBuffer plaintext;
    EXPECT_EQ(sessions[1 - sender]
                  .decrypt_input(outputs[sender].get_view(), plaintext, outputs[1 - sender])
                  .message,
              "");
    outputs[sender].clear_contents();
    return std::string(plaintext.get_view());
  };
  for (const std::size_t sender : {1, 0, 1, 0}) {
    deliver_output(sender);
  }
  for (std::size_t index = 0; index < 40 * max_records_per_key; ++index) {
    if (index % 4 == 2) {
      ASSERT_TRUE(sessions[1].request_certificate(outputs[1]));
    }
    for (const std::size_t sender : {1, 0}) {
      const std::string text = std::to_string(index);
      const std::size_t old_bytes = outputs[sender].get_size();
      ASSERT_EQ(sessions[sender].encrypt_output(text, outputs[sender]).message, "");
      const bool has_key_update =
          outputs[sender].get_size() > old_bytes + text.size() + record_overhead_bytes;
      EXPECT_EQ(has_key_update, index > 0 && index % max_records_per_key == 0) << "index=" << index;
      ASSERT_EQ(deliver_output(sender), text);
    }
  }
}

TEST_F(TlsTest, CompletesAtMostOneInboundHandshakePerIteration) {
  TransportPair pair(load_role(own, Role::Peer), load_role(own, Role::Client));
  constexpr std::size_t connection_count = 50;
  for (std::size_t count = 0; count < connection_count; ++count) {
    send_payload(pair.client, pair.open_connection(), "request");
  }
  std::size_t previous_count = 0;
  EXPECT_TRUE(run_until(pair.loop, [&] {
    EXPECT_LE(pair.server_handler.opened.size(), previous_count + 1);
    previous_count = pair.server_handler.opened.size();
    return pair.server_handler.frames.size() == connection_count;
  }));
}

TEST_F(TlsTest, EncryptsLittleMoreThanItSends) {
  const Security security = load_role(own, Role::Peer);
  const std::shared_ptr<const TlsContext> context = security.credentials->get_context();
  TcpConnection connection;
  connection.phase = TcpConnection::Phase::Open;
  connection.tls = std::make_unique<TlsSession>(*context, /*is_inbound=*/true);
  TlsSession client(*context, /*is_inbound=*/false);
  ByteBuffer plaintext;
  ByteBuffer to_client;
  for (int round = 0; round < 2; ++round) {
    ByteBuffer to_server;
    ASSERT_TRUE(client.decrypt_input(to_client.get_view(), plaintext, to_server).is_ok());
    to_client.clear_contents();
    ASSERT_TRUE(connection.tls->decrypt_input(to_server.get_view(), plaintext, to_client).is_ok());
  }
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  connection.socket = FileDescriptor(descriptors[0]);
  const FileDescriptor receiver(descriptors[1]);
  connection.output.append_bytes(std::string(8 * mebibyte, 'x'));
  BufferPool pool;

  connection.send_output(pool, 1000);
  EXPECT_EQ(connection.total_sent_bytes, 1000);
  EXPECT_LT(connection.wire_output.get_size(), 256 * kibibyte);
  EXPECT_GE(connection.get_queued_bytes(), 8 * mebibyte - 1000);
}

TEST_F(TlsTest, RefusesAClientWithoutTls) { expect_refusal(load_role(own, Role::Peer), {}); }

TEST_F(TlsTest, RefusesACertificateOfAnotherAuthority) {
  // The client trusts the server, so that the refusal is the server's.
  fs::copy_file(own / "ca.crt", foreign / "peer/ca.crt", fs::copy_options::overwrite_existing);
  EXPECT_EQ(expect_refusal(load_role(own, Role::Peer), load_role(foreign, Role::Peer)),
            ErrorCode::Unauthorized);
}

TEST_F(TlsTest, ClientRefusesAServerWithoutAPeerCertificateOfItsAuthority) {
  for (const Security& server : {load_role(own, Role::Client), load_role(own, Role::Gateway),
                                 load_role(own, Role::Operator), load_role(foreign, Role::Peer)}) {
    EXPECT_EQ(expect_refusal(server, load_role(own, Role::Client)), ErrorCode::Unauthorized);
  }
}

TEST_F(TlsTest, NamesTheFileThatIsMissingMismatchedOrExpired) {
  const auto get_error = [](const fs::path& role_directory) {
    return load_security({}, Role::Client, role_directory).get_status().message;
  };
  EXPECT_THAT(get_error(own / "absent"), HasSubstr("absent/ca.crt: No such file"));
  fs::copy_file(own / "client/tls.key", own / "peer/tls.key", fs::copy_options::overwrite_existing);
  EXPECT_THAT(get_error(own / "peer"), HasSubstr("peer/tls.key"));
  ASSERT_EQ(issue_credential(own, Role::Client, own / "old", {.validity_days = -1}).message, "");
  EXPECT_THAT(get_error(own / "old"), HasSubstr("tls.crt has expired"));
}

TEST_F(TlsTest, KeepsKeysPrivateAndNeverOverwritesThem) {
  const std::string key = *read_file(own / "ca.key", mebibyte);
  EXPECT_THAT(create_credentials(own).message, HasSubstr("not empty"));
  EXPECT_EQ(*read_file(own / "ca.key", mebibyte), key);
  for (const char* name : {"ca.key", "client/tls.key", "peer/tls.key"}) {
    EXPECT_EQ(fs::status(own / name).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(TlsTest, GatewayCertificatePassesStrictHostVerification) {
  const auto verify_host = [&](const std::string& option, const std::string& host) {
    return run_program({"openssl", "verify", "-x509_strict", "-purpose", "sslserver", "-CAfile",
                        own / "ca.crt", option, host, own / "gateway/tls.crt"})
        .exit_status;
  };
  EXPECT_EQ(verify_host("-verify_hostname", "gateway.example"), 0);
  EXPECT_EQ(verify_host("-verify_ip", "192.0.2.7"), 0);
  EXPECT_EQ(verify_host("-verify_ip", "127.0.0.1"), 0);
  EXPECT_NE(verify_host("-verify_hostname", "other.example"), 0);
}

TEST(ListenerTest, RefusesAnAddressBeyondLoopbackWithoutTlsOrTrust) {
  // The port is taken on loopback, so a listener that passes the check cannot bind.
  const TransportPair port_owner;
  const std::string address = fmt::format("0.0.0.0:{}", port_owner.port);
  EventLoop loop;
  RecordingHandler handler;
  EXPECT_THAT(TcpTransport(loop).start_listening(address, handler).get_status().message,
              HasSubstr("trusted_network"));
  EXPECT_THAT(TcpTransport(loop, {.is_network_trusted = true})
                  .start_listening(address, handler)
                  .get_status()
                  .message,
              HasSubstr("cannot bind"));
}

}  // namespace
}  // namespace tandemkv

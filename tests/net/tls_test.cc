#include <sys/socket.h>

#include <array>
#include <atomic>
#include <deque>
#include <thread>

#include "common/files.h"
#include "common/memory_plan.h"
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
    peer_context = load_role(own, Role::Peer).credentials->get_context();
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

  // The client has index 0.
  struct SessionPair {
    std::array<std::unique_ptr<TlsSession>, 2> sessions;
    std::array<ByteBuffer, 2> outputs;
  };

  SessionPair establish_sessions(AesGcm* session_cipher, std::size_t max_records_per_key = 1000) {
    SessionPair pair;
    for (const std::size_t side : {0, 1}) {
      pair.sessions[side] = std::make_unique<TlsSession>(peer_context, side == 1, session_cipher,
                                                         max_records_per_key);
    }
    for (const std::size_t side : {0, 1, 0, 1}) {
      std::string_view input = pair.outputs[1 - side].get_view();
      EXPECT_EQ(pair.sessions[side]->continue_handshake(input, pair.outputs[side]).message, "");
      EXPECT_EQ(input, "");
      pair.outputs[1 - side].clear_contents();
    }
    return pair;
  }

  TemporaryDirectory directory;
  fs::path own = directory.get_path() / "own";
  fs::path foreign = directory.get_path() / "foreign";
  std::shared_ptr<const TlsContext> peer_context;
  AesGcm cipher{TlsRecords::key_bytes};
};

// The parameter says whether the sessions are compact.
class TlsSessionTest : public TlsTest, public testing::WithParamInterface<bool> {
 protected:
  AesGcm* get_cipher() { return GetParam() ? &cipher : nullptr; }
};

INSTANTIATE_TEST_SUITE_P(Records, TlsSessionTest, testing::Bool());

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

TEST_P(TlsSessionTest, ReplacesTheKeyAtItsRecordLimitAlsoDuringACertificateRequest) {
  constexpr std::size_t max_records_per_key = 3;
  constexpr std::size_t record_overhead_bytes = 22;
  SessionPair pair = establish_sessions(get_cipher(), max_records_per_key);
  auto& sessions = pair.sessions;
  auto& outputs = pair.outputs;
  // Returns the plaintext that the other side gets.
  const auto deliver_output = [&](std::size_t sender) {
    ByteBuffer plaintext;
    EXPECT_EQ(sessions[1 - sender]
                  ->decrypt_input(outputs[sender].get_view(), plaintext, outputs[1 - sender])
                  .message,
              "");
    outputs[sender].clear_contents();
    return std::string(plaintext.get_view());
  };
  std::array<std::size_t, 2> record_counts{};  // Of data, with the current key.
  std::size_t key_update_count = 0;
  for (std::size_t index = 0; index < 40 * max_records_per_key; ++index) {
    if (index % 4 == 2) {
      ASSERT_TRUE(sessions[1]->request_certificate(outputs[1]));
    }
    for (const std::size_t sender : {1, 0}) {
      const std::string text = std::to_string(index);
      const std::size_t old_bytes = outputs[sender].get_size();
      ASSERT_EQ(sessions[sender]->encrypt_output(text, outputs[sender]).message, "");
      const bool has_key_update =
          outputs[sender].get_size() > old_bytes + text.size() + record_overhead_bytes;
      key_update_count += has_key_update ? 1 : 0;
      record_counts[sender] = has_key_update ? 1 : record_counts[sender] + 1;
      EXPECT_LE(record_counts[sender], max_records_per_key) << "index=" << index;
      ASSERT_EQ(deliver_output(sender), text);
    }
  }
  // A compact session also counts the 30 requests and their answers.
  EXPECT_LE(key_update_count, GetParam() ? 2 * 50 : 2 * 39);
}

TEST_P(TlsSessionTest, DeliversInputInPartsOfAnySizeAndRejectsEveryChangedByte) {
  std::string text(40000, '\0');
  std::ranges::generate(text, [index = 0]() mutable { return static_cast<char>(index++ % 251); });
  for (const std::size_t part_bytes : {1, 3, 5, 7, 4096, 16406, 16407, 50000}) {
    auto [sessions, outputs] = establish_sessions(get_cipher());
    ASSERT_TRUE(sessions[0]->encrypt_output(text, outputs[0]).is_ok());
    ByteBuffer plaintext;
    for (std::size_t offset = 0; offset < outputs[0].get_size(); offset += part_bytes) {
      ASSERT_EQ(sessions[1]
                    ->decrypt_input(outputs[0].get_view().substr(offset, part_bytes), plaintext,
                                    outputs[1])
                    .message,
                "");
    }
    EXPECT_TRUE(plaintext.get_view() == text) << "part_bytes=" << part_bytes;
    EXPECT_EQ(sessions[1]->get_partial_record_bytes(), 0);
  }
  for (std::size_t offset = 0; offset < 25; ++offset) {
    auto [sessions, outputs] = establish_sessions(get_cipher());
    ASSERT_TRUE(sessions[0]->encrypt_output("abc", outputs[0]).is_ok());
    ASSERT_TRUE(sessions[0]->encrypt_output(text, outputs[0]).is_ok());
    outputs[0].get_data()[offset] ^= 1;
    ByteBuffer plaintext;
    EXPECT_FALSE(sessions[1]->decrypt_input(outputs[0].get_view(), plaintext, outputs[1]).is_ok());
    EXPECT_EQ(plaintext.get_view(), "") << "offset=" << offset;
  }
}

TEST_P(TlsSessionTest, RejectsARepeatedRecord) {
  auto [sessions, outputs] = establish_sessions(get_cipher());
  ASSERT_TRUE(sessions[0]->encrypt_output("once", outputs[0]).is_ok());
  ByteBuffer plaintext;
  EXPECT_TRUE(sessions[1]->decrypt_input(outputs[0].get_view(), plaintext, outputs[1]).is_ok());
  EXPECT_FALSE(sessions[1]->decrypt_input(outputs[0].get_view(), plaintext, outputs[1]).is_ok());
  EXPECT_EQ(plaintext.get_view(), "once");
}

TEST_P(TlsSessionTest, RejectsTheRecordsAfterAChangedOne) {
  auto [sessions, outputs] = establish_sessions(get_cipher());
  ASSERT_TRUE(sessions[0]->encrypt_output("first", outputs[0]).is_ok());
  outputs[0].get_data()[outputs[0].get_size() - 1] ^= 1;
  ByteBuffer plaintext;
  EXPECT_FALSE(sessions[1]->decrypt_input(outputs[0].get_view(), plaintext, outputs[1]).is_ok());
  outputs[0].clear_contents();
  ASSERT_TRUE(sessions[0]->encrypt_output("second", outputs[0]).is_ok());
  EXPECT_FALSE(sessions[1]->decrypt_input(outputs[0].get_view(), plaintext, outputs[1]).is_ok());
  EXPECT_EQ(plaintext.get_view(), "");
}

TEST_P(TlsSessionTest, RefusesALaterCertificateOfAnotherRoleOrAuthority) {
  for (const auto& [root, role] : {std::pair{own, Role::Client}, std::pair{foreign, Role::Peer}}) {
    auto [sessions, outputs] = establish_sessions(get_cipher());
    sessions[0]->replace_context(load_role(root, role).credentials->get_context());
    ASSERT_TRUE(sessions[1]->request_certificate(outputs[1]));
    ByteBuffer plaintext;
    ASSERT_TRUE(sessions[0]->decrypt_input(outputs[1].get_view(), plaintext, outputs[0]).is_ok());
    EXPECT_EQ(sessions[1]->decrypt_input(outputs[0].get_view(), plaintext, outputs[1]).code,
              ErrorCode::Unauthorized);
  }
}

TEST_F(TlsTest, RecordsAndKeyUpdatesEqualThoseOfOpenssl) {
  static Secret client_secret;
  SSL_CTX_set_keylog_callback(peer_context->get_handle(), [](const SSL*, const char* line) {
    if (const std::string_view text = line; text.starts_with("CLIENT_TRAFFIC_SECRET_0")) {
      OPENSSL_hexstr2buf_ex(client_secret.bytes.data(), Secret::size, nullptr,
                            line + text.rfind(' ') + 1, '\0');
    }
  });
  auto [sessions, outputs] = establish_sessions(nullptr, /*max_records_per_key=*/300);
  TlsRecords records(cipher, client_secret, {}, /*max_records_per_key=*/300);
  for (std::size_t index = 0; index < 700; ++index) {
    const std::string text(1 + index * 23, static_cast<char>(index));
    ByteBuffer expected;
    ByteBuffer actual;
    ASSERT_TRUE(sessions[0]->encrypt_output(text, expected).is_ok());
    records.encrypt_data(text, actual);
    ASSERT_TRUE(actual.get_view() == expected.get_view()) << "index=" << index;
  }
}

TEST_F(TlsTest, ProofIsValidOnlyForItsConnectionAndDirection) {
  const Secret secret = compute_hmac("key", "first connection");
  const std::string proof = make_proof(peer_context->get_handle(), secret, /*is_from_server=*/true);
  EXPECT_TRUE(verify_proof(proof, secret, /*is_from_server=*/true));
  EXPECT_FALSE(verify_proof(proof, secret, /*is_from_server=*/false));
  EXPECT_FALSE(verify_proof(proof, compute_hmac("key", "second"), /*is_from_server=*/true));
}

TEST_F(TlsTest, MachineOfFourGibibytesAdmits80000Clients) {
  Settings settings;
  ASSERT_TRUE(fit_to_memory_limit(settings, 4096 * mebibyte).is_ok());
  const auto count_admitted_clients = [&](AesGcm* session_cipher) {
    MemoryBudget budget;
    budget.set_node_limits(settings);
    ConnectionLimiter limiter({.budget = &budget}, 4 * kibibyte, /*descriptor_limit=*/1000000);
    std::deque<TcpConnection> connections;
    std::unique_ptr<TlsSession> session = std::move(establish_sessions(session_cipher).sessions[1]);
    for (bool is_admitted = true; is_admitted;) {
      TcpConnection& connection = connections.emplace_back();
      connection.is_inbound = true;
      limiter.add_connection(connection, static_cast<int>(connections.size()));
      connection.tls = std::move(session);
      limiter.record_session(connection);
      session = std::move(connection.tls);
      is_admitted = limiter.admit_client(connection);
    }
    EXPECT_FALSE(budget.is_full(MemoryPool::Connections));
    return connections.size() - 1;
  };
  EXPECT_GE(count_admitted_clients(&cipher), 80000);
  EXPECT_LT(count_admitted_clients(nullptr), 20000);
}

// Blocks each handshake step that sends or receives the ClientHello of a client.
class HandshakeBlocker {
 public:
  explicit HandshakeBlocker(const Security& security) {
    SSL_CTX* const context = security.credentials->get_context()->get_handle();
    SSL_CTX_set_msg_callback_arg(context, this);
    SSL_CTX_set_msg_callback(
        context, [](int, int, int type, const void* data, std::size_t size, SSL*, void* argument) {
          auto& self = *static_cast<HandshakeBlocker*>(argument);
          const std::string_view message(static_cast<const char*>(data), size);
          if (type == SSL3_RT_HANDSHAKE && message[0] == SSL3_MT_CLIENT_HELLO &&
              !TlsSession::claims_priority(message)) {
            ++self.step_count;
            EXPECT_NE(std::this_thread::get_id(), self.loop_thread_);
            if (std::this_thread::get_id() != self.loop_thread_) {
              self.is_blocking_.wait(true);
            }
          }
        });
  }

  void release_steps() {
    is_blocking_ = false;
    is_blocking_.notify_all();
  }

  std::atomic<std::size_t> step_count = 0;

 private:
  const std::thread::id loop_thread_ = std::this_thread::get_id();
  std::atomic<bool> is_blocking_ = true;
};

TEST_F(TlsTest, PeerConnectsAndIsServedWhileTheHandshakesOfClientsWait) {
  constexpr std::size_t client_count = 100;
  const Security server_security = load_role(own, Role::Peer);
  HandshakeBlocker blocker(server_security);
  TransportPair pair(server_security, load_role(own, Role::Client));
  pair.enable_echo();
  for (std::size_t count = 0; count < client_count; ++count) {
    send_payload(pair.client, pair.open_connection(), "request");
  }
  EXPECT_TRUE(run_until(pair.loop, [&] {
    return pair.server.get_handshake_count() == client_count && blocker.step_count > 0;
  }));

  RecordingHandler peer_handler;
  TcpTransport peer(pair.loop, load_role(own, Role::Peer));
  send_payload(peer, peer.open_connection(fmt::format("127.0.0.1:{}", pair.port), peer_handler),
               "heartbeat");
  EXPECT_TRUE(run_until(pair.loop, [&] { return !peer_handler.frames.empty(); }));
  EXPECT_EQ(pair.server.get_handshake_count(), client_count);

  blocker.release_steps();
  EXPECT_TRUE(
      run_until(pair.loop, [&] { return pair.client_handler.frames.size() == client_count; }));
  EXPECT_EQ(pair.server.get_handshake_count(), 0);
}

TEST_F(TlsTest, HandshakesThatWaitForTheirClientsAreNoBacklog) {
  TransportPair pair(load_role(own, Role::Peer), load_role(own, Role::Client));
  TcpTransport plain_client(pair.loop);
  RecordingHandler plain_handler;
  const std::string address = fmt::format("127.0.0.1:{}", pair.port);
  plain_client.open_connection(address, plain_handler);
  plain_client.get_output(plain_client.open_connection(address, plain_handler))
      ->append_bytes("\x16");  // The first byte of a ClientHello.
  ASSERT_TRUE(run_until(pair.loop, [&] { return plain_handler.opened.size() == 2; }));
  pair.open_connection();
  ASSERT_TRUE(run_until(pair.loop, [&] { return !pair.server_handler.opened.empty(); }));
  EXPECT_TRUE(run_until(pair.loop, [&] { return pair.server.get_handshake_count() == 0; }));
  EXPECT_THAT(plain_handler.close_reasons, IsEmpty());
}

TEST_F(TlsTest, ClientsLoopRunsDuringItsHandshakeAndMayCloseTheConnection) {
  const Security client_security = load_role(own, Role::Client);
  HandshakeBlocker blocker(client_security);
  TransportPair pair(load_role(own, Role::Peer), client_security);
  const ConnectionId closed_connection = pair.open_connection();
  EXPECT_TRUE(run_until(pair.loop, [&] { return blocker.step_count == 1; }));
  EXPECT_TRUE(pair.client.is_handshaking(closed_connection));
  pair.client.close_connection(closed_connection);
  const ConnectionId connection = pair.open_connection();
  blocker.release_steps();
  EXPECT_TRUE(run_until(pair.loop, [&] {
    return !pair.server_handler.opened.empty() && pair.server.get_handshake_count() == 0;
  }));
  EXPECT_THAT(pair.client_handler.opened, testing::ElementsAre(connection));
  EXPECT_FALSE(pair.client.is_handshaking(connection));
}

TEST_F(TlsTest, CompactSideTalksToASideThatKeepsOpenssl) {
  for (const bool is_server_compact : {false, true}) {
    Security server = load_role(own, Role::Peer);
    Security client = load_role(own, Role::Client);
    (is_server_compact ? client : server).uses_compact_sessions = false;
    TransportPair pair(server, client);
    pair.enable_echo();
    send_payload(pair.client, pair.open_connection(), "request");
    ASSERT_TRUE(run_until(pair.loop, [&] { return !pair.client_handler.frames.empty(); }));
    EXPECT_EQ(pair.client_handler.frames[0], "request");
  }
}

TEST_F(TlsTest, EncryptsLittleMoreThanItSends) {
  TcpConnection connection;
  connection.phase = TcpConnection::Phase::Open;
  connection.tls = std::move(establish_sessions(&cipher).sessions[1]);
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

// As with RecordPadding in the OpenSSL configuration of the node's machine.
TEST_F(TlsTest, ClientReadsAPaddedRefusal) {
  fs::copy_file(own / "ca.crt", foreign / "client/ca.crt", fs::copy_options::overwrite_existing);
  const Security server = load_role(own, Role::Peer);
  SSL_CTX_set_block_padding(server.credentials->get_context()->get_handle(), 512);
  EXPECT_EQ(expect_refusal(server, load_role(foreign, Role::Client)), ErrorCode::Unauthorized);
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

#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <ctime>
#include <set>

#include "common/files.h"
#include "net/certificate_authority.h"
#include "net/ticket_authenticator.h"
#include "net/tls.h"
#include "tests/net/transport_fixture.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

constexpr NodeId ticket_node{3};
constexpr std::size_t test_header_bytes = 8;

struct SteppedClock : Clock {
  [[nodiscard]] Instant get_time() const override { return time; }
  [[nodiscard]] Duration get_wall_time() const override { return {}; }
  Instant time = Instant() + std::chrono::hours(1);
};

class TicketTest : public testing::Test {
 protected:
  struct CipherPair {
    std::unique_ptr<PacketCipher> client;
    std::unique_ptr<PacketCipher> node;
  };

  static fs::path create_authority(const fs::path& path) {
    EXPECT_EQ(create_credentials(path).message, "");
    return path;
  }
  static Security load_directory(const fs::path& path) {
    return *load_security({}, Role::Client, path, [](std::string_view) {});
  }
  static void trust_authorities(const Security& security, const fs::path& role_directory,
                                const std::vector<fs::path>& roots) {
    std::string bundle;
    for (const fs::path& authority : roots) {
      bundle += *read_file(authority / "ca.crt", mebibyte);
    }
    ASSERT_TRUE(replace_file(role_directory / "ca.crt", bundle).is_ok());
    reload_context(security);
  }
  static void install_certificate(const Security& security, const fs::path& role_directory,
                                  const fs::path& source) {
    for (const char* name : {"tls.crt", "tls.key"}) {
      fs::copy_file(source / name, role_directory / name, fs::copy_options::overwrite_existing);
    }
    reload_context(security);
  }
  static void reload_context(const Security& security) {
    for (const auto context = security.credentials->get_context();
         security.credentials->get_context() == context;) {
      ASSERT_EQ(security.credentials->get_status().warning, "");
      security.credentials->reload_files();
    }
  }

  // Exchanges one frame over a new TCP connection. Returns the client's rights at the node, and
  // whether its handshake has sent the client's certificate.
  static std::pair<Rights, bool> connect_by_tls(const Security& server, const Security& holder) {
    static std::atomic<bool> has_certificate;
    has_certificate = false;
    SSL_CTX_set_msg_callback(
        server.credentials->get_context()->get_handle(),
        [](int is_sent, int, int type, const void* data, std::size_t, SSL*, void*) {
          if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
              *static_cast<const char*>(data) == SSL3_MT_CERTIFICATE) {
            has_certificate = true;
          }
        });
    TransportPair pair(server, holder);
    pair.enable_echo();
    send_payload(pair.client, pair.open_connection(), "request");
    EXPECT_TRUE(run_until(pair.loop, [&] {
      return !pair.client_handler.frames.empty() || !pair.client_handler.close_reasons.empty();
    }));
    return {pair.server_handler.opened.empty()
                ? no_rights
                : pair.server.get_rights(pair.server_handler.opened[0]),
            has_certificate};
  }
  static std::shared_ptr<const Ticket> find_ticket(const Security& holder) {
    return holder.credentials->get_tickets().find_ticket({}, *holder.credentials->get_context());
  }

  std::unique_ptr<StreamHandshake> start_handshake() {
    return client_authenticator.start_handshake({}, ticket_node, ++stream_id);
  }
  // The ciphers are null if a side refuses.
  CipherPair open_stream() {
    const std::unique_ptr<StreamHandshake> handshake = start_handshake();
    auto acceptance =
        handshake ? node_authenticator.accept_handshake(stream_id, handshake->get_open_payload())
                  : std::nullopt;
    return acceptance ? CipherPair{handshake->finish_handshake(acceptance->accept_payload),
                                   std::move(acceptance->cipher)}
                      : CipherPair{};
  }
  CipherPair fetch_ticket_and_open_stream() {
    connect_by_tls(node, client);
    return open_stream();
  }
  static std::string seal_text(PacketCipher& cipher, std::uint64_t number) {
    std::string packet = "a headergive the sword" + std::string(packet_tag_bytes, '\0');
    cipher.seal_packet(number, packet, test_header_bytes);
    return packet;
  }
  static bool open_text(PacketCipher& cipher, std::uint64_t number, std::string packet) {
    return cipher.open_packet(number, packet, test_header_bytes) &&
           packet.starts_with("a headergive the sword");
  }

  TemporaryDirectory directory;
  fs::path root = create_authority(directory.get_path() / "old");
  fs::path new_root = create_authority(directory.get_path() / "new");
  Security node = load_directory(root / "peer");
  Security client = load_directory(root / "client");
  SteppedClock clock;
  TicketAuthenticator node_authenticator{clock, *node.credentials, ticket_node};
  TicketAuthenticator client_authenticator{clock, *client.credentials, NodeId::None};
  std::uint64_t stream_id = 0;
};

TEST_F(TicketTest, ReplacesTheCertificatesAtARestartedNodeAndKeepsTheRole) {
  for (const char* role : {"client", "gateway", "reader"}) {
    const Security holder = load_directory(root / role);
    const Rights rights = holder.credentials->get_context()->get_rights();
    EXPECT_EQ(connect_by_tls(node, holder), std::pair(rights, true)) << role;
    EXPECT_EQ(connect_by_tls(load_directory(root / "peer"), holder), std::pair(rights, false));

    TicketAuthenticator authenticator(clock, *holder.credentials, NodeId::None);
    const auto handshake = authenticator.start_handshake({}, ticket_node, ++stream_id);
    const auto acceptance =
        node_authenticator.accept_handshake(stream_id, handshake->get_open_payload());
    EXPECT_EQ(acceptance->cipher->get_rights(), rights);
    EXPECT_THAT(acceptance->cipher->describe_remote(), testing::HasSubstr(role));
    EXPECT_THAT(std::string(handshake->get_open_payload()), testing::Not(testing::HasSubstr(role)));
  }
}

TEST_F(TicketTest, IsNotIssuedToOperatorsOrPeers) {
  for (const char* role : {"operator", "peer"}) {
    const Security holder = load_directory(root / role);
    EXPECT_TRUE(connect_by_tls(node, holder).first.is_operator);
    EXPECT_EQ(find_ticket(holder), nullptr);
  }
}

TEST_F(TicketTest, IsNotIssuedUnlessBothSidesPermitX25519) {
  for (const bool is_node_restricted : {false, true}) {
    const Security server = load_directory(root / "peer");
    const Security holder = load_directory(root / "client");
    SSL_CTX_set1_groups_list(
        (is_node_restricted ? server : holder).credentials->get_context()->get_handle(), "P-384");
    EXPECT_TRUE(connect_by_tls(server, holder).first.is_client);
    EXPECT_EQ(find_ticket(holder), nullptr);
  }
}

TEST_F(TicketTest, IsDroppedIfTheNodeNoLongerPermitsX25519) {
  connect_by_tls(node, client);
  const Security server = load_directory(root / "peer");
  SSL_CTX_set1_groups_list(server.credentials->get_context()->get_handle(), "P-384");
  EXPECT_EQ(connect_by_tls(server, client).first, no_rights);
  EXPECT_TRUE(connect_by_tls(server, client).first.is_client);
}

TEST_F(TicketTest, NodeWithAnotherKeyOrWithoutTicketsUsesTheCertificates) {
  connect_by_tls(node, client);
  Security plain_node = load_directory(root / "peer");
  plain_node.uses_compact_sessions = false;
  const std::pair expected(client.credentials->get_context()->get_rights(), true);
  EXPECT_EQ(connect_by_tls(plain_node, client), expected);

  ASSERT_TRUE(issue_credential(root, Role::Peer, root / "other").is_ok());
  const Security other_node = load_directory(root / "other");
  EXPECT_EQ(connect_by_tls(other_node, client), expected);
  EXPECT_FALSE(connect_by_tls(other_node, client).second);
  EXPECT_EQ(open_stream().node, nullptr);
}

TEST_F(TicketTest, ClientKeepsATicketForEachAddress) {
  connect_by_tls(node, client);
  const auto first = find_ticket(client);
  const auto second = std::make_shared<Ticket>(*first);
  TicketStore store;
  store.add_ticket({.port = 1}, first);
  store.add_ticket({.port = 2}, second);
  EXPECT_EQ(store.find_ticket({.port = 1}, *client.credentials->get_context()), first);
  EXPECT_EQ(store.find_ticket({.port = 3}, *client.credentials->get_context()), second);
}

TEST_F(TicketTest, TokenIsUselessWithoutItsSecret) {
  connect_by_tls(node, client);
  const auto stolen = std::make_shared<Ticket>(*find_ticket(client));
  stolen->secret.bytes[0] ^= 1;
  client.credentials->get_tickets().add_ticket({}, stolen);
  EXPECT_EQ(open_stream().node, nullptr);
  EXPECT_EQ(connect_by_tls(node, client).first, no_rights);
}

TEST_F(TicketTest, ExpiresWithTheCertificateOfEitherSide) {
  ASSERT_TRUE(issue_credential(root, Role::Client, root / "short", {.validity_days = 1}).is_ok());
  ASSERT_TRUE(issue_credential(root, Role::Peer, root / "brief", {.validity_days = 2}).is_ok());
  const Security short_client = load_directory(root / "short");
  const Security short_node = load_directory(root / "brief");
  for (const auto& [server, holder, earlier] :
       {std::tuple(node, short_client, short_client), std::tuple(short_node, client, short_node)}) {
    connect_by_tls(server, holder);
    const std::int64_t expected = earlier.credentials->get_context()->get_expiry_time();
    EXPECT_EQ(find_ticket(holder)->remote.expiry_time, expected);
    EXPECT_EQ(redeem_ticket(*server.credentials->get_context(), find_ticket(holder)->token)
                  ->remote.expiry_time,
              expected);
  }
}

TEST_F(TicketTest, BothSidesRefuseAnExpiredTicket) {
  const auto context = node.credentials->get_context();
  RemoteIdentity holder = client.credentials->get_context()->get_identity();
  holder.expiry_time = std::time(nullptr);
  const auto ticket = std::make_shared<Ticket>(
      *accept_ticket(issue_ticket(*context, holder), context->get_identity()));
  client.credentials->get_tickets().add_ticket({}, ticket);
  EXPECT_EQ(start_handshake(), nullptr);

  ticket->remote.expiry_time += 1000;  // As with a slow clock.
  EXPECT_NE(start_handshake(), nullptr);
  EXPECT_EQ(open_stream().node, nullptr);
  EXPECT_TRUE(connect_by_tls(node, client).second);
}

TEST_F(TicketTest, NodeRefusesTheTicketsAndClosesTheStreamsOfARemovedAuthority) {
  trust_authorities(node, root / "peer", {root, new_root});
  const Security other_client = load_directory(new_root / "client");
  trust_authorities(other_client, new_root / "client", {root, new_root});
  connect_by_tls(node, other_client);
  const CipherPair kept_stream = fetch_ticket_and_open_stream();
  client.credentials->get_tickets().add_ticket({}, find_ticket(other_client));
  std::vector<CipherPair> streams(100);
  std::ranges::generate(streams, [&] { return open_stream(); });
  const auto count_revoked = [&] {
    return std::ranges::count_if(streams,
                                 [](const CipherPair& pair) { return pair.node->is_revoked(); });
  };

  const std::uint64_t version = node_authenticator.get_credentials_version();
  trust_authorities(node, root / "peer", {root});
  EXPECT_EQ(open_stream().node, nullptr);
  EXPECT_EQ(connect_by_tls(node, other_client).first, no_rights);
  clock.time += TicketAuthenticator::revocation_period / 2;
  EXPECT_EQ(node_authenticator.get_credentials_version(), version + 1);
  EXPECT_THAT(count_revoked(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
  clock.time += TicketAuthenticator::revocation_period / 2;
  EXPECT_EQ(node_authenticator.get_credentials_version(), version + 2);
  EXPECT_EQ(count_revoked(), 100);
  EXPECT_FALSE(kept_stream.node->is_revoked());
  clock.time += TicketAuthenticator::revocation_period;
  EXPECT_EQ(node_authenticator.get_credentials_version(), version + 2);
}

// With the node's leaked key, a token may name any authority.
TEST_F(TicketTest, BothSidesCloseAStreamWhoseTicketKeyIsOfARemovedAuthority) {
  trust_authorities(node, root / "peer", {root, new_root});
  trust_authorities(client, root / "client", {root, new_root});
  install_certificate(client, root / "client", new_root / "client");
  const CipherPair stream = fetch_ticket_and_open_stream();
  install_certificate(node, root / "peer", new_root / "peer");
  EXPECT_EQ(open_stream().node, nullptr);
  EXPECT_FALSE(stream.node->is_revoked());

  trust_authorities(node, root / "peer", {new_root});
  trust_authorities(client, root / "client", {new_root});
  EXPECT_EQ(start_handshake(), nullptr);
  EXPECT_EQ(open_stream().node, nullptr);
  clock.time += std::chrono::seconds(1);
  EXPECT_NE(node_authenticator.get_credentials_version(), 0);
  clock.time += TicketAuthenticator::revocation_period;
  EXPECT_TRUE(stream.node->is_revoked());
  EXPECT_TRUE(stream.client->is_revoked());
}

TEST_F(TicketTest, OpenConnectionGetsATicketOfEachNewKeyAlsoIfItBeganWithATicket) {
  connect_by_tls(node, client);
  TransportPair pair(node, client);
  pair.open_connection();
  ASSERT_TRUE(run_until(pair.loop, [&] { return !pair.server_handler.opened.empty(); }));
  const auto wait_for_ticket = [&] {
    return run_until(pair.loop, [&] {
      const auto ticket = find_ticket(client);
      return ticket && redeem_ticket(*node.credentials->get_context(), ticket->token);
    });
  };
  ASSERT_TRUE(issue_credential(root, Role::Peer, root / "renewed").is_ok());
  install_certificate(node, root / "peer", root / "renewed");
  EXPECT_TRUE(wait_for_ticket());

  trust_authorities(client, root / "client", {root, new_root});
  trust_authorities(node, root / "peer", {root, new_root});
  install_certificate(client, root / "client", new_root / "client");
  install_certificate(node, root / "peer", new_root / "peer");
  EXPECT_TRUE(wait_for_ticket());
  trust_authorities(client, root / "client", {new_root});
  trust_authorities(node, root / "peer", {new_root});
  EXPECT_NE(open_stream().client, nullptr);
  EXPECT_THAT(pair.client_handler.close_reasons, testing::IsEmpty());
}

TEST_F(TicketTest, OpenIsValidOnlyWholeAndOnceAndForItsNodeAndStream) {
  connect_by_tls(node, client);
  const std::string open(start_handshake()->get_open_payload());
  for (std::size_t offset = 0; offset < open.size(); ++offset) {
    std::string changed = open;
    changed[offset] ^= 1;
    EXPECT_FALSE(node_authenticator.accept_handshake(stream_id, changed)) << "offset=" << offset;
    EXPECT_FALSE(node_authenticator.accept_handshake(stream_id, open.substr(0, offset)));
  }
  EXPECT_FALSE(node_authenticator.accept_handshake(stream_id + 1, open));
  EXPECT_FALSE(
      TicketAuthenticator(clock, *node.credentials, NodeId{4}).accept_handshake(stream_id, open));
  const auto acceptance = node_authenticator.accept_handshake(stream_id, open);
  ASSERT_TRUE(acceptance);
  EXPECT_LT(acceptance->accept_payload.size(), open.size());
  EXPECT_FALSE(node_authenticator.accept_handshake(stream_id, open));
}

TEST_F(TicketTest, ReplayAfterARestartExecutesNothingAndRepeatsNoKey) {
  connect_by_tls(node, client);
  const auto handshake = start_handshake();
  const auto first = node_authenticator.accept_handshake(stream_id, handshake->get_open_payload());
  const std::string request = seal_text(*handshake->finish_handshake(first->accept_payload), 1);
  EXPECT_TRUE(open_text(*first->cipher, 1, request));

  const Security restarted_node = load_directory(root / "peer");
  TicketAuthenticator restarted(clock, *restarted_node.credentials, ticket_node);
  const auto second = restarted.accept_handshake(stream_id, handshake->get_open_payload());
  EXPECT_FALSE(open_text(*second->cipher, 1, request));
  EXPECT_NE(seal_text(*first->cipher, 1), seal_text(*second->cipher, 1));
  // The same holds for a recorded Accept at a client that draws the same stream id.
  EXPECT_EQ(client_authenticator.start_handshake({}, ticket_node, stream_id)
                ->finish_handshake(first->accept_payload),
            nullptr);
}

TEST_F(TicketTest, PacketIsValidOnlyWholeAndWithItsNumberAndDirection) {
  const CipherPair stream = fetch_ticket_and_open_stream();
  const std::string packet = seal_text(*stream.client, 5);
  EXPECT_THAT(packet, testing::Not(testing::HasSubstr("sword")));
  for (std::size_t offset = 0; offset < packet.size(); ++offset) {
    std::string changed = packet;
    changed[offset] ^= 1;
    EXPECT_FALSE(stream.node->open_packet(5, changed, test_header_bytes)) << "offset=" << offset;
  }
  EXPECT_FALSE(open_text(*stream.client, 5, packet));
  for (const std::uint64_t number :
       {std::uint64_t{6}, TicketAuthenticator::packets_per_key + 5, UINT64_MAX}) {
    EXPECT_FALSE(open_text(*stream.node, number, packet));
  }
  EXPECT_TRUE(open_text(*stream.node, 5, packet));
}

TEST_F(TicketTest, BothSidesReplaceTheKeyOfEachEpoch) {
  constexpr std::uint64_t epoch = TicketAuthenticator::packets_per_key;
  const CipherPair stream = fetch_ticket_and_open_stream();
  const std::string first_packet = seal_text(*stream.client, 1);
  std::set<std::string> packets;
  for (const std::uint64_t number : {epoch - 1, epoch, epoch + 1, 3 * epoch - 1, 3 * epoch + 7}) {
    const std::string packet = seal_text(*stream.client, number);
    EXPECT_TRUE(packets.insert(packet).second);
    EXPECT_TRUE(open_text(*stream.node, number, packet)) << "number=" << number;
  }
  EXPECT_FALSE(open_text(*stream.node, 1, first_packet));
}

TEST_F(TicketTest, NodeFollowsTheDocumentedFormat) {
  connect_by_tls(node, client);
  const std::shared_ptr<const Ticket> ticket = find_ticket(client);
  AesGcm cipher(Secret::size);
  NoiseHandshake noise(cipher, compute_hmac(ticket->secret.get_view(), "noise"),
                       "tandemkv/1 3 77 " + ticket->token);
  const auto acceptance = node_authenticator.accept_handshake(
      77, *noise.write_message(draw_secret(), {}) + ticket->token);
  ASSERT_TRUE(acceptance && noise.read_message(acceptance->accept_payload));
  Secret key = noise.split_keys().responder_key;
  for (const std::uint64_t number : {(1 << 23) - 1, 1 << 23, 1 << 24}) {
    std::string packet = seal_text(*acceptance->cipher, number);
    EXPECT_TRUE(cipher.decrypt_message(key, make_noise_nonce(number), "a header",
                                       packet.substr(test_header_bytes), packet.data()));
    key = derive_next_noise_key(cipher, key);
  }
}

TEST_F(TicketTest, SealingWithAUsedNumberEndsTheProcess) {
  const CipherPair stream = fetch_ticket_and_open_stream();
  seal_text(*stream.client, 1);
  EXPECT_DEATH(seal_text(*stream.client, 1), "does not follow");
}

TEST_F(TicketTest, ForkedChildCannotUseTheNoncesOfItsParent) {
  const CipherPair stream = fetch_ticket_and_open_stream();
  const pid_t child = ::fork();
  if (child == 0) {
    ::_exit(seal_text(*stream.client, 1).find_first_not_of('\0', test_header_bytes) ==
                    std::string::npos
                ? 0
                : 1);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(open_text(*stream.node, 1, seal_text(*stream.client, 1)));
}

}  // namespace
}  // namespace tandemkv

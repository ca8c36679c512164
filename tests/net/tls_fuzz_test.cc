// Seeded fuzzers of the record layer, its handshake messages, tickets and Opens.
// TANDEMKV_SEED_COUNT raises the number of seeds.

#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "net/certificate_authority.h"
#include "net/ticket_authenticator.h"
#include "net/tls.h"
#include "runtime/event_loop.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

class TlsFuzzTest : public testing::Test {
 protected:
  // The client has index 0.
  using Sessions = std::array<std::unique_ptr<TlsSession>, 2>;

  static Security create_role(const std::filesystem::path& root, Role role) {
    EXPECT_TRUE(std::filesystem::exists(root) || create_credentials(root).is_ok());
    return *load_security({.credentials_directory = root}, role);
  }

  void run_seeds(const std::function<void()>& run_seed) {
    const char* const count = std::getenv("TANDEMKV_SEED_COUNT");
    const std::uint64_t seed_count = count != nullptr ? std::stoull(count) : 100;
    for (std::uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE("seed=" + std::to_string(seed));
      random_.seed(seed);
      run_seed();
    }
  }
  std::size_t draw_index(std::size_t count) { return random_() % count; }
  // Each power of two up to 2^max_bits is equally likely as the bound.
  std::size_t draw_size(std::size_t max_bits) {
    return draw_index(std::size_t{1} << draw_index(max_bits + 1));
  }
  std::string draw_bytes(std::size_t byte_count) {
    std::string bytes(byte_count, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random_()); });
    return bytes;
  }
  // The result differs from original, which must not be empty.
  std::string mutate_bytes(const std::string& original) {
    std::string bytes = original;
    while (bytes == original) {
      const std::size_t offset =
          draw_index(2) == 0 ? draw_index(bytes.size()) : draw_size(5) % bytes.size();
      const std::size_t kind = draw_index(5);
      if (kind == 0) {
        bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << draw_index(8));
      } else if (kind == 1) {
        bytes.erase(offset, draw_size(16));
      } else if (kind == 2) {
        bytes.insert(offset, draw_bytes(draw_size(8)));
      } else if (kind == 3) {
        bytes.insert(offset, original.substr(draw_index(original.size()), draw_size(16)));
      } else {
        bytes.replace(offset, draw_size(3), draw_size(3), draw_index(2) == 0 ? '\0' : '\xff');
      }
    }
    return bytes;
  }
  // Each part has an allocation of its own size, so that AddressSanitizer sees a read beyond it.
  // Continues after a failure. Returns false if there was one.
  bool deliver_parts(std::string_view input,
                     const std::function<Status(std::string_view)>& decrypt_input) {
    bool is_ok = true;
    while (!input.empty()) {
      const std::string_view view = input.substr(0, 1 + draw_size(16));
      const std::vector<char> part(view.begin(), view.end());
      is_ok &= decrypt_input({part.data(), part.size()}).is_ok();
      input.remove_prefix(part.size());
    }
    return is_ok;
  }
  // Mutates the flight with the index changed_flight, if there is one.
  Sessions run_handshake(std::size_t changed_flight) {
    Sessions sessions{std::make_unique<TlsSession>(client_context_, false, &cipher_),
                      std::make_unique<TlsSession>(node_context_, true, &cipher_)};
    sessions[0]->use_tickets(client_.credentials->get_tickets(), {});
    std::string flight;
    for (std::size_t index = 0; index < 4; ++index) {
      std::string_view input = flight;
      ByteBuffer output;
      if (!sessions[index % 2]->continue_handshake(input, output).is_ok() || output.is_empty()) {
        break;
      }
      flight = output.get_view();
      flight = index == changed_flight ? mutate_bytes(flight) : flight;
    }
    return sessions;
  }
  std::string issue_client_ticket() {
    std::string grant = issue_ticket(*node_context_, client_context_->get_identity());
    client_.credentials->get_tickets().add_ticket(
        {}, accept_ticket(grant, node_context_->get_identity()));
    return grant;
  }

  TemporaryDirectory directory_;
  const Security node_ = create_role(directory_.get_path() / "credentials", Role::Peer);
  const Security client_ = create_role(directory_.get_path() / "credentials", Role::Reader);
  const std::shared_ptr<const TlsContext> node_context_ = node_.credentials->get_context();
  const std::shared_ptr<const TlsContext> client_context_ = client_.credentials->get_context();
  AesGcm cipher_{TlsRecords::key_bytes};
  std::mt19937_64 random_;
};

TEST_F(TlsFuzzTest, RecordsDeliverOnlyAPrefixOfWhatWasSent) {
  run_seeds([&] {
    const Secret secret(draw_bytes(Secret::size));
    TlsRecords sender(cipher_, secret, {}, 1 + draw_size(4));
    ByteBuffer wire;
    std::string expected;
    for (std::size_t count = 1 + draw_size(4); count > 0; --count) {
      const std::string bytes = draw_bytes(1 + draw_size(16));
      if (draw_index(4) > 0 || !sender.send_message(SSL3_MT_CERTIFICATE, bytes, wire)) {
        sender.encrypt_data(bytes, wire);
      }
      expected += bytes;
    }
    for (std::size_t round = 0; round < 20; ++round) {
      std::string input(wire.get_view());
      input = round > 0 ? mutate_bytes(input) : input;
      TlsRecords receiver(cipher_, {}, secret, 1);
      ByteBuffer plaintext;
      std::string actual;
      const auto take_plaintext = [&](std::uint8_t /*type*/, std::string_view body) {
        actual.append(plaintext.get_view()).append(body);
        plaintext.clear_contents();
        return Status();
      };
      const bool is_ok = deliver_parts(input, [&](std::string_view part) {
        EXPECT_LE(receiver.get_partial_record_bytes(), 2 * TlsRecords::max_content_bytes);
        return receiver.decrypt_input(part, plaintext, take_plaintext);
      });
      actual += plaintext.get_view();
      EXPECT_TRUE(round > 0 ? expected.starts_with(actual) : is_ok && actual == expected)
          << "round=" << round;
    }
  });
}

// The other side has the keys, and sends messages of any type and contents.
TEST_F(TlsFuzzTest, AuthenticMessagesChangeNoRights) {
  static std::array<Secret, 2> secrets;
  static const auto record_secret = SSL_CTX_get_keylog_callback(node_context_->get_handle());
  SSL_CTX_set_keylog_callback(node_context_->get_handle(), [](const SSL* handle, const char* line) {
    if (const std::string_view text = line; text.substr(6).starts_with("_TRAFFIC_SECRET_0")) {
      OPENSSL_hexstr2buf_ex(secrets[text.starts_with("SERVER") ? 1 : 0].bytes.data(), Secret::size,
                            nullptr, line + text.rfind(' ') + 1, '\0');
    }
    record_secret(handle, line);
  });
  const std::string grant = issue_client_ticket();
  const std::string proof = make_proof(node_context_->get_handle(), {}, /*is_from_server=*/true);
  std::size_t accepted_count = 0;
  run_seeds([&] {
    const Sessions sessions = run_handshake(SIZE_MAX);
    ByteBuffer output;
    ASSERT_TRUE(sessions[1]->is_established() && sessions[1]->request_certificate(output));
    for (const std::size_t side : {0, 1}) {
      const std::string description = sessions[side]->describe_remote();
      TlsRecords sender(cipher_, secrets[1 - side], {}, SIZE_MAX);
      ByteBuffer plaintext;
      for (bool is_ok = true; is_ok;) {
        constexpr std::array<std::uint8_t, 4> types{SSL3_MT_CERTIFICATE_REQUEST,
                                                    SSL3_MT_NEWSESSION_TICKET, SSL3_MT_CERTIFICATE,
                                                    SSL3_MT_KEY_UPDATE};
        const std::uint8_t type = draw_index(8) == 0 ? random_() : types[draw_index(types.size())];
        ByteBuffer wire;
        sender.send_message(type, mutate_bytes(draw_index(2) == 0 ? grant : proof), wire);
        is_ok = deliver_parts(wire.get_view(), [&](std::string_view part) {
          return sessions[side]->decrypt_input(part, plaintext, output);
        });
        accepted_count += is_ok ? 1 : 0;
      }
      EXPECT_EQ(sessions[side]->describe_remote(), description);
      EXPECT_TRUE(plaintext.is_empty());
    }
    issue_client_ticket();  // The client may have stored a changed one.
  });
  EXPECT_GT(accepted_count, 0);
}

TEST_F(TlsFuzzTest, ChangedHandshakeWithATicketFailsOrHasTheSameKeysAndRights) {
  run_seeds([&] {
    issue_client_ticket();
    const Sessions sessions = run_handshake(draw_index(3));
    if (sessions[1]->is_established()) {
      EXPECT_EQ(sessions[1]->get_rights(), client_context_->get_rights());
      ByteBuffer wire;
      ByteBuffer plaintext;
      ByteBuffer output;
      ASSERT_TRUE(sessions[0]->is_established());
      ASSERT_TRUE(sessions[0]->encrypt_output("request", wire).is_ok());
      EXPECT_TRUE(sessions[1]->decrypt_input(wire.get_view(), plaintext, output).is_ok());
      EXPECT_EQ(plaintext.get_view(), "request");
    }
  });
}

TEST_F(TlsFuzzTest, ChangedTokensOpensAndAcceptsAreRefused) {
  const EventLoop clock;
  TicketAuthenticator node(clock, *node_.credentials, NodeId{1});
  TicketAuthenticator client(clock, *client_.credentials, NodeId::None);
  run_seeds([&] {
    const std::string token = accept_ticket(issue_client_ticket(), {})->token;
    const std::uint64_t stream_id = random_();
    const auto handshake = client.start_handshake({}, NodeId{1}, stream_id);
    const std::string open(handshake->get_open_payload());
    for (std::size_t round = 0; round < 20; ++round) {
      EXPECT_FALSE(redeem_ticket(*node_context_, mutate_bytes(token)));
      EXPECT_FALSE(node.accept_handshake(stream_id, mutate_bytes(open)));
    }
    const auto acceptance = node.accept_handshake(stream_id, open);
    ASSERT_TRUE(acceptance);
    for (std::size_t round = 0; round < 5; ++round) {
      EXPECT_EQ(handshake->finish_handshake(mutate_bytes(acceptance->accept_payload)), nullptr);
    }
    EXPECT_NE(handshake->finish_handshake(acceptance->accept_payload), nullptr);
  });
}

}  // namespace
}  // namespace tandemkv

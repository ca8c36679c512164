#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstdint>
#include <memory>

#include "net/credentials.h"
#include "net/datagram/stream_authenticator.h"
#include "net/noise.h"
#include "net/ticket.h"

namespace tandemkv {

// Authenticates and encrypts datagram streams with a ticket and a Noise handshake. It must outlive
// the handshakes and ciphers that it returns. docs/security.md has the threat model.
class TicketAuthenticator final : public StreamAuthenticator {
 public:
  // A key encrypts this many packets, far fewer than AES-GCM permits (RFC 9001, 6.6).
  static constexpr std::uint64_t packets_per_key = 1 << 23;
  // Revoked streams close at random times within this period, since their clients all reconnect.
  static constexpr Duration revocation_period = std::chrono::seconds(10);

  // clock and credentials must outlive this object. node_id is None on a client.
  TicketAuthenticator(const Clock& clock, Credentials& credentials, NodeId node_id);

  std::unique_ptr<StreamHandshake> start_handshake(const DatagramAddress& address, NodeId target,
                                                   std::uint64_t client_stream_id) override;
  std::optional<Acceptance> accept_handshake(std::uint64_t client_stream_id,
                                             std::string_view open_payload) override;
  [[nodiscard]] std::uint64_t get_credentials_version() const override;
  // False for an operator, which gets none.
  [[nodiscard]] bool lacks_ticket() const;

 private:
  class Cipher;
  class Handshake;

  void refresh_context() const;
  // Returns false if it has recently been called for client_stream_id.
  bool record_open(std::uint64_t client_stream_id);

  const Clock& clock_;
  Credentials& credentials_;
  const NodeId node_id_;
  AesGcm cipher_{Secret::size};
  // The ids of the recent authentic Opens, in two generations.
  std::array<absl::flat_hash_set<std::uint64_t>, 2> recent_opens_;
  // These follow credentials_.
  mutable std::shared_ptr<const TlsContext> context_;
  mutable Instant poll_time_;
  mutable std::optional<Instant> revocation_time_;  // The start of a running revocation_period.
  mutable std::uint64_t version_ = 0;
};

}  // namespace tandemkv

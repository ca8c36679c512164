#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "net/datagram/stream_authenticator.h"
#include "simulator/environment/random.h"

namespace tandemkv::simulator {

// Stands for the cryptography of datagram streams, and is not secure. It detects changed packets,
// and aborts if a nonce is used twice.
class CheckedAuthenticator final : public StreamAuthenticator {
 public:
  explicit CheckedAuthenticator(Random& random) : random_(random) {}

  std::unique_ptr<StreamHandshake> start_handshake(const DatagramAddress& address, NodeId target,
                                                   std::uint64_t client_stream_id) override;
  std::optional<Acceptance> accept_handshake(std::uint64_t client_stream_id,
                                             std::string_view open_payload) override;
  [[nodiscard]] std::uint64_t get_credentials_version() const override { return version_; }
  // Of all present streams.
  void revoke_keys() { ++version_; }

 private:
  Random& random_;
  std::uint64_t version_ = 0;
};

}  // namespace tandemkv::simulator

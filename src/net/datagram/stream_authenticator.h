#pragma once

// The cryptography of datagram streams. An endpoint without a StreamAuthenticator has empty
// handshake payloads, and sends its packets in plaintext. All calls are on the endpoint's thread.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/types.h"
#include "net/datagram/packet.h"
#include "net/transport.h"

namespace tandemkv {

inline constexpr std::size_t packet_tag_bytes = 16;
inline constexpr std::size_t max_handshake_payload_bytes = 1024;

// The keys of one stream, for both directions, and what the other side has proved.
class PacketCipher {
 public:
  virtual ~PacketCipher() = default;

  // The first header_bytes of packet are associated data, and its last packet_tag_bytes are the
  // tag. The bytes between are encrypted in place. Each number exceeds that of the previous call.
  // A stream is never reopened for fresh keys, so the cipher must derive them from number.
  virtual void seal_packet(std::uint64_t number, std::span<char> packet,
                           std::size_t header_bytes) = 0;
  // Decrypts in place. number exceeds that of the last successful call, but is not authenticated
  // yet. If it returns false, the cipher must be unchanged.
  [[nodiscard]] virtual bool open_packet(std::uint64_t number, std::span<char> packet,
                                         std::size_t header_bytes) = 0;

  [[nodiscard]] virtual Rights get_rights() const = 0;
  // For logs: the identity of the other side, without its host.
  [[nodiscard]] virtual std::string describe_remote() const = 0;
  // Whether the present credentials no longer trust the other side.
  [[nodiscard]] virtual bool is_revoked() const = 0;
};

// The client's state between its Open and the node's Accept.
class StreamHandshake {
 public:
  virtual ~StreamHandshake() = default;

  // Every retransmission of the Open has this payload.
  [[nodiscard]] virtual std::string_view get_open_payload() const = 0;
  // Returns null, and stays usable, if accept_payload is not authentic.
  virtual std::unique_ptr<PacketCipher> finish_handshake(std::string_view accept_payload) = 0;
};

class StreamAuthenticator {
 public:
  struct Acceptance {
    std::string accept_payload;
    std::unique_ptr<PacketCipher> cipher;
  };

  virtual ~StreamAuthenticator() = default;

  // On a client. Returns null if it has no valid ticket, and the connection then uses TCP.
  // client_stream_id is random, and the header of each packet of the stream has it.
  virtual std::unique_ptr<StreamHandshake> start_handshake(const DatagramAddress& address,
                                                           NodeId target,
                                                           std::uint64_t client_stream_id) = 0;
  // On a node, at most once per iteration of its loop, and not for a repeated Open. If it returns
  // nothing, the client gets a Reset and uses TCP.
  virtual std::optional<Acceptance> accept_handshake(std::uint64_t client_stream_id,
                                                     std::string_view open_payload) = 0;
  // Changes when the credentials do. The endpoint then closes each stream whose cipher is_revoked.
  // It is called in every iteration.
  [[nodiscard]] virtual std::uint64_t get_credentials_version() const = 0;
};

}  // namespace tandemkv

#pragma once

// The packets of datagram streams (docs/wire-format.md). Integers are little-endian.

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

namespace tandemkv {

// Passes every IPv6 path and the usual tunnels without fragmentation.
inline constexpr std::size_t max_packet_bytes = 1200;

struct DatagramAddress {
  using Host = std::array<std::uint8_t, 16>;  // IPv6. An IPv4 address is mapped into it.

  Host host{};
  Host local_host{};  // That host sent to. Zero unless the socket is bound to a wildcard address.
  std::uint32_t scope_id = 0;
  std::uint32_t port = 0;

  bool operator==(const DatagramAddress& other) const {
    return std::memcmp(this, &other, sizeof other) == 0;
  }
  bool operator<(const DatagramAddress& other) const {
    return std::memcmp(this, &other, sizeof other) < 0;
  }
};

// An incompatible format takes new values, which this release ignores.
enum class PacketType : std::uint8_t {
  Open = 0xd1,
  Accept = 0xd2,
  Data = 0xd3,
  Reset = 0xd4,
  Busy = 0xd5
};

// Each side chooses its own id for a stream. The low bits index its table, and the rest is random.
enum class StreamId : std::uint64_t { None = 0 };

// The start of every packet, and all of a Reset or a Busy.
struct [[gnu::packed]] PacketHeader {
  PacketType type{};
  StreamId destination = StreamId::None;  // None in an Open.
  StreamId source = StreamId::None;
};

// The start of an Open or an Accept. The payload follows, and then zeros up to max_packet_bytes.
struct [[gnu::packed]] HandshakeHeader {
  PacketHeader packet;
  std::uint16_t payload_bytes = 0;
};

// The part of a Data packet that a cipher leaves in plaintext.
struct [[gnu::packed]] DataHeader {
  PacketHeader packet;
  std::uint64_t number = 0;  // From 1. A retransmission takes a new one.
};

// Follows the DataHeader, and precedes the bytes of the stream.
struct [[gnu::packed]] SegmentHeader {
  static constexpr std::uint8_t needs_ack = 1;  // The sender's retransmission timer runs.
  static constexpr std::uint8_t needs_immediate_ack = 2;
  static constexpr std::uint8_t reports_gap = 4;  // Bytes from ack_offset on have to be sent again.

  std::uint64_t offset = 0;
  std::uint64_t ack_offset = 0;  // The sender has accepted all bytes before it.
  std::uint64_t ack_number = 0;  // The highest packet number that it has received.
  std::uint8_t flags = 0;
};

// Precondition for both: bytes has room for a Header.
template <typename Header>
Header read_header(const char* bytes) {
  Header header;
  std::memcpy(&header, bytes, sizeof header);
  return header;
}
void write_header(char* bytes, const auto& header) { std::memcpy(bytes, &header, sizeof header); }

class PacketOutput {
 public:
  virtual ~PacketOutput() = default;
  // Queues a packet of at most max_packet_bytes. The caller fills it before its next call.
  virtual std::span<char> add_packet(const DatagramAddress& address, std::size_t byte_count) = 0;
};

}  // namespace tandemkv

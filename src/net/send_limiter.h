#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "net/tcp_connection.h"

namespace tandemkv {

// Bounds what a connection sends in one iteration, so that the kernel's copying does not hold a
// server's loop. A process without inbound connections has no limit, since it may run one iteration
// per frame of its game.
class SendLimiter {
 public:
  // Calls TcpConnection::read_socket, and records the size of the read.
  Status read_socket(TcpConnection& connection, std::size_t read_bytes, ByteBuffer& plaintext,
                     ByteBuffer& scratch) {
    const std::uint64_t previous_bytes = connection.total_received_bytes;
    Status status = connection.read_socket(read_bytes, plaintext, scratch);
    const std::size_t byte_count = connection.total_received_bytes - previous_bytes;
    received_bytes_ += byte_count;
    is_server_ |= connection.is_inbound;
    has_waiting_input_ |= connection.is_inbound && byte_count == read_bytes;
    return status;
  }

  // Each iteration reads a client only up to its limit, so long sends of a link's backlog would
  // starve it. Links must still carry all that the input adds (journal/link-window.md).
  [[nodiscard]] std::size_t get_limit(const TcpConnection& connection) const {
    if (connection.is_inbound) {
      return std::max(connection.max_read_bytes, 256 * kibibyte);
    }
    return is_server_ ? (has_waiting_input_ ? 32 : 256) * kibibyte + 2 * received_bytes_ : SIZE_MAX;
  }

  // Whether the output may also be sent before the links are read, which the limit does not count.
  [[nodiscard]] static bool may_send_early(const TcpConnection& connection) {
    return connection.is_inbound && connection.get_queued_bytes() <= 64 * kibibyte;
  }

  void end_iteration() {
    received_bytes_ = 0;
    has_waiting_input_ = false;
  }

 private:
  std::size_t received_bytes_ = 0;
  bool is_server_ = false;
  bool has_waiting_input_ = false;  // A read of an inbound connection has reached its limit.
};

}  // namespace tandemkv

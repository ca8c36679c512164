#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "common/config.h"
#include "net/buffer_pool.h"
#include "net/tls.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

class StreamHandler;

// The state, buffers and socket I/O of one connection. Internal to TcpStreams.
struct TcpConnection {
  enum class Phase : std::uint8_t { Connecting, Handshaking, Open, Failed };

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return output.get_size() + wire_output.get_size() - sent_bytes;
  }
  [[nodiscard]] bool is_readable() const {
    return phase != Phase::Failed && !is_paused &&
           !(is_inbound && get_queued_bytes() > max_output_bytes);
  }
  // See Transport::describe_remote.
  [[nodiscard]] std::string describe_remote() const;
  [[nodiscard]] bool is_output_delivered() const;

  // Appends the plaintext of one recv call to plaintext. TLS uses scratch and may add wire_output.
  Status read_socket(ByteBuffer& plaintext, ByteBuffer& scratch);
  // Sends until the socket buffer is full. An error shuts the socket down, so that it is reported
  // by a later read, after any input that the other side sent before it closed.
  void send_output(BufferPool& pool);

  ConnectionId id = ConnectionId::None;  // None while the slot is free.
  Phase phase = Phase::Connecting;
  bool is_inbound = false;
  bool is_paused = false;
  bool is_dirty = false;              // A send and an update of the subscription are scheduled.
  bool has_deferred_input = false;    // input is to be delivered again once it is readable.
  bool was_output_delivered = false;  // When the connection failed.
  std::uint32_t watched_events = 0;
  FileDescriptor socket;
  StreamHandler* handler = nullptr;  // Null after close_after_flush.
  std::unique_ptr<TlsSession> tls;
  ByteBuffer output;       // Plaintext that follows wire_output.
  ByteBuffer wire_output;  // The first sent_bytes of it have been sent.
  std::size_t sent_bytes = 0;
  std::size_t max_output_bytes = 4 * mebibyte;  // An inbound connection with more is not read.
  std::size_t max_read_bytes = 256 * kibibyte;  // In one iteration.
  ByteBuffer input;                             // Unconsumed plaintext.
};

}  // namespace tandemkv

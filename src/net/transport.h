#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/batch_timer.h"
#include "common/byte_buffer.h"
#include "common/types.h"
#include "tandemkv/status.h"
#include "wire/frame.h"

namespace tandemkv {

// What the other side of a connection has proved. Without TLS every connection has all rights.
struct Rights {
  bool is_client = true;  // Reads and writes records.
  bool is_operator = true;
  bool is_peer = true;
  bool is_reader = true;  // Reads records and the status of the cluster.

  bool operator==(const Rights&) const = default;
};

inline constexpr Rights no_rights{false, false, false, false};

// Runs on the event-loop thread, and never from inside a Transport function.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;
  // An outbound connection is established, or an inbound one is accepted and authenticated.
  virtual void handle_open(ConnectionId connection) = 0;
  // A hint that a frame of an inbound connection may follow soon.
  virtual void prefetch_connection(ConnectionId /*connection*/) {}
  // Shows the input of a link between nodes before its frames are handled.
  virtual void preview_frames(std::string_view /*frames*/) {}
  // May be called after the clients' frames of an iteration. The replies that exist on return are
  // sent before the links are read.
  virtual void finish_client_frames() {}
  // payload is valid during the call.
  virtual void handle_frame(ConnectionId connection, std::string_view payload) = 0;
  // A hint that the other side is late in acknowledging the output of an outbound connection.
  virtual void handle_stall(ConnectionId /*connection*/) {}
  // The last call for a connection that failed or that the other side closed. If handle_open was
  // not called, nothing was sent. reason is Unauthorized if authentication failed.
  virtual void handle_close(ConnectionId connection, const Status& reason) = 0;
};

// Ordered frame streams, implemented by TCP and by the simulator. Not thread-safe.
class Transport {
 public:
  virtual ~Transport() = default;

  // Never blocks. Frames may be queued at once. A failure arrives as handle_close.
  virtual ConnectionId open_connection(const std::string& address, TransportHandler& handler) = 0;
  // For the many connections of applications, which each carry few requests. It may use UDP.
  virtual ConnectionId open_client_connection(const std::string& address, NodeId /*target*/,
                                              TransportHandler& handler) {
    return open_connection(address, handler);
  }
  // Attempts to send what is queued, then closes. The handler gets no further call for it.
  virtual void close_connection(ConnectionId connection) = 0;
  // Returns the buffer to which whole frames may be appended, or null if the connection is closed.
  // It is valid until the next Transport call, and is sent with the connection's next batch.
  virtual ByteBuffer* get_output(ConnectionId connection) = 0;
  // Like get_output, but the frames wait for up to max_delay to accompany others, whatever the
  // batching rule says.
  virtual ByteBuffer* get_timed_output(ConnectionId connection, Duration /*max_delay*/) {
    return get_output(connection);
  }
  // For an outbound connection or a link, or with ConnectionId::None for all others, whose answers
  // to the current input never wait. By default each loop iteration sends a batch.
  virtual void set_batch_timing(ConnectionId /*connection*/, BatchTiming /*timing*/) {}
  // Appends bytes, which complete the last frame of the output. TCP does so without a copy.
  virtual void adopt_output(ConnectionId connection, ByteBuffer bytes) {
    if (ByteBuffer* output = get_output(connection)) {
      output->append_bytes(bytes.get_view());
    }
  }
  [[nodiscard]] virtual std::size_t get_queued_bytes(ConnectionId connection) const = 0;
  // Whether the other side has acknowledged all output: its kernel, or over UDP its event loop.
  [[nodiscard]] virtual bool is_output_delivered(ConnectionId /*connection*/) const {
    return false;
  }
  // What has arrived of the next frame.
  [[nodiscard]] virtual std::size_t get_partial_frame_bytes(ConnectionId /*connection*/) const {
    return 0;
  }
  // Whether the other side's kernel or loop has answered the connection, and its authentication has
  // yet to end. The transport then fails it if that takes too long.
  [[nodiscard]] virtual bool is_handshaking(ConnectionId /*connection*/) const { return false; }
  // The handshakes of inbound clients that wait for this side.
  [[nodiscard]] virtual std::size_t get_handshake_count() const { return 0; }
  [[nodiscard]] virtual Rights get_rights(ConnectionId connection) const = 0;
  // For logs: the certificate and the host of the other side, as one line of printable text.
  [[nodiscard]] virtual std::string describe_remote(ConnectionId /*connection*/) const {
    return {};
  }
  // A larger incoming payload closes the connection. The initial limit is max_hello_frame_bytes
  // on an inbound connection and max_node_frame_bytes on an outbound one.
  virtual void set_frame_limit(ConnectionId connection, std::size_t max_payload_bytes) = 0;
  // By default an open connection fails once its output has been blocked for 10 s. This is for one
  // whose owner detects failures.
  virtual void disable_send_timeout(ConnectionId /*connection*/) {}
  // Until one of these two has admitted it, an inbound connection may be closed to make room for a
  // newer one. The first returns false if clients are at their limit. The second is for peers and
  // operators.
  [[nodiscard]] virtual bool admit_client(ConnectionId /*connection*/) { return true; }
  virtual void admit_to_reserve(ConnectionId /*connection*/) {}

  void send_message(ConnectionId connection, const auto& message) {
    if (ByteBuffer* output = get_output(connection)) {
      append_frame(*output, message);
    }
  }
  void send_within(ConnectionId connection, Duration max_delay, const auto& message) {
    if (ByteBuffer* output = get_timed_output(connection, max_delay)) {
      append_frame(*output, message);
    }
  }
};

}  // namespace tandemkv

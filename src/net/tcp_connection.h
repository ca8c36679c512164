#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>

#include "common/batch_timer.h"
#include "common/config.h"
#include "net/buffer_pool.h"
#include "net/input_scheduler.h"
#include "net/socket.h"
#include "net/spill_file.h"
#include "net/tls.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

class DatagramEndpoint;
class DatagramStream;
class StreamHandler;

// What ConnectionLimiter counts a connection as.
enum class InboundKind : std::uint8_t { None, Unidentified, Client, Reserved };

// The memory that a connection has taken from the budget. See ConnectionLimiter.
struct ConnectionAccount {
  struct Progress {
    std::uint64_t start_bytes = 0;
    Instant start_time;
    Instant check_time{};
  };
  struct SocketUsage {
    // These two are as of the last measurement.
    std::size_t measured_bytes = 0;
    std::uint64_t total_sent_bytes = 0;
    std::size_t estimated_bytes = 0;
    std::size_t max_receive_bytes = 0;
  };

  ConnectionAccount(InputScheduler& scheduler, ConnectionId id, Reservation output_reservation)
      : input(scheduler, id), output(std::move(output_reservation)) {}

  InputScheduler::Account input;
  Reservation output;
  bool is_output_blocked = false;  // There is no memory for more of its replies.
  Progress input_progress;
  Progress output_progress;
  SocketUsage socket_usage;
};

// What a client needs to replace a datagram stream with a socket.
struct StreamOrigin {
  Endpoint address;
  NodeId target = NodeId::None;
  std::uint8_t open_count = 0;  // Streams that this connection has tried.
  bool is_unanswered = false;   // The last of them has timed out.
  Instant check_time{};         // See StreamMover.
};

// The state, buffers and socket I/O of one connection. A datagram stream may take the place of the
// socket and of TLS (DatagramConnections). Internal to TcpStreams.
struct TcpConnection {
  enum class Phase : std::uint8_t { Connecting, Handshaking, Open, Failed };

  // Longer unconsumed input is extended in its own buffer, not copied into the shared one.
  static constexpr std::size_t max_copied_input_bytes = 16 * kibibyte;

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return output.get_size() + sealed_bytes + wire_output.get_size() - sent_bytes +
           spill_file.get_unsent_bytes();
  }
  [[nodiscard]] bool is_readable() const {
    if (phase == Phase::Failed || is_paused) {
      return false;
    }
    // A message with a reservation is read to its end, since others may wait for that memory.
    return !account || (!account->input.is_waiting() &&
                        (!is_output_full() || account->input.get_reserved_bytes() > 0));
  }
  // A link may send on an inbound connection, and then batches as an outbound one does.
  [[nodiscard]] bool serves_client() const { return is_inbound && !is_link; }
  [[nodiscard]] bool awaits_input() const { return !has_input_ended && is_readable(); }
  [[nodiscard]] bool may_have_undelivered_input() const {
    return phase == Phase::Open && handler != nullptr && (!has_input_ended || has_deferred_input);
  }
  [[nodiscard]] bool is_output_full() const {
    return account && (account->is_output_blocked || get_queued_bytes() > max_output_bytes);
  }
  [[nodiscard]] std::size_t get_missing_bytes() const {
    return message_bytes - std::min(input.get_size(), message_bytes);
  }
  [[nodiscard]] bool has_wire_output() const {
    return !wire_output.is_empty() || spill_file.get_unsent_bytes() > 0;
  }
  // See Transport::describe_remote.
  [[nodiscard]] std::string describe_remote() const;
  [[nodiscard]] bool is_output_delivered() const;
  // All rights if the connection is not authenticated.
  [[nodiscard]] Rights get_rights() const;
  // The epoll events for the present state.
  [[nodiscard]] std::uint32_t get_awaited_events() const;

  // Appends the plaintext of one recv call to plaintext. TLS uses scratch and may add wire_output.
  Status read_socket(std::size_t read_bytes, ByteBuffer& plaintext, ByteBuffer& scratch);
  // Replaces input with a copy of bytes, which must not be a view into it.
  void copy_input(std::string_view bytes, BufferPool& pool);
  // Sends up to max_bytes, or until the socket buffer is full. An error shuts the socket down, so
  // that it is reported by a later read, after any input that the other side sent before it closed.
  void send_output(BufferPool& pool, std::size_t max_bytes = SIZE_MAX);
  // Queues bytes behind the present output, without a copy.
  void adopt_output(ByteBuffer bytes);
  // Queues bytes before the present output. Precondition: there is no TLS and no spilled output.
  void prepend_output(ByteBuffer bytes);
  // The fixed memory of its TLS session or datagram stream.
  [[nodiscard]] std::size_t count_session_bytes() const;
  // Of the buffers that hold output.
  [[nodiscard]] std::size_t count_output_capacity() const;
  // Moves the output to spill_file.
  Status spill_output(BufferPool& pool);

  ConnectionId id = ConnectionId::None;  // None while the slot is free.
  Phase phase = Phase::Connecting;
  bool is_inbound = false;
  bool is_link = false;  // See StreamReader.
  bool is_ready_link = false;
  Instant send_time;  // Of the last output, unless is_inbound.
  bool is_paused = false;
  bool is_dirty = false;            // A send and an update of the subscription are scheduled.
  bool has_deferred_input = false;  // input is to be delivered again once it is readable.
  bool has_input_ended = false;     // The other side has sent a FIN or a TLS close_notify.
  bool is_reset = false;            // See StreamHandler::handle_reset.
  bool has_delivered_input = false;
  bool is_in_batch_queue = false;
  bool has_new_item = false;  // This iteration has added output that a request waits for.
  std::uint32_t watched_events = 0;
  BatchTimer batch_timer;
  BatchTiming batch_timing;           // Unless it serves_client.
  std::uint64_t input_iteration = 0;  // The last one that read the socket.
  FileDescriptor socket;
  const DatagramStream* stream = nullptr;  // Only while socket is closed.
  DatagramEndpoint* datagram_endpoint = nullptr;
  StreamHandler* handler = nullptr;  // Null after close_after_flush.
  std::unique_ptr<TlsSession> tls;   // Null before and during a step of HandshakeRunner.
  bool claims_priority = false;      // See HandshakeRunner.
  std::uint32_t session_bytes = 0;   // What ConnectionLimiter has charged for tls.
  Instant first_handshake_time;      // Of the end of the first step.
  // Unsent bytes pass through output, sealed_output and wire_output. The second holds adopted
  // buffers, and those that TLS encrypts in slices.
  ByteBuffer output;
  std::list<ByteBuffer> sealed_output;
  std::size_t sealed_bytes = 0;     // Not yet in wire_output.
  std::size_t encrypted_bytes = 0;  // Of the first sealed buffer.
  ByteBuffer wire_output;           // The first sent_bytes of it have been sent.
  std::size_t sent_bytes = 0;
  SpillFile spill_file;                         // Precedes wire_output.
  std::size_t max_output_bytes = 4 * mebibyte;  // An inbound connection with more is not read.
  std::size_t max_read_bytes = 256 * kibibyte;  // In one iteration.
  ByteBuffer input;                             // Unconsumed plaintext.
  std::size_t message_bytes = 0;  // See TcpStreams::expect_message. 0 if it is unknown.
  std::uint64_t total_received_bytes = 0;
  std::uint64_t total_sent_bytes = 0;
  std::uint64_t next_check_bytes = 0;  // See StreamMover.
  InboundKind inbound_kind = InboundKind::None;
  bool holds_descriptor = false;  // As ConnectionLimiter has counted it.
  std::uint64_t accept_sequence = 0;
  std::unique_ptr<ConnectionAccount> account;  // Null for outbound connections and links.
  std::unique_ptr<StreamOrigin> stream_origin;
};

}  // namespace tandemkv

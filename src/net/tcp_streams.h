#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "common/byte_buffer.h"
#include "common/types.h"
#include "net/connection_opener.h"
#include "net/connection_set.h"
#include "net/connection_slot.h"
#include "net/credentials.h"
#include "net/datagram_connections.h"
#include "net/inbound_policy.h"
#include "net/stream_handler.h"
#include "net/stream_reader.h"
#include "net/stream_writer.h"
#include "net/transport.h"
#include "runtime/event_loop.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Unframed byte streams over TCP, with mutual TLS if security has credentials. Addresses are
// "host:port" or "[ipv6]:port". Functions without a comment behave as those of Transport. An
// inbound connection is not read while its queued output is large. Not thread-safe.
class TcpStreams final : EventLoop::DescriptorHandler, EventLoop::IoHook {
 public:
  // loop must outlive this object. Destruction closes all connections without a callback.
  explicit TcpStreams(EventLoop& loop, Security security = {}, const InboundPolicy& policy = {});
  ~TcpStreams() override;

  // Returns the bound port, which the kernel chooses if address has port 0. Refuses an address
  // beyond loopback unless security has TLS or a trusted network. Blocks to resolve a host name.
  Result<std::uint16_t> start_listening(const std::string& address, StreamHandler& handler);
  // Not callable from a handler.
  void stop_listening();

  // See TcpTransport. node_id is None on a client.
  DatagramConnections& enable_datagrams(NodeId node_id);

  ConnectionId open_connection(const std::string& address, StreamHandler& handler);
  void close_connection(ConnectionId id);
  // Like close_connection, but keeps the socket until the kernel has taken all queued output.
  void close_after_flush(ConnectionId id);
  // Closes the connection and delivers reason to handle_close later.
  void fail_connection(ConnectionId id, Status reason);
  ByteBuffer* get_output(ConnectionId id);
  ByteBuffer* get_timed_output(ConnectionId id, Duration max_delay);
  void set_batch_timing(ConnectionId id, BatchTiming timing);
  // Whether the last iteration has left output for a later one.
  [[nodiscard]] bool has_waiting_batch() const;
  // Sends that output now. Not callable during an iteration.
  void send_waiting_batches();
  // See Transport::adopt_output.
  void adopt_output(ConnectionId id, ByteBuffer bytes);
  // False once the connection is closed or has failed.
  [[nodiscard]] bool is_open(ConnectionId id) const;
  [[nodiscard]] bool is_handshaking(ConnectionId id) const;
  [[nodiscard]] std::size_t get_handshake_count() const { return opener_.get_handshake_count(); }
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId id) const;
  [[nodiscard]] std::size_t get_unconsumed_bytes(ConnectionId id) const;
  [[nodiscard]] Rights get_rights(ConnectionId id) const;
  [[nodiscard]] std::string describe_remote(ConnectionId id) const;
  // Returns an empty string if the connection is closed.
  [[nodiscard]] std::string get_host(ConnectionId id) const;
  // False if the connection is closed, paused or has too much queued output. handle_input should
  // then return; it gets the unconsumed input again when the connection is readable.
  [[nodiscard]] bool is_readable(ConnectionId id) const;
  // Whether a connection that is not being read may have been closed by the other side.
  [[nodiscard]] bool may_have_unseen_end(ConnectionId id) const;
  // Whether any connection waits for the memory to read a long message.
  [[nodiscard]] bool has_input_waiters();
  // True if the output exceeds its limit, or the budget has no memory for more of it.
  [[nodiscard]] bool is_output_full(ConnectionId id) const;
  [[nodiscard]] bool has_spilled_output(ConnectionId id) const;
  // Whether the other side's kernel has acknowledged all output, and has sent no reset.
  [[nodiscard]] bool is_output_delivered(ConnectionId id) const;

  // By default a connection fails once the other side has accepted no output for 10 s.
  void disable_send_timeout(ConnectionId id);
  // Replaces the default of 4 MiB of queued output, beyond which an inbound connection is not read.
  void set_output_limit(ConnectionId id, std::size_t max_output_bytes);
  // Replaces the default of 256 KiB that the connection is read in one iteration.
  void set_read_limit(ConnectionId id, std::size_t max_read_bytes);
  // For handle_input: the input that it leaves starts a message of about message_bytes. The rest is
  // read once that much memory is reserved.
  void expect_message(ConnectionId id, std::size_t message_bytes);
  // Makes an outbound connection reserve its long messages too. Its output never pauses its input.
  void require_input_reservations(ConnectionId id);
  // Charges the output to the budget now, instead of at the end of the iteration.
  void record_output(ConnectionId id);
  [[nodiscard]] bool admit_client(ConnectionId id);
  void admit_to_reserve(ConnectionId id);
  // The connection is read in every iteration, however many others have input or wait for memory.
  void prioritize_input(ConnectionId id);
  // While paused, the connection is not read and handle_input is not called. If the other side
  // resets it meanwhile, handle_close is called and the unread input is discarded.
  void set_input_paused(ConnectionId id, bool is_paused);

 private:
  void handle_events(int descriptor, std::uint32_t events) override;
  void prefetch_descriptor(int descriptor, int depth) override;
  [[nodiscard]] Instant get_deadline() const override;
  void run_deferred_work() override;
  void flush_output() override;
  void send_batches(Instant max_time);

  EventLoop& loop_;
  const Security security_;
  std::unique_ptr<TicketAuthenticator> authenticator_;  // It outlives the streams of connections_.
  ConnectionSet connections_;
  ConnectionOpener opener_;
  StreamWriter writer_;
  StreamReader reader_;
  std::optional<DatagramConnections> datagrams_;
};

}  // namespace tandemkv

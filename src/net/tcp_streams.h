#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "common/byte_buffer.h"
#include "common/types.h"
#include "net/connection_slot.h"
#include "net/credentials.h"
#include "net/inbound_policy.h"
#include "net/transport.h"
#include "runtime/event_loop.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Runs on the event-loop thread, and never from inside a TcpStreams function.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;
  // An outbound connection is established, or an inbound one is accepted and authenticated.
  virtual void handle_open(ConnectionId connection) = 0;
  // input holds all unconsumed bytes and is valid during the call. Returns how many it consumed.
  // The handler must close a connection whose unconsumed input exceeds its protocol's limit, and
  // call expect_message if it leaves an incomplete message.
  virtual std::size_t handle_input(ConnectionId connection, std::string_view input) = 0;
  // Called on the handler of prioritized connections in each iteration, after the input of all
  // others. The output that exists on return is sent before the prioritized ones are read.
  virtual void finish_input() {}
  // The last call for a connection that failed or that the other side closed. An inbound
  // connection gets it only after handle_open.
  virtual void handle_close(ConnectionId connection, const Status& reason) = 0;
};

// Unframed byte streams over TCP, with mutual TLS if security has credentials. Addresses are
// "host:port" or "[ipv6]:port". Functions without a comment behave as those of Transport. An
// inbound connection is not read while its queued output is large. Not thread-safe.
class TcpStreams {
 public:
  // loop must outlive this object. Destruction closes all connections without a callback.
  explicit TcpStreams(EventLoop& loop, Security security = {}, const InboundPolicy& policy = {});
  ~TcpStreams();

  // Returns the bound port, which the kernel chooses if address has port 0. Refuses an address
  // beyond loopback unless security has TLS or a trusted network. Blocks to resolve a host name.
  Result<std::uint16_t> start_listening(const std::string& address, StreamHandler& handler);
  // Not callable from a handler.
  void stop_listening();

  ConnectionId open_connection(const std::string& address, StreamHandler& handler);
  void close_connection(ConnectionId connection);
  // Like close_connection, but keeps the socket until the kernel has taken all queued output.
  void close_after_flush(ConnectionId connection);
  // Closes the connection and delivers reason to handle_close later.
  void fail_connection(ConnectionId connection, Status reason);
  ByteBuffer* get_output(ConnectionId connection);
  // See Transport::adopt_output.
  void adopt_output(ConnectionId connection, ByteBuffer bytes);
  // False once the connection is closed or has failed.
  [[nodiscard]] bool is_open(ConnectionId connection) const;
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId connection) const;
  [[nodiscard]] std::size_t get_unconsumed_bytes(ConnectionId connection) const;
  [[nodiscard]] Rights get_rights(ConnectionId connection) const;
  [[nodiscard]] std::string describe_remote(ConnectionId connection) const;
  // Returns the numeric host of the other side, or an empty string if the connection is closed.
  [[nodiscard]] std::string get_remote_host(ConnectionId connection) const;
  // False if the connection is closed, paused or has too much queued output. handle_input should
  // then return; it gets the unconsumed input again when the connection is readable.
  [[nodiscard]] bool is_readable(ConnectionId connection) const;
  // True if the output exceeds its limit, or the budget has no memory for more of it.
  [[nodiscard]] bool is_output_full(ConnectionId connection) const;
  // Whether the other side's kernel has acknowledged all output, and has sent no reset. Inside
  // handle_close, it refers to the moment of the failure.
  [[nodiscard]] bool is_output_delivered(ConnectionId connection) const;

  // By default a connection fails once the other side has accepted no output for 10 s.
  void disable_send_timeout(ConnectionId connection);
  // Replaces the default of 4 MiB of queued output, beyond which an inbound connection is not read.
  void set_output_limit(ConnectionId connection, std::size_t max_output_bytes);
  // Replaces the default of 256 KiB that the connection is read in one iteration.
  void set_read_limit(ConnectionId connection, std::size_t max_read_bytes);
  // For handle_input: the input that it leaves starts a message of about message_bytes. The rest is
  // read once that much memory is reserved.
  void expect_message(ConnectionId connection, std::size_t message_bytes);
  // Charges the output to the budget now, instead of at the end of the iteration.
  void record_output(ConnectionId connection);
  [[nodiscard]] bool admit_client(ConnectionId connection);
  void admit_to_reserve(ConnectionId connection);
  // The connection is read in every iteration, however many others have input or wait for memory.
  void prioritize_input(ConnectionId connection);
  // While paused, the connection is not read and handle_input is not called. If the other side
  // closes meanwhile, handle_close is called and the unread input is discarded.
  void set_input_paused(ConnectionId connection, bool is_paused);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tandemkv

#pragma once

#include <deque>
#include <vector>

#include "net/connection_set.h"
#include "net/stream_writer.h"

namespace tandemkv {

// Reads sockets and delivers their input to the handlers.
//
// The inbound links between nodes are read after the clients have been answered. Their input is
// the larger part of a node's work, and most requests do not wait for it.
class StreamReader {
 public:
  StreamReader(EventLoop& loop, const InboundPolicy& policy, ConnectionSet& connections,
               StreamWriter& writer)
      : loop_(loop),
        permits_half_close_(policy.permits_half_close),
        connections_(connections),
        scheduler_(connections.get_limiter().get_input_scheduler()),
        writer_(writer) {}

  void add_link(TcpConnection& connection);
  // For an event of a connection that may have input. A link is only queued for read_links.
  void handle_readable(TcpConnection& connection);
  // Returns whether a connection with a datagram stream takes a packet, for handle_stream_input.
  bool reserve_stream_input(TcpConnection& connection);
  void handle_stream_input(TcpConnection& connection, std::string_view bytes);
  // For an error or a hang-up of a connection that is not being read.
  void handle_reset(TcpConnection& connection);
  // Call once per iteration, after its events.
  void read_links();

  // The connections whose deferred input deliver_deferred_input is to deliver again.
  [[nodiscard]] std::vector<ConnectionId>& get_resumed_connections() {
    return resumed_connections_;
  }
  void deliver_deferred_input();

  [[nodiscard]] bool has_work() const {
    return !ready_links_.empty() || !resumed_connections_.empty();
  }

 private:
  void receive_input(TcpConnection& connection);
  // Returns the unconsumed input of connection, in large_input or in shared_input_.
  ByteBuffer& take_input(TcpConnection& connection, ByteBuffer& large_input);
  void queue_link(TcpConnection& link);
  // Returns the readable link that has been queued for the longest time, or null.
  TcpConnection* take_ready_link();
  // Replaces connection.input with the part of input that the handler does not consume.
  void deliver_input(TcpConnection& connection, ByteBuffer& input);
  void handle_read_failure(TcpConnection& connection, const Status& status);

  EventLoop& loop_;
  const bool permits_half_close_;
  ConnectionSet& connections_;
  InputScheduler& scheduler_;
  StreamWriter& writer_;
  ByteBuffer shared_input_;       // The plaintext of the connection that is being read.
  ByteBuffer shared_wire_input_;  // Its TLS records.
  std::vector<ConnectionId> resumed_connections_;
  std::vector<ConnectionId> links_;
  std::deque<ConnectionId> ready_links_;
  StreamHandler* link_handler_ = nullptr;  // Null until the first link.
};

}  // namespace tandemkv

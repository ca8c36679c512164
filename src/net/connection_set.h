#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "net/buffer_pool.h"
#include "net/connection_limiter.h"
#include "net/connection_table.h"
#include "net/credentials.h"
#include "net/datagram_port.h"
#include "net/stream_handler.h"
#include "runtime/event_loop.h"

namespace tandemkv {

// The connections of one TcpStreams with their sockets, subscriptions and memory, from allocation
// to release. Handlers may close or open any connection, so callers look one up again after each
// call of a handler.
class ConnectionSet : public ConnectionTable {
 public:
  // event_handler receives the events of all sockets.
  ConnectionSet(EventLoop& loop, EventLoop::DescriptorHandler& event_handler,
                const Security& security, const InboundPolicy& policy);
  ~ConnectionSet();

  [[nodiscard]] ConnectionLimiter& get_limiter() { return limiter_; }
  [[nodiscard]] BufferPool& get_buffer_pool() { return buffer_pool_; }

  // Call at most once. Destruction does not call handler.
  DatagramPort& open_datagram_port(DatagramPortHandler& handler,
                                   StreamAuthenticator* authenticator);
  // Null unless it was opened.
  [[nodiscard]] DatagramPort* get_datagram_port() const { return datagram_port_.get(); }
  // Sends the packets that datagram streams have queued.
  void send_packets() {
    if (datagram_port_) {
      datagram_port_->send_packets();
    }
  }

  // Returns false if it has failed the connection.
  bool watch_events(TcpConnection& connection, std::uint32_t events);
  // Schedules a send and an update of the subscription.
  void mark_dirty(TcpConnection& connection) {
    if (!std::exchange(connection.is_dirty, true)) {
      dirty_connections_.push_back(connection.id);
    }
  }
  // In the order of mark_dirty. The caller that clears it resets each is_dirty.
  [[nodiscard]] std::vector<ConnectionId>& get_dirty_connections() { return dirty_connections_; }
  // Charges the queued output to the budget.
  void record_output(TcpConnection& connection);

  // Sends as much output as the socket takes. The handler is not called.
  void close_connection(ConnectionId id);
  void free_connection(TcpConnection& connection);
  // The slot stays allocated until report_failures has called handle_close.
  void fail_connection(TcpConnection& connection, Status reason);
  // Fails the oldest unidentified connections while there are too many.
  void fail_displaced_connections();
  // Fails the connections whose memory others need.
  void fail_excess_connections();
  void report_failures();

  [[nodiscard]] Instant get_deadline() const {
    return dirty_connections_.empty() && failures_.empty() ? limiter_.get_deadline() : Instant();
  }
  // Closes the socket, if it has one, and keeps the connection.
  void detach_socket(TcpConnection& connection);

 private:
  void close_socket(TcpConnection& connection);

  EventLoop& loop_;
  EventLoop::DescriptorHandler& event_handler_;
  const Security& security_;
  ConnectionLimiter limiter_;
  BufferPool buffer_pool_;
  std::unique_ptr<DatagramPort> datagram_port_;
  std::vector<ConnectionId> dirty_connections_;
  std::vector<std::pair<ConnectionId, Status>> failures_;
};

}  // namespace tandemkv

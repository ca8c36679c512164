#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "net/connection_opener.h"
#include "net/connection_set.h"
#include "net/stream_mover.h"
#include "net/stream_reader.h"
#include "net/ticket_authenticator.h"

namespace tandemkv {

// Lets connections use a datagram stream in place of a TCP socket. Everything above the socket
// stays the same: buffers, batches, memory accounts and limits.
class DatagramConnections final : private DatagramPortHandler {
 public:
  // authenticator may be null.
  DatagramConnections(EventLoop& loop, ConnectionSet& connections, ConnectionOpener& opener,
                      StreamReader& reader, TicketAuthenticator* authenticator);

  Status start_listening(const std::string& address, StreamHandler& handler);
  // Uses TCP if the node does not accept a stream. No byte has been sent by then.
  ConnectionId open_connection(const std::string& address, NodeId target, StreamHandler& handler);
  // Call once per iteration, and at get_deadline.
  void resume_waiting_connections();
  [[nodiscard]] Instant get_deadline() const {
    return waiting_connections_.empty() ? Instant::max() : ticket_deadline_;
  }
  [[nodiscard]] StreamMover& get_mover() { return mover_; }
  void add_metrics(MetricList& list) const;

 private:
  bool open_stream(TcpConnection& connection);
  void open_stream_or_socket(TcpConnection& connection);
  bool retry_stream(TcpConnection& connection);
  [[nodiscard]] bool is_udp_blocked() const;
  [[nodiscard]] bool is_ticket_expected() const;

  void prefetch_owners(std::span<const ConnectionId> owners) override;
  ConnectionId accept_stream(const DatagramStream& stream) override;
  void handle_stream_open(ConnectionId owner) override;
  bool accepts_stream_input(ConnectionId owner) override;
  void handle_stream_input(ConnectionId owner, std::string_view bytes) override;
  void handle_stream_writable(ConnectionId owner) override;
  void handle_stream_stall(ConnectionId owner) override;
  void handle_stream_end(ConnectionId owner, StreamEnd reason) override;

  EventLoop& loop_;
  ConnectionSet& connections_;
  ConnectionOpener& opener_;
  StreamReader& reader_;
  DatagramPort& port_;
  StreamMover mover_;
  const TicketAuthenticator* const authenticator_;
  // A client's first connection fetches a ticket. Those that follow wait for it, since otherwise a
  // client that starts under load would keep TCP to every node.
  ConnectionId ticket_connection_ = ConnectionId::None;
  Instant ticket_deadline_;
  std::vector<ConnectionId> waiting_connections_;
  StreamHandler* inbound_handler_ = nullptr;
  bool has_opened_stream_ = false;
  ConnectionId unanswered_connection_ = ConnectionId::None;  // The last whose Open timed out.
  Instant unanswered_time_;
  std::uint64_t fallback_count_ = 0;
};

}  // namespace tandemkv

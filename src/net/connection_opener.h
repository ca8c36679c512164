#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <utility>

#include "net/connection_set.h"
#include "net/handshake_runner.h"
#include "net/listener.h"
#include "net/resolver.h"
#include "net/tls_rotation.h"

namespace tandemkv {

// Accepts and connects sockets, and authenticates the other side until handle_open, and again after
// a change of the credentials.
class ConnectionOpener {
 public:
  using StreamOpener = std::function<bool(TcpConnection&, const Endpoint&)>;

  ConnectionOpener(EventLoop& loop, const Security& security, ConnectionSet& connections);

  // See TcpStreams for these three.
  Result<std::uint16_t> start_listening(const std::string& address, StreamHandler& handler);
  void stop_listening() { listeners_.clear(); }
  // If open_stream returns true, the connection has a datagram stream and needs no socket.
  ConnectionId open_connection(const std::string& address, StreamHandler& handler,
                               StreamOpener open_stream = {});

  // retry_stream is called once a socket has connected, and returns true if it has replaced that.
  void set_stream_retry(std::function<bool(TcpConnection&)> retry_stream) {
    retry_stream_ = std::move(retry_stream);
  }

  // The steps that DatagramConnections and StreamMover share.
  [[nodiscard]] Result<Endpoint> resolve_listener_address(const std::string& address) const {
    return resolve_guarded_address(address, security_);
  }
  TcpConnection& allocate_connection(StreamHandler& handler);
  TcpConnection& add_inbound_connection(StreamHandler& handler, std::optional<int> descriptor);
  void connect_socket(TcpConnection& connection, const Endpoint& endpoint);
  void report_open(TcpConnection& connection);
  // Also moves the TLS session and its unsent records. Precondition: destination has neither.
  void transfer_socket(TcpConnection& source, TcpConnection& destination);

  // For an event in Phase::Connecting.
  void finish_connecting(TcpConnection& connection);
  // For input in Phase::Handshaking.
  void continue_handshake(TcpConnection& connection) { handshakes_->queue_step(connection); }
  // See Transport.
  [[nodiscard]] std::size_t get_handshake_count() const;

  // Fails the setups that have timed out, and follows the credentials.
  void run_timers();
  [[nodiscard]] Instant get_deadline() const {
    return std::min(setup_deadlines_.empty() ? Instant::max() : setup_deadlines_.front().second,
                    rotation_ ? rotation_->get_deadline() : Instant::max());
  }

 private:
  void accept_connection(FileDescriptor socket, StreamHandler& handler);
  void connect_endpoint(ConnectionId id, const Result<Endpoint>& endpoint,
                        const StreamOpener& open_stream);
  void start_session(TcpConnection& connection);

  EventLoop& loop_;
  const Security& security_;
  ConnectionSet& connections_;
  Resolver resolver_;
  std::function<bool(TcpConnection&)> retry_stream_;
  std::list<Listener> listeners_;
  std::deque<std::pair<ConnectionId, Instant>> setup_deadlines_;  // In ascending order.
  std::optional<TlsRotation> rotation_;                           // Empty without TLS.
  std::optional<HandshakeRunner> handshakes_;                     // Likewise.
};

}  // namespace tandemkv

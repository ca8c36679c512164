#include "net/connection_opener.h"

#include <cerrno>
#include <utility>

#include "net/socket.h"

namespace tandemkv {
namespace {

// Covers the name lookup and the TCP and TLS handshakes.
constexpr Duration setup_timeout = std::chrono::seconds(10);

// In a burst, this process can take longer than setup_timeout to reach a handshake. Closing it
// would only add the work of its repetition, so just the delays of the other side count.
bool is_delayed_locally(const TcpConnection& connection, Instant now) {
  return connection.phase == TcpConnection::Phase::Handshaking &&
         !is_closed_by_remote(connection.socket) &&
         (connection.is_paused || has_unread_input(connection.socket) ||
          (connection.total_received_bytes > 0 &&
           now < connection.first_handshake_time + setup_timeout));
}

}  // namespace

ConnectionOpener::ConnectionOpener(EventLoop& loop, const Security& security,
                                   ConnectionSet& connections)
    : loop_(loop), security_(security), connections_(connections), resolver_(loop) {
  if (security.credentials) {
    rotation_.emplace(*security.credentials, connections.get_slots());
    handshakes_.emplace(loop, security, connections, *rotation_, [this](TcpConnection& connection) {
      rotation_->update_connection(connection);
      report_open(connection);
    });
  }
}

Result<std::uint16_t> ConnectionOpener::start_listening(const std::string& address,
                                                        StreamHandler& handler) {
  Result<FileDescriptor> socket = open_guarded_listener(address, security_);
  if (!socket.is_ok()) {
    return socket.get_status();
  }
  const std::uint16_t port = get_local_port(*socket);
  listeners_.emplace_back(loop_, std::move(*socket), [this, &handler](FileDescriptor accepted) {
    accept_connection(std::move(accepted), handler);
  });
  return port;
}

ConnectionId ConnectionOpener::open_connection(const std::string& address, StreamHandler& handler,
                                               StreamOpener open_stream) {
  const ConnectionId id = allocate_connection(handler).id;
  if (const std::optional<Endpoint> endpoint = parse_endpoint(address)) {
    connect_endpoint(id, *endpoint, open_stream);
  } else {
    resolver_.resolve_address(address, [this, id, open_stream = std::move(open_stream)](
                                           const Result<std::vector<Endpoint>>& result) {
      connect_endpoint(id, result.is_ok() ? Result<Endpoint>(result->front()) : result.get_status(),
                       open_stream);
    });
  }
  return id;
}

void ConnectionOpener::finish_connecting(TcpConnection& connection) {
  if (const int error_number = take_socket_error(connection.socket)) {
    connections_.fail_connection(connection, make_socket_error("cannot connect", error_number));
  } else if (!retry_stream_ || !retry_stream_(connection)) {
    start_session(connection);
  }
}

std::size_t ConnectionOpener::get_handshake_count() const {
  DatagramPort* const port = connections_.get_datagram_port();
  return (handshakes_ ? handshakes_->get_client_step_count() : 0) +
         (port != nullptr ? port->get_endpoint().get_request_count() : 0);
}

void ConnectionOpener::run_timers() {
  const Instant now = loop_.get_time();
  for (; !setup_deadlines_.empty(); setup_deadlines_.pop_front()) {
    const auto [id, deadline] = setup_deadlines_.front();
    if (TcpConnection* connection = connections_.find_connection(id);
        connection != nullptr && connection->phase != TcpConnection::Phase::Open) {
      if (now < deadline) {
        break;
      }
      if (is_delayed_locally(*connection, now)) {
        setup_deadlines_.emplace_back(id, now + setup_timeout);
      } else {
        connections_.fail_connection(*connection, make_socket_error("cannot connect", ETIMEDOUT));
      }
    }
  }
  if (!rotation_ || now < rotation_->get_deadline()) {
    return;
  }
  for (auto& [connection, error] : rotation_->run_pending_work(now)) {
    // Two actions can name one connection.
    if (connection == nullptr || connection->phase != TcpConnection::Phase::Open) {
      continue;
    }
    if (error.is_ok()) {
      connections_.mark_dirty(*connection);
    } else {
      connections_.fail_connection(*connection, std::move(error));
    }
  }
}

TcpConnection& ConnectionOpener::allocate_connection(StreamHandler& handler) {
  TcpConnection& connection = connections_.allocate_slot();
  connection.handler = &handler;
  loop_.update_time();  // The caller may be outside an iteration.
  setup_deadlines_.emplace_back(connection.id, loop_.get_time() + setup_timeout);
  return connection;
}

TcpConnection& ConnectionOpener::add_inbound_connection(StreamHandler& handler,
                                                        std::optional<int> descriptor) {
  TcpConnection& connection = allocate_connection(handler);
  connection.is_inbound = true;
  connections_.get_limiter().add_connection(connection, descriptor);
  connections_.fail_displaced_connections();
  return connection;
}

void ConnectionOpener::accept_connection(FileDescriptor socket, StreamHandler& handler) {
  TcpConnection& connection = add_inbound_connection(handler, socket.get_number());
  connections_.attach_socket(connection, std::move(socket));
  if (connections_.watch_events(connection, EPOLLIN)) {
    start_session(connection);
  }
}

void ConnectionOpener::connect_endpoint(ConnectionId id, const Result<Endpoint>& endpoint,
                                        const StreamOpener& open_stream) {
  TcpConnection* connection = connections_.find_connection(id);
  if (connection == nullptr) {
    return;
  }
  if (!endpoint.is_ok()) {
    connections_.fail_connection(*connection, endpoint.get_status());
  } else if (!open_stream || !open_stream(*connection, *endpoint)) {
    connect_socket(*connection, *endpoint);
  }
}

void ConnectionOpener::connect_socket(TcpConnection& connection, const Endpoint& endpoint) {
  if (Result<FileDescriptor> socket = start_connecting(endpoint); socket.is_ok()) {
    connections_.attach_socket(connection, std::move(*socket));
    connections_.watch_events(connection, EPOLLOUT);
  } else {
    connections_.fail_connection(connection, socket.get_status());
  }
}

void ConnectionOpener::transfer_socket(TcpConnection& source, TcpConnection& destination) {
  connections_.attach_socket(destination, std::exchange(source.socket, {}));
  destination.watched_events = source.watched_events;
  destination.tls = std::move(source.tls);
  destination.wire_output = std::move(source.wire_output);
  destination.sent_bytes = std::exchange(source.sent_bytes, 0);
  connections_.get_limiter().record_session(destination);
  connections_.mark_dirty(destination);
  if (rotation_) {
    rotation_->adopt_session(destination);
  }
}

void ConnectionOpener::start_session(TcpConnection& connection) {
  if (!rotation_) {
    report_open(connection);
    return;
  }
  connection.phase = TcpConnection::Phase::Handshaking;
  if (!connection.is_inbound) {
    handshakes_->queue_step(connection);
  }
}

void ConnectionOpener::report_open(TcpConnection& connection) {
  connection.phase = TcpConnection::Phase::Open;
  connections_.mark_dirty(connection);
  connection.handler->handle_open(connection.id);
}

}  // namespace tandemkv

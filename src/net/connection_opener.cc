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
  return connection.is_inbound && !is_closed_by_remote(connection.socket) &&
         (has_unread_input(connection.socket) ||
          (connection.total_received_bytes > 0 &&
           now < connection.first_handshake_time + setup_timeout));
}

}  // namespace

ConnectionOpener::ConnectionOpener(EventLoop& loop, const Security& security,
                                   ConnectionSet& connections)
    : loop_(loop), security_(security), connections_(connections), resolver_(loop) {
  if (security.credentials) {
    rotation_.emplace(*security.credentials, connections.get_slots());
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

ConnectionId ConnectionOpener::open_connection(const std::string& address, StreamHandler& handler) {
  const ConnectionId id = allocate_connection(handler).id;
  if (const std::optional<Endpoint> endpoint = parse_endpoint(address)) {
    connect_endpoint(id, *endpoint);
  } else {
    resolver_.resolve_address(address, [this, id](const Result<std::vector<Endpoint>>& result) {
      connect_endpoint(id,
                       result.is_ok() ? Result<Endpoint>(result->front()) : result.get_status());
    });
  }
  return id;
}

void ConnectionOpener::finish_connecting(TcpConnection& connection) {
  if (const int error_number = take_socket_error(connection.socket)) {
    connections_.fail_connection(connection, make_socket_error("cannot connect", error_number));
  } else {
    start_session(connection);
  }
}

void ConnectionOpener::check_handshake(TcpConnection& connection) {
  if (connection.first_handshake_time == Instant()) {
    connection.first_handshake_time = loop_.get_time();
  }
  if (connection.tls->is_established()) {
    rotation_->update_connection(connection);
    report_open(connection);
  }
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
  if (auto [connection, error] = rotation_->run_pending_work(now); !error.is_ok()) {
    connections_.fail_connection(*connection, std::move(error));
  } else if (connection != nullptr) {
    connections_.mark_dirty(*connection);
  }
}

TcpConnection& ConnectionOpener::allocate_connection(StreamHandler& handler) {
  TcpConnection& connection = connections_.allocate_slot();
  connection.handler = &handler;
  loop_.update_time();  // The caller may be outside an iteration.
  setup_deadlines_.emplace_back(connection.id, loop_.get_time() + setup_timeout);
  return connection;
}

void ConnectionOpener::accept_connection(FileDescriptor socket, StreamHandler& handler) {
  TcpConnection& connection = allocate_connection(handler);
  connection.is_inbound = true;
  if (TcpConnection* displaced = connections_.find_slot(
          connections_.get_limiter().add_connection(connection, socket.get_number()))) {
    connections_.fail_connection(*displaced,
                                 {ErrorCode::Overloaded, "a newer connection displaced it"});
  }
  connections_.attach_socket(connection, std::move(socket));
  if (connections_.watch_events(connection, EPOLLIN)) {
    start_session(connection);
  }
}

void ConnectionOpener::connect_endpoint(ConnectionId id, const Result<Endpoint>& endpoint) {
  TcpConnection* connection = connections_.find_connection(id);
  if (connection == nullptr) {
    return;
  }
  Result<FileDescriptor> socket =
      endpoint.is_ok() ? start_connecting(*endpoint) : endpoint.get_status();
  if (socket.is_ok()) {
    connections_.attach_socket(*connection, std::move(*socket));
    connections_.watch_events(*connection, EPOLLOUT);
  } else {
    connections_.fail_connection(*connection, socket.get_status());
  }
}

void ConnectionOpener::start_session(TcpConnection& connection) {
  if (!rotation_) {
    report_open(connection);
    return;
  }
  // A program that used OpenSSL before it loaded this library still has OpenSSL's exit handler.
  if (OPENSSL_init_ssl(0, nullptr) != 1) {
    connections_.fail_connection(connection, {ErrorCode::Unavailable, "OpenSSL was shut down"});
    return;
  }
  connection.phase = TcpConnection::Phase::Handshaking;
  connection.tls = std::make_unique<TlsSession>(rotation_->get_context(), connection.is_inbound);
  connections_.mark_dirty(connection);
  ByteBuffer unused_plaintext;
  if (Status status = connection.tls->decrypt_input({}, unused_plaintext, connection.wire_output);
      !status.is_ok()) {
    connections_.fail_connection(connection, std::move(status));
  }
}

void ConnectionOpener::report_open(TcpConnection& connection) {
  connection.phase = TcpConnection::Phase::Open;
  connections_.mark_dirty(connection);
  connection.handler->handle_open(connection.id);
}

}  // namespace tandemkv

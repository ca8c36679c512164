#include "net/connection_set.h"

#include <cerrno>

#include "net/socket.h"

namespace tandemkv {
namespace {

// The state of a connection, with its allowance of input.
constexpr std::size_t connection_bytes = kibibyte + InputScheduler::allowance_bytes;

}  // namespace

ConnectionSet::ConnectionSet(EventLoop& loop, EventLoop::DescriptorHandler& event_handler,
                             const Security& security, const InboundPolicy& policy)
    : loop_(loop),
      event_handler_(event_handler),
      security_(security),
      limiter_(policy, connection_bytes + policy.handler_bytes, get_descriptor_limit()) {}

// The accounts of the connections refer to limiter_, which is destroyed before the base class.
ConnectionSet::~ConnectionSet() {
  for (const auto& connection : get_slots()) {
    close_socket(*connection);
    *connection = {};
  }
}

DatagramPort& ConnectionSet::open_datagram_port(DatagramPortHandler& handler,
                                                StreamAuthenticator* authenticator) {
  return *(datagram_port_ = std::make_unique<DatagramPort>(loop_, handler, authenticator));
}

bool ConnectionSet::watch_events(TcpConnection& connection, std::uint32_t events) {
  if (connection.stream != nullptr) {
    if (connection.stream->has_discarded_input() && (events & EPOLLIN) != 0 &&
        !connection.has_deferred_input) {
      connection.datagram_endpoint->resume_input(*connection.stream);
    }
    return true;
  }
  if (std::exchange(connection.watched_events, events) == events ||
      loop_.watch_descriptor(connection.socket.get_number(), events, event_handler_)) {
    return true;
  }
  fail_connection(connection, make_socket_error("cannot watch the socket", errno));
  return false;
}

void ConnectionSet::record_output(TcpConnection& connection) {
  limiter_.record_output(connection);
  limiter_.spill_output(get_slots(), buffer_pool_, loop_.get_time());
}

void ConnectionSet::close_connection(ConnectionId id) {
  if (TcpConnection* connection = find_slot(id)) {
    connection->send_output(buffer_pool_);
    free_connection(*connection);
    send_packets();  // No iteration may follow.
  }
}

void ConnectionSet::free_connection(TcpConnection& connection) {
  close_socket(connection);
  free_slot(connection);
}

void ConnectionSet::fail_connection(TcpConnection& connection, Status reason) {
  if (security_.credentials && connection.is_inbound && reason.code == ErrorCode::Unauthorized) {
    security_.credentials->record_rejection(loop_.get_time(), connection.describe_remote(), reason);
  }
  connection.send_output(buffer_pool_);
  if (connection.handler == nullptr ||
      (connection.is_inbound && connection.phase != TcpConnection::Phase::Open)) {
    free_connection(connection);
    return;
  }
  close_socket(connection);
  failures_.emplace_back(connection.id, std::move(reason));
}

void ConnectionSet::fail_displaced_connections() {
  while (TcpConnection* connection = find_slot(limiter_.find_displaced_connection())) {
    fail_connection(*connection, {ErrorCode::Overloaded, "a newer connection displaced it"});
  }
}

void ConnectionSet::fail_excess_connections() {
  for (const auto& [id, reason] : limiter_.find_excess_connections(get_slots(), loop_.get_time())) {
    fail_connection(*find_slot(id), {ErrorCode::Overloaded, reason});
  }
}

void ConnectionSet::report_failures() {
  for (const auto& [id, reason] : std::exchange(failures_, {})) {
    if (TcpConnection* connection = find_slot(id)) {
      connection->handler->handle_close(id, reason);
      close_connection(id);
    }
  }
}

void ConnectionSet::close_socket(TcpConnection& connection) {
  connection.phase = TcpConnection::Phase::Failed;
  limiter_.remove_connection(connection);
  if (connection.stream != nullptr) {
    connection.datagram_endpoint->close_stream(*std::exchange(connection.stream, nullptr));
  }
  detach_socket(connection);
}

void ConnectionSet::detach_socket(TcpConnection& connection) {
  if (connection.socket.is_open()) {
    loop_.unwatch_descriptor(connection.socket.get_number());
    connection.socket = {};
    connection.watched_events = 0;
  }
}

}  // namespace tandemkv

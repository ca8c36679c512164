#include "net/datagram_connections.h"

#include <cerrno>

#include "common/metric_list.h"
#include "common/prefetch.h"

namespace tandemkv {
namespace {

// Four Opens, and far less than the timeout of a request.
constexpr Duration open_timeout = std::chrono::milliseconds(300);
// Both attempts leave a second for TCP, before the client closes the connection as silent.
constexpr Duration second_open_timeout = std::chrono::milliseconds(700);
constexpr Duration ticket_timeout = std::chrono::milliseconds(500);
constexpr Duration udp_retest_interval = std::chrono::minutes(1);

Status describe_stream_end(StreamEnd reason) {
  switch (reason) {
    case StreamEnd::Reset:
      return {ErrorCode::IoError, "the other side closed the connection"};
    case StreamEnd::Unreachable:
      return make_socket_error("cannot send", ECONNREFUSED);
    case StreamEnd::Timeout:
      return make_socket_error("cannot send", ETIMEDOUT);
    case StreamEnd::Revoked:
      break;
  }
  return {ErrorCode::Unavailable, "the credentials no longer trust the other side"};
}

}  // namespace

DatagramConnections::DatagramConnections(EventLoop& loop, ConnectionSet& connections,
                                         ConnectionOpener& opener, StreamReader& reader,
                                         TicketAuthenticator* authenticator)
    : loop_(loop),
      connections_(connections),
      opener_(opener),
      reader_(reader),
      port_(connections.open_datagram_port(*this, authenticator)),
      mover_(loop, connections, opener),
      authenticator_(authenticator) {
  opener.set_stream_retry([this](TcpConnection& connection) { return retry_stream(connection); });
}

Status DatagramConnections::start_listening(const std::string& address, StreamHandler& handler) {
  inbound_handler_ = &handler;
  const Result<Endpoint> endpoint = opener_.resolve_listener_address(address);
  return endpoint.is_ok() ? port_.start_listening(*endpoint) : endpoint.get_status();
}

ConnectionId DatagramConnections::open_connection(const std::string& address, NodeId target,
                                                  StreamHandler& handler) {
  return opener_.open_connection(
      address, handler, [this, target](TcpConnection& connection, const Endpoint& endpoint) {
        connection.stream_origin = std::make_unique<StreamOrigin>(StreamOrigin{endpoint, target});
        if (is_ticket_expected()) {
          waiting_connections_.push_back(connection.id);
          return true;
        }
        if (authenticator_ != nullptr && authenticator_->lacks_ticket() &&
            (connections_.find_connection(ticket_connection_) == nullptr ||
             loop_.get_time() >= ticket_deadline_ + udp_retest_interval)) {
          ticket_connection_ = connection.id;
          ticket_deadline_ = loop_.get_time() + ticket_timeout;
        }
        return open_stream(connection);
      });
}

// A ticket precedes the node's first frame. A node without X25519 issues none.
bool DatagramConnections::is_ticket_expected() const {
  const TcpConnection* const connection = connections_.find_connection(ticket_connection_);
  return loop_.get_time() < ticket_deadline_ && connection != nullptr &&
         !connection->has_delivered_input && authenticator_->lacks_ticket();
}

void DatagramConnections::resume_waiting_connections() {
  if (waiting_connections_.empty() || is_ticket_expected()) {
    return;
  }
  for (const ConnectionId id : std::exchange(waiting_connections_, {})) {
    if (TcpConnection* const connection = connections_.find_connection(id)) {
      open_stream_or_socket(*connection);
    }
  }
}

void DatagramConnections::add_metrics(MetricList& list) const {
  port_.add_metrics(list);
  list.add_counter("datagram_fallbacks_total", "Connections that tried TCP for lack of a stream",
                   fallback_count_);
  list.add_counter("datagram_moves_total", "Busy connections that moved to TCP",
                   mover_.get_move_count());
}

bool DatagramConnections::open_stream(TcpConnection& connection) {
  StreamOrigin& origin = *connection.stream_origin;
  const DatagramAddress address = make_datagram_address(origin.address);
  const Duration timeout = origin.open_count++ == 0 ? open_timeout : second_open_timeout;
  if (is_udp_blocked() || !port_.open_socket(address)) {
    ++fallback_count_;
    return false;
  }
  connection.datagram_endpoint = &port_.get_endpoint();
  connection.stream =
      port_.get_endpoint().open_stream(address, origin.target, connection.id, timeout);
  fallback_count_ += connection.stream != nullptr ? 0 : 1;
  return connection.stream != nullptr;
}

void DatagramConnections::open_stream_or_socket(TcpConnection& connection) {
  if (!open_stream(connection)) {
    opener_.connect_socket(connection, connection.stream_origin->address);
  }
}

// The Opens may have been sent before the node's machine or network returned. After such an outage,
// most clients would otherwise stay on TCP.
bool DatagramConnections::retry_stream(TcpConnection& connection) {
  const StreamOrigin* const origin = connection.stream_origin.get();
  if (!has_opened_stream_ || origin == nullptr || !origin->is_unanswered ||
      origin->open_count > 1) {
    return false;
  }
  connections_.detach_socket(connection);
  open_stream_or_socket(connection);
  return true;
}

// A node that is down answers no Open either, but TCP does not reach it.
bool DatagramConnections::is_udp_blocked() const {
  const TcpConnection* const connection = connections_.find_connection(unanswered_connection_);
  return !has_opened_stream_ && connection != nullptr &&
         connection->phase == TcpConnection::Phase::Open &&
         loop_.get_time() < unanswered_time_ + udp_retest_interval;
}

void DatagramConnections::prefetch_owners(std::span<const ConnectionId> owners) {
  const ConnectionTable::Slots& slots = connections_.get_slots();
  for (const ConnectionId owner : owners) {
    prefetch_line(&slots[get_slot_index(owner)]);
    if (inbound_handler_ != nullptr) {
      inbound_handler_->prefetch_connection(owner);
    }
  }
  for (const ConnectionId owner : owners) {
    prefetch_object(&connections_.get_connection(owner));
  }
  for (const ConnectionId owner : owners) {
    prefetch_object(connections_.get_connection(owner).account.get());
  }
}

ConnectionId DatagramConnections::accept_stream(const DatagramStream& stream) {
  TcpConnection& connection = opener_.add_inbound_connection(*inbound_handler_, std::nullopt);
  connection.datagram_endpoint = &port_.get_endpoint();
  connection.stream = &stream;
  connections_.get_limiter().record_session(connection);
  return connection.id;
}

void DatagramConnections::handle_stream_open(ConnectionId owner) {
  has_opened_stream_ = true;
  opener_.report_open(connections_.get_connection(owner));
}

bool DatagramConnections::accepts_stream_input(ConnectionId owner) {
  return reader_.reserve_stream_input(connections_.get_connection(owner));
}

void DatagramConnections::handle_stream_input(ConnectionId owner, std::string_view bytes) {
  TcpConnection& connection = connections_.get_connection(owner);
  if (!connection.is_inbound) {
    mover_.check_traffic(connection);
  }
  reader_.handle_stream_input(connection, bytes);
}

void DatagramConnections::handle_stream_writable(ConnectionId owner) {
  TcpConnection& connection = connections_.get_connection(owner);
  if (!connection.is_inbound) {
    mover_.check_traffic(connection);
  }
  connections_.mark_dirty(connection);
}

void DatagramConnections::handle_stream_stall(ConnectionId owner) {
  connections_.get_connection(owner).handler->handle_stall(owner);
}

void DatagramConnections::handle_stream_end(ConnectionId owner, StreamEnd reason) {
  TcpConnection& connection = connections_.get_connection(owner);
  connection.stream = nullptr;
  if (connection.phase != TcpConnection::Phase::Connecting) {
    connections_.fail_connection(connection, describe_stream_end(reason));
    return;
  }
  if (reason == StreamEnd::Timeout) {
    connection.stream_origin->is_unanswered = true;
    unanswered_connection_ = owner;
    unanswered_time_ = loop_.get_time();
  }
  ++fallback_count_;
  opener_.connect_socket(connection, connection.stream_origin->address);
}

}  // namespace tandemkv

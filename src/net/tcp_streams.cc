#include "net/tcp_streams.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "common/prefetch.h"
#include "net/socket.h"

namespace tandemkv {

using Phase = TcpConnection::Phase;

TcpStreams::TcpStreams(EventLoop& loop, Security security, const InboundPolicy& policy)
    : loop_(loop),
      security_(std::move(security)),
      connections_(loop, *this, security_, policy),
      opener_(loop, security_, connections_),
      writer_(loop, connections_),
      reader_(loop, policy, connections_, writer_) {
  loop_.add_io_hook(*this);
}

TcpStreams::~TcpStreams() { loop_.remove_io_hook(*this); }

Result<std::uint16_t> TcpStreams::start_listening(const std::string& address,
                                                  StreamHandler& handler) {
  return opener_.start_listening(address, handler);
}

void TcpStreams::stop_listening() { opener_.stop_listening(); }

DatagramConnections& TcpStreams::enable_datagrams(NodeId node_id) {
  if (security_.credentials) {
    authenticator_ = std::make_unique<TicketAuthenticator>(loop_, *security_.credentials, node_id);
  }
  return datagrams_.emplace(loop_, connections_, opener_, reader_, authenticator_.get());
}

ConnectionId TcpStreams::open_connection(const std::string& address, StreamHandler& handler) {
  return opener_.open_connection(address, handler);
}

void TcpStreams::close_connection(ConnectionId id) { connections_.close_connection(id); }

void TcpStreams::close_after_flush(ConnectionId id) {
  TcpConnection* const connection = connections_.find_slot(id);
  if (connection == nullptr || connection->handler == nullptr) {
    return;
  }
  if (connection->phase == Phase::Open) {
    connection->handler = nullptr;
    connection->is_paused = true;
    connections_.mark_dirty(*connection);
  } else {
    connections_.close_connection(id);
  }
}

void TcpStreams::fail_connection(ConnectionId id, Status reason) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connections_.fail_connection(*connection, std::move(reason));
  }
}

ByteBuffer* TcpStreams::get_output(ConnectionId id) {
  TcpConnection* const connection = connections_.find_connection(id);
  if (connection == nullptr) {
    return nullptr;
  }
  connection->has_new_item = true;
  return &writer_.open_output(*connection);
}

ByteBuffer* TcpStreams::get_timed_output(ConnectionId id, Duration max_delay) {
  TcpConnection* const connection = connections_.find_connection(id);
  if (connection == nullptr) {
    return nullptr;
  }
  connection->batch_timer.add_deadline(loop_.get_time(), max_delay);
  return &writer_.open_output(*connection);
}

void TcpStreams::set_batch_timing(ConnectionId id, BatchTiming timing) {
  if (id == ConnectionId::None) {
    writer_.get_batches().set_inbound_timing(timing);
  } else if (TcpConnection* connection = connections_.find_connection(id)) {
    connection->batch_timing = timing;
  }
}

bool TcpStreams::has_waiting_batch() const { return !writer_.get_batches().is_empty(); }

void TcpStreams::send_waiting_batches() { send_batches(Instant::max()); }

void TcpStreams::adopt_output(ConnectionId id, ByteBuffer bytes) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connection->adopt_output(std::move(bytes));
    connections_.mark_dirty(*connection);
  }
}

bool TcpStreams::is_open(ConnectionId id) const {
  return connections_.find_connection(id) != nullptr;
}

bool TcpStreams::is_handshaking(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr &&
         (connection->phase == Phase::Handshaking ||
          (connection->stream != nullptr &&
           connection->datagram_endpoint->is_node_busy(*connection->stream)));
}

std::size_t TcpStreams::get_queued_bytes(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr ? connection->get_queued_bytes() : 0;
}

std::size_t TcpStreams::get_unconsumed_bytes(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr ? connection->input.get_size() : 0;
}

Rights TcpStreams::get_rights(ConnectionId id) const {
  if (!security_.credentials) {
    return {};
  }
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr && (connection->tls || (connection->stream != nullptr &&
                                                       connection->stream->get_cipher() != nullptr))
             ? connection->get_rights()
             : no_rights;
}

std::string TcpStreams::describe_remote(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr ? connection->describe_remote() : "a closed connection";
}

std::string TcpStreams::get_host(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr ? get_remote_host(connection->socket) : "";
}

bool TcpStreams::is_readable(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr && connection->is_readable();
}

bool TcpStreams::may_have_unseen_end(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection == nullptr ||
         (!connection->is_readable() && may_have_input_ended(connection->socket));
}

bool TcpStreams::is_output_full(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr && connection->is_output_full();
}

bool TcpStreams::has_spilled_output(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr && connection->spill_file.get_unsent_bytes() > 0;
}

bool TcpStreams::is_output_delivered(ConnectionId id) const {
  const TcpConnection* connection = connections_.find_connection(id);
  return connection != nullptr && connection->is_output_delivered();
}

void TcpStreams::disable_send_timeout(ConnectionId id) {
  if (const TcpConnection* connection = connections_.find_connection(id)) {
    tandemkv::disable_send_timeout(connection->socket);
  }
}

void TcpStreams::set_output_limit(ConnectionId id, std::size_t max_output_bytes) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connection->max_output_bytes = max_output_bytes;
  }
}

bool TcpStreams::has_input_waiters() {
  return connections_.get_limiter().get_input_scheduler().has_waiters();
}

void TcpStreams::require_input_reservations(ConnectionId id) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connections_.get_limiter().open_account(*connection);
    connection->max_output_bytes = SIZE_MAX;
  }
}

void TcpStreams::set_read_limit(ConnectionId id, std::size_t max_read_bytes) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connection->max_read_bytes = max_read_bytes;
  }
}

void TcpStreams::expect_message(ConnectionId id, std::size_t message_bytes) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connection->message_bytes = message_bytes;
  }
}

void TcpStreams::record_output(ConnectionId id) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connections_.record_output(*connection);
  }
}

bool TcpStreams::admit_client(ConnectionId id) {
  TcpConnection* const connection = connections_.find_connection(id);
  return connection != nullptr && connections_.get_limiter().admit_client(*connection);
}

void TcpStreams::admit_to_reserve(ConnectionId id) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    connections_.get_limiter().admit_to_reserve(*connection);
  }
}

void TcpStreams::prioritize_input(ConnectionId id) {
  if (TcpConnection* connection = connections_.find_connection(id)) {
    reader_.add_link(*connection);
  }
}

void TcpStreams::set_input_paused(ConnectionId id, bool is_paused) {
  TcpConnection* const connection = connections_.find_connection(id);
  if (connection == nullptr || std::exchange(connection->is_paused, is_paused) == is_paused ||
      is_paused) {
    return;  // A paused connection is unsubscribed only when input arrives, which saves two calls.
  }
  connection->has_deferred_input = !connection->input.is_empty();
  connections_.mark_dirty(*connection);
}

void TcpStreams::prefetch_descriptor(int descriptor, int depth) {
  const TcpConnection& connection = connections_.get_by_descriptor(descriptor);
  if (depth == 0) {
    prefetch_object(&connection);
  } else if (connection.serves_client() && connection.phase == Phase::Open &&
             connection.handler != nullptr) {
    prefetch_object(connection.account.get());
    prefetch_line(&connections_.get_slots()[get_slot_index(connection.id)]);
    connection.handler->prefetch_connection(connection.id);
  }
}

void TcpStreams::handle_events(int descriptor, std::uint32_t events) {
  TcpConnection& connection = connections_.get_by_descriptor(descriptor);
  if (connection.phase == Phase::Connecting) {
    opener_.finish_connecting(connection);
  } else if (!connection.awaits_input() && (events & (EPOLLERR | EPOLLHUP)) != 0) {
    reader_.handle_reset(connection);
  } else if (connection.phase == Phase::Handshaking && events != EPOLLOUT) {
    opener_.continue_handshake(connection);
  } else {
    if ((events & EPOLLOUT) != 0 || !connection.is_readable()) {
      connections_.mark_dirty(connection);
    }
    if (events != EPOLLOUT) {
      reader_.handle_readable(connection);
    }
  }
}

Instant TcpStreams::get_deadline() const {
  DatagramPort* const port = connections_.get_datagram_port();
  return reader_.has_work()
             ? Instant()
             : std::min({connections_.get_deadline(), opener_.get_deadline(),
                         datagrams_ ? datagrams_->get_deadline() : Instant::max(),
                         writer_.get_batches().get_deadline(),
                         port != nullptr ? port->get_endpoint().get_deadline() : Instant::max()});
}

void TcpStreams::run_deferred_work() {
  reader_.read_links();
  opener_.run_timers();
  if (datagrams_) {
    datagrams_->resume_waiting_connections();
  }
  if (DatagramPort* const port = connections_.get_datagram_port()) {
    port->get_endpoint().run_timers();
  }
  connections_.fail_excess_connections();
  reader_.deliver_deferred_input();
  connections_.report_failures();
}

void TcpStreams::flush_output() { send_batches(loop_.get_time()); }

void TcpStreams::send_batches(Instant max_time) {
  writer_.send_batches(max_time, reader_.get_resumed_connections());
  // Last in the iteration, so that it sees all memory that has been released.
  if (InputScheduler& scheduler = connections_.get_limiter().get_input_scheduler();
      scheduler.has_waiters()) {
    scheduler.grant_turns(
        [this](ConnectionId id) { connections_.mark_dirty(*connections_.find_slot(id)); });
  }
}

}  // namespace tandemkv

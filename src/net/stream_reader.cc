#include "net/stream_reader.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "net/socket.h"

namespace tandemkv {
namespace {

// Several times the cost of an iteration, and a tenth of a causal request's latency limit.
constexpr Duration min_link_duration{100};

// Returns how much connection may read now, or 0 if it must wait for its turn.
std::size_t reserve_read(TcpConnection& connection, const InputScheduler& scheduler) {
  ConnectionAccount* const account = connection.account.get();
  if (account != nullptr && !account->input.request_turn()) {
    return 0;
  }
  const std::size_t ahead_bytes = account == nullptr || scheduler.permits_read_ahead()
                                      ? connection.max_read_bytes
                                      : InputScheduler::allowance_bytes;
  // The limit grows for a long message, which takes no time before it is complete.
  return std::max(ahead_bytes, std::min(connection.get_missing_bytes(), mebibyte));
}

void record_input(TcpConnection& connection, std::size_t consumed_bytes) {
  if (ConnectionAccount* account = connection.account.get()) {
    if (consumed_bytes > 0) {
      account->input.finish_message();
      account->input_progress = {};
    }
    account->input.set_message_bytes(std::max(
        connection.message_bytes, connection.tls ? connection.tls->get_partial_record_bytes() : 0));
    account->input.set_buffer_bytes(connection.input.get_capacity());
  }
}

}  // namespace

void StreamReader::add_link(TcpConnection& connection) {
  std::erase_if(links_,
                [&](ConnectionId id) { return connections_.find_connection(id) == nullptr; });
  links_.push_back(connection.id);
  link_handler_ = connection.handler;
  connection.is_link = true;
  connection.account.reset();
}

// Deferred input is delivered first, which bounds it to one read.
void StreamReader::handle_readable(TcpConnection& connection) {
  if (connection.is_link) {
    queue_link(connection);
  } else if (connection.is_readable() && !connection.has_deferred_input) {
    receive_input(connection);
  }
}

void StreamReader::handle_reset(TcpConnection& connection) {
  if (!permits_half_close_ || !connection.may_have_undelivered_input()) {
    connections_.fail_connection(connection, make_socket_error("cannot send", ECONNRESET));
  } else if (!std::exchange(connection.is_reset, true)) {
    connections_.mark_dirty(connection);
    connection.handler->handle_reset(connection.id);
  }
}

ByteBuffer& StreamReader::take_input(TcpConnection& connection, ByteBuffer& large_input) {
  if (std::max(connection.input.get_size(), connection.message_bytes) <=
      TcpConnection::max_copied_input_bytes) {
    shared_input_.clear_contents();
    shared_input_.append_bytes(connection.input.get_view());
    return shared_input_;
  }
  // One allocation, with room for the last read. Doubling would exceed the reservation.
  connection.input.reserve_tail(connection.get_missing_bytes() + connection.max_read_bytes +
                                (connection.tls ? 2 * TlsSession::openssl_session_bytes : 0));
  return large_input = std::move(connection.input);
}

bool StreamReader::reserve_stream_input(TcpConnection& connection) {
  const bool is_reserved = connection.is_readable() && !connection.has_deferred_input &&
                           (!connection.account || connection.account->input.request_turn());
  if (!is_reserved) {
    connections_.mark_dirty(connection);
  }
  return is_reserved;
}

void StreamReader::handle_stream_input(TcpConnection& connection, std::string_view bytes) {
  ByteBuffer large_input;
  ByteBuffer& input = take_input(connection, large_input);
  input.append_bytes(bytes);
  connection.total_received_bytes += bytes.size();
  writer_.get_batches().record_input(connection, bytes.size(), /*has_reached_limit=*/false);
  deliver_input(connection, input);
  connections_.get_buffer_pool().reclaim_capacity(large_input);
}

void StreamReader::receive_input(TcpConnection& connection) {
  const std::size_t read_bytes = reserve_read(connection, scheduler_);
  if (read_bytes == 0) {
    connections_.mark_dirty(connection);
    return;
  }
  ByteBuffer large_input;
  ByteBuffer& input = take_input(connection, large_input);
  const ConnectionId id = connection.id;
  const std::uint64_t previous_bytes = connection.total_received_bytes;
  const Status status = connection.read_socket(read_bytes, input, shared_wire_input_);
  const std::size_t byte_count = connection.total_received_bytes - previous_bytes;
  writer_.get_batches().record_input(connection, byte_count, byte_count == read_bytes);
  if (connection.get_queued_bytes() > 0) {
    connections_.mark_dirty(connection);
  }
  deliver_input(connection, input);
  if (!status.is_ok() && connections_.find_connection(id) != nullptr) {
    handle_read_failure(connection, status);
  }
  connections_.get_buffer_pool().reclaim_capacity(large_input);
}

// The leaders' batches arrive together, so clients are read again between them. Links get twice
// the time of the clients that cause their input, or their backlog would grow under overload.
void StreamReader::read_links() {
  if (link_handler_ == nullptr) {
    return;
  }
  link_handler_->finish_input();
  writer_.send_answers();
  if (loop_.is_backlogged()) {
    // The loop may have missed their events.
    for (const ConnectionId id : links_) {
      if (TcpConnection* link = connections_.find_connection(id)) {
        queue_link(*link);
      }
    }
  }
  if (ready_links_.empty()) {
    return;
  }
  const Duration max_duration = std::max(min_link_duration, 3 * loop_.measure_iteration());
  while (TcpConnection* link = take_ready_link()) {
    receive_input(*link);
    if (!loop_.is_backlogged() && loop_.measure_iteration() >= max_duration) {
      return;
    }
  }
}

void StreamReader::deliver_deferred_input() {
  for (const ConnectionId id : std::exchange(resumed_connections_, {})) {
    TcpConnection* connection = connections_.find_connection(id);
    if (connection != nullptr && std::exchange(connection->has_deferred_input, false)) {
      if (connection->is_reset || connection->stream != nullptr) {
        connections_.mark_dirty(*connection);
      }
      ByteBuffer input = std::move(connection->input);
      deliver_input(*connection, input);
    }
  }
}

void StreamReader::queue_link(TcpConnection& link) {
  if (!std::exchange(link.is_ready_link, true)) {
    ready_links_.push_back(link.id);
  }
}

TcpConnection* StreamReader::take_ready_link() {
  while (!ready_links_.empty()) {
    TcpConnection* const link = connections_.find_connection(ready_links_.front());
    ready_links_.pop_front();
    if (link != nullptr && std::exchange(link->is_ready_link, false) &&
        link->phase == TcpConnection::Phase::Open && link->is_readable() &&
        !link->has_deferred_input) {
      return link;
    }
  }
  return nullptr;
}

void StreamReader::deliver_input(TcpConnection& connection, ByteBuffer& input) {
  const ConnectionId id = connection.id;
  std::size_t consumed_bytes = 0;
  if (!input.is_empty() && connection.is_readable()) {
    connection.message_bytes = 0;
    connection.has_delivered_input = true;
    consumed_bytes = connection.handler->handle_input(id, input.get_view());
  }
  if (connections_.find_connection(id) == nullptr) {
    return;
  }
  if (consumed_bytes == 0 && &input != &shared_input_) {
    connection.input = std::move(input);
  } else {
    connection.copy_input(input.get_view().substr(consumed_bytes), connections_.get_buffer_pool());
  }
  record_input(connection, consumed_bytes);
  if (!connection.input.is_empty() && !connection.is_readable()) {
    connection.has_deferred_input = true;
    connections_.mark_dirty(connection);
  }
}

void StreamReader::handle_read_failure(TcpConnection& connection, const Status& status) {
  if (connection.has_input_ended && permits_half_close_ &&
      connection.phase == TcpConnection::Phase::Open) {
    connections_.mark_dirty(connection);
    connection.handler->handle_input_end(connection.id);
  } else {
    connections_.fail_connection(connection, status);
  }
}

}  // namespace tandemkv

#include "net/stream_writer.h"

#include <utility>

#include "net/socket.h"

namespace tandemkv {

void StreamWriter::send_answers() {
  for (const ConnectionId id : connections_.get_dirty_connections()) {
    if (TcpConnection* client = connections_.find_connection(id);
        client != nullptr && batches_.may_send_early(*client) &&
        batches_.start_batch(*client, loop_.get_time(), loop_.get_time())) {
      client->send_output(connections_.get_buffer_pool());
    }
  }
  connections_.send_packets();
}

void StreamWriter::send_batches(Instant max_time, std::vector<ConnectionId>& resumed_connections) {
  const auto mark_due = [this](TcpConnection& connection) { connections_.mark_dirty(connection); };
  if (batches_.get_deadline() <= max_time) {
    batches_.remove_finished(max_time, mark_due);
  }
  std::vector<ConnectionId>& dirty_connections = connections_.get_dirty_connections();
  for (const ConnectionId id : dirty_connections) {
    TcpConnection* connection = connections_.find_slot(id);
    if (connection == nullptr || connection->phase == TcpConnection::Phase::Failed) {
      continue;
    }
    connection->is_dirty = false;
    if (connection->phase == TcpConnection::Phase::Connecting) {
      continue;
    }
    if (batches_.start_batch(*connection, loop_.get_time(), max_time)) {
      send_batch(*connection);
    }
    if (connection->handler == nullptr && !connection->has_wire_output()) {
      connections_.free_connection(*connection);
      continue;
    }
    connections_.record_output(*connection);
    if (connection->has_deferred_input && connection->is_readable()) {
      resumed_connections.push_back(id);
    }
    connections_.watch_events(*connection, connection->get_awaited_events());
  }
  if (!dirty_connections.empty()) {
    dirty_connections.clear();
    batches_.remove_finished(Instant::min(), mark_due);
  }
  batches_.end_iteration();
  if (DatagramPort* const port = connections_.get_datagram_port()) {
    port->get_endpoint().finish_iteration();
    port->send_packets();
  }
}

void StreamWriter::send_batch(TcpConnection& connection) {
  // After a pause the kernel would answer each reply with an ACK of its own
  // (journal/network/fan-in.md).
  if (const Instant now = loop_.get_time();
      !connection.is_inbound && connection.stream == nullptr && !connection.output.is_empty() &&
      now - std::exchange(connection.send_time, now) >= delayed_ack_timeout) {
    delay_acknowledgements(connection.socket);
  }
  connection.send_output(connections_.get_buffer_pool(), batches_.get_send_limit(connection));
}

}  // namespace tandemkv

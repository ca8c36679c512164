#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "net/connection_table.h"

namespace tandemkv {

// Decides when the connections of one TcpStreams send, which is what their BatchTimer says, and how
// much per iteration, so that the kernel's copying does not hold a server's loop.
class BatchQueue {
 public:
  explicit BatchQueue(const ConnectionTable& table) : table_(table) {}

  void set_inbound_timing(BatchTiming timing) { inbound_timing_ = timing; }
  [[nodiscard]] bool is_empty() const { return connections_.empty(); }
  [[nodiscard]] Instant get_deadline() const { return deadline_; }

  void record_input(TcpConnection& connection, std::size_t byte_count, bool has_reached_limit) {
    connection.input_iteration = iteration_;
    received_bytes_ += byte_count;
    is_server_ |= connection.is_inbound;
    has_waiting_input_ |= (connection.is_inbound || connection.is_link) && has_reached_limit;
  }
  // Whether the output answers input of this iteration, which the other side has already batched.
  [[nodiscard]] bool is_answering(const TcpConnection& connection) const {
    return connection.serves_client() && connection.input_iteration == iteration_;
  }
  // Each iteration reads a client only up to its limit, so long sends of a link's backlog would
  // starve it. Links must still carry all that the input adds (journal/network/link-window.md). A
  // client has no limit, since it may run one iteration per frame of its game.
  [[nodiscard]] std::size_t get_send_limit(const TcpConnection& connection) const {
    if (connection.serves_client()) {
      return std::max(connection.max_read_bytes, 256 * kibibyte);
    }
    return is_server_ ? (has_waiting_input_ ? 32 : 256) * kibibyte + 2 * received_bytes_ : SIZE_MAX;
  }
  // Whether the output is sent before the links are read, which the limit does not count.
  [[nodiscard]] bool may_send_early(const TcpConnection& connection) const {
    return is_answering(connection) && connection.get_queued_bytes() <= max_batch_bytes;
  }
  void end_iteration() {
    ++iteration_;
    received_bytes_ = 0;
    has_waiting_input_ = false;
  }

  // Returns false, and queues connection, if its output waits beyond max_time.
  bool start_batch(TcpConnection& connection, Instant now, Instant max_time) {
    if (std::exchange(connection.has_new_item, false)) {
      connection.batch_timer.add_item(
          now, connection.serves_client() ? inbound_timing_ : connection.batch_timing);
    }
    const Instant send_time = connection.batch_timer.get_due_time();
    const std::size_t byte_count = connection.get_queued_bytes();
    if (send_time <= max_time || send_time == Instant::max() || is_answering(connection) ||
        byte_count != connection.output.get_size() || byte_count >= max_batch_bytes ||
        connection.handler == nullptr) {
      connection.batch_timer.record_batch(now);
      connection.input_iteration = 0;
      return true;
    }
    if (!std::exchange(connection.is_in_batch_queue, true)) {
      connections_.push_back(connection.id);
    }
    return false;
  }

  // Removes the connections that have sent or closed, and passes those to handle_due_connection
  // that are due at max_time. Updates the deadline.
  void remove_finished(Instant max_time, const auto& handle_due_connection) {
    deadline_ = Instant::max();
    std::erase_if(connections_, [&](ConnectionId id) {
      TcpConnection* const connection = table_.find_connection(id);
      if (connection == nullptr) {
        return true;
      }
      const Instant send_time = connection->batch_timer.get_due_time();
      if (send_time <= max_time) {
        handle_due_connection(*connection);
      }
      connection->is_in_batch_queue = send_time > max_time && send_time != Instant::max();
      if (connection->is_in_batch_queue) {
        deadline_ = std::min(deadline_, send_time);
      }
      return !connection->is_in_batch_queue;
    });
  }

 private:
  // Beyond this size, copying costs more than a packet, so a longer wait saves little.
  static constexpr std::size_t max_batch_bytes = 64 * kibibyte;

  const ConnectionTable& table_;
  std::vector<ConnectionId> connections_;
  Instant deadline_ = Instant::max();
  BatchTiming inbound_timing_;
  std::uint64_t iteration_ = 1;
  std::size_t received_bytes_ = 0;  // In this iteration.
  bool has_waiting_input_ = false;  // One of its reads of a client or link reached the limit.
  bool is_server_ = false;
};

}  // namespace tandemkv

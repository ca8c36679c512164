#pragma once

#include <vector>

#include "net/batch_queue.h"
#include "net/connection_set.h"

namespace tandemkv {

// Sends the output of dirty connections when their BatchQueue permits it, and then brings their
// memory accounts and subscriptions up to date.
class StreamWriter {
 public:
  StreamWriter(const EventLoop& loop, ConnectionSet& connections)
      : loop_(loop), connections_(connections), batches_(connections) {}

  [[nodiscard]] BatchQueue& get_batches() { return batches_; }
  [[nodiscard]] const BatchQueue& get_batches() const { return batches_; }

  // Returns the buffer to append to, and schedules its send.
  ByteBuffer& open_output(TcpConnection& connection) {
    connections_.mark_dirty(connection);
    connections_.get_buffer_pool().provide_capacity(connection.output);
    return connection.output;
  }
  // Sends the short answers to the input of this iteration. The connections stay dirty.
  void send_answers();
  // Ends an iteration: sends the batches that are due at max_time. Appends the connections whose
  // deferred input has become deliverable to resumed_connections.
  void send_batches(Instant max_time, std::vector<ConnectionId>& resumed_connections);

 private:
  void send_batch(TcpConnection& connection);

  const EventLoop& loop_;
  ConnectionSet& connections_;
  BatchQueue batches_;
};

}  // namespace tandemkv

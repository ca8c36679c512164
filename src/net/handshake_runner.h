#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "net/connection_set.h"
#include "net/tls_rotation.h"
#include "runtime/worker_pool.h"

namespace tandemkv {

// Runs the steps of TLS handshakes on other threads, since each would hold the event loop for up to
// 2 ms. Those of peers and operators have threads of their own, so they pass a burst of clients.
// The input of a waiting step stays in its socket.
class HandshakeRunner {
 public:
  // on_established gets each connection whose handshake has succeeded.
  HandshakeRunner(EventLoop& loop, const Security& security, ConnectionSet& connections,
                  const TlsRotation& rotation, std::function<void(TcpConnection&)> on_established);

  // For a connection in Phase::Handshaking that has input, or is outbound and has no session yet.
  // It is paused until the step has run.
  void queue_step(TcpConnection& connection);
  // The steps of inbound clients that wait or run. Anyone can open a connection and stay silent, so
  // a handshake that waits for the other side does not count (H10).
  [[nodiscard]] std::size_t get_client_step_count() const {
    return inbound_queue_.started_connections.size() + inbound_queue_.new_connections.size() +
           inbound_queue_.job_count;
  }

 private:
  struct Step;
  struct Queue {
    Queue(EventLoop& loop, std::size_t thread_count, ThreadPriority priority);

    // Handshakes that have begun are at the front. New ones follow with the newest first, since
    // under overload the oldest are about to time out.
    std::deque<ConnectionId> started_connections;
    std::vector<ConnectionId> new_connections;
    const std::size_t max_job_count;
    std::size_t job_count = 0;
    WorkerPool pool;
  };

  Queue& choose_queue(TcpConnection& connection);
  void start_steps(Queue& queue);
  void start_step(Queue& queue, TcpConnection& connection);
  void finish_step(TcpConnection& connection, Step& step);

  EventLoop& loop_;
  Credentials& credentials_;
  ConnectionSet& connections_;
  const TlsRotation& rotation_;
  const std::function<void(TcpConnection&)> on_established_;
  const std::unique_ptr<AesGcm> cipher_;  // Of all compact sessions. Null if there are none.
  Queue priority_queue_;
  Queue inbound_queue_;
  Queue outbound_queue_;
};

}  // namespace tandemkv

#pragma once

#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "client/client_core.h"
#include "gateway/connection.h"
#include "net/tcp_streams.h"
#include "runtime/event_loop.h"

namespace tandemkv::gateway {

struct GatewayOptions {
  std::size_t max_connection_count = 10000;
  bool requires_idempotency_key = false;
};

// Serves the Redis protocol with one session of client for each connection. Not thread-safe.
class Gateway final : private StreamHandler {
 public:
  // The references must outlive this object. It adds the work hook that drives client to loop.
  Gateway(const ClusterConfig& config, GatewayOptions options, EventLoop& loop, ClientCore& client,
          MemoryBudget& budget, Security security);

  // See TcpStreams::start_listening.
  Result<std::uint16_t> start_listening(const std::string& address);
  // Answers the running requests, closes all connections and stores their histories.
  void begin_shutdown();
  [[nodiscard]] bool is_drained() const;
  void add_metrics(MetricList& list) const;

 private:
  void handle_open(ConnectionId id) override;
  std::size_t handle_input(ConnectionId id, std::string_view input) override;
  void handle_close(ConnectionId id, const Status& reason) override;
  Instant run_pending_work();
  void detect_process_pause();

  const GatewayOptions options_;
  EventLoop& loop_;
  TcpStreams streams_;
  Environment environment_;
  ConnectionServices services_;
  // Includes closed connections until their requests have finished.
  absl::node_hash_map<ConnectionId, Connection> connections_;
  SessionId last_session_id_ = 0;
  std::uint64_t refused_connection_count_ = 0;
  Instant maintenance_time_;  // When maintenance is next due.
  Instant iteration_time_;    // Of the last loop iteration.
  bool is_shutting_down_ = false;
};

}  // namespace tandemkv::gateway

#pragma once

#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "client/client_core.h"
#include "gateway/channel_hub.h"
#include "gateway/cluster_time.h"
#include "gateway/connection.h"
#include "gateway/fence_rounds.h"
#include "gateway/output_evictor.h"
#include "gateway/record_lease.h"
#include "gateway/script_cache.h"
#include "gateway/script_pool.h"
#include "gateway/unresolved_writes.h"
#include "gateway/waiting_pops.h"
#include "net/tcp_streams.h"
#include "runtime/event_loop.h"

namespace tandemkv::gateway {

struct GatewayOptions {
  std::size_t max_connection_count = 10000;
  std::uint32_t request_timeout_ms = ClientOptions().default_timeout.count();
  std::uint32_t script_timeout_ms = 5000;
  bool accepts_plain_writes = false;  // The option --at-least-once.
  // The option --merge-writes. It makes long pipelines of writes tens of times as fast. It is off,
  // since an outage that begins during a merged request withholds that connection's replies until
  // it ends. It suits bulk loads. See journal/clients/gateway-merged-writes.md.
  bool merges_writes = false;
};

// Serves the Redis protocol with one session of client for each connection. Not thread-safe.
class Gateway final : private StreamHandler {
 public:
  // The references must outlive this object. It adds the work hook that drives client to loop.
  Gateway(const ClusterConfig& config, GatewayOptions options, EventLoop& loop, ClientCore& client,
          MemoryBudget& budget, Security security);

  // See TcpStreams::start_listening.
  Result<std::uint16_t> start_listening(const std::string& address);
  // Answers the running requests and closes all connections.
  void begin_shutdown();
  [[nodiscard]] bool is_drained() const { return connections_.empty(); }
  // True if a request is running, or replies have been sent since the last call.
  bool poll_progress();
  // Must be called from ClientOptions::on_resolved.
  void handle_resolution(SessionId session, const Reply& reply) const;
  void add_metrics(MetricList& list) const;

 private:
  void handle_open(ConnectionId id) override;
  std::size_t handle_input(ConnectionId id, std::string_view input) override;
  void handle_input_end(ConnectionId id) override;
  void handle_reset(ConnectionId id) override;
  void handle_close(ConnectionId id, const Status& reason) override;
  [[nodiscard]] std::vector<ConnectionId> list_connections() const;
  void check_interruptions();
  Instant run_pending_work();

  const GatewayOptions options_;
  EventLoop& loop_;
  TcpStreams streams_;
  ProcedureTimers timers_;
  WaitQueue wait_queue_;
  WaitingPops waiting_pops_{wait_queue_};
  ContendedRecords contended_records_;
  ClusterTime cluster_time_;
  ScriptCache script_cache_;
  ScriptPool script_pool_;
  UnresolvedWrites unresolved_writes_;
  FenceRounds fence_rounds_;
  Environment environment_;
  ChannelHub channels_;
  OutputEvictor output_evictor_;
  ConnectionServices services_;
  // Includes closed connections until their requests have finished.
  absl::node_hash_map<ConnectionId, Connection> connections_;
  Instant interruption_check_time_;
  std::size_t polled_output_bytes_ = 0;
  std::uint64_t refused_connection_count_ = 0;
  bool is_shutting_down_ = false;
};

}  // namespace tandemkv::gateway

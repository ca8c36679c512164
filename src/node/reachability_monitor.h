#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/config.h"
#include "net/transport.h"

namespace tandemkv {

// H4: finds out whether any client can reach this node, once one has reported that it cannot. A
// report alone proves nothing, since the fault may be that client's own.
class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const Settings& settings, const Clock& clock, Transport& transport)
      : settings_(settings), clock_(clock), transport_(transport) {}

  // For the connections of applications, not those of nodes and operators.
  void add_client(ConnectionId connection) { clients_.try_emplace(connection, 0); }
  void remove_client(ConnectionId connection) { clients_.erase(connection); }
  void note_request(ConnectionId connection, std::size_t byte_count) {
    recent_connection_ = connection;
    if (byte_count >= min_acknowledged_bytes) [[unlikely]] {
      record_answer();
    }
  }
  // Frames pass in both directions between this node and a client.
  void record_answer();

  // report_time is when a peer last passed on a client's report. timeout_extension is that of the
  // links to the peers, since a congested network delays the answers of clients too.
  void run_timers(std::optional<Instant> report_time, Duration timeout_extension,
                  bool has_leadership);
  [[nodiscard]] bool is_unreachable() const { return is_unreachable_; }

 private:
  // A client cannot send this much unless TCP's acknowledgements reach it. Its answer to a ping
  // would wait behind such a request.
  static constexpr std::size_t min_acknowledged_bytes = 64 * kibibyte;

  void send_pings();

  const Settings& settings_;
  const Clock& clock_;
  Transport& transport_;
  // The value is the size of the connection's incomplete frame at the last ping.
  absl::btree_map<ConnectionId, std::size_t> clients_;
  ConnectionId recent_connection_ = ConnectionId::None;
  ConnectionId ping_cursor_ = ConnectionId::None;
  std::optional<Instant> first_ping_time_;  // Of the pings that no client has answered.
  Instant next_ping_time_;
  bool is_unreachable_ = false;
};

}  // namespace tandemkv

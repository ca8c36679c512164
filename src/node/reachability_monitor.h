#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <set>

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
  void add_client(ConnectionId connection) { clients_.try_emplace(connection); }
  void remove_client(ConnectionId connection) { clients_.erase(connection); }
  void note_request(ConnectionId connection, std::size_t byte_count) {
    recent_connection_ = connection;
    if (byte_count >= min_acknowledged_bytes) [[unlikely]] {
      record_answer();
    }
  }
  // Frames pass in both directions between this node and a client.
  void record_answer();
  // A client cannot reach node. TCP may have delayed that report beyond the client's exit, so it
  // counts only once the client has answered a ping. A sample of the reports is enough.
  void add_report(ConnectionId connection, NodeId node);
  [[nodiscard]] std::set<NodeId> take_reports(ConnectionId connection);

  // report_time is when a peer last passed on a client's report. timeout_extension is that of the
  // links to the peers, since a congested network delays the answers of clients too.
  void run_timers(std::optional<Instant> report_time, Duration timeout_extension,
                  bool has_leadership);
  [[nodiscard]] bool is_unreachable() const { return is_unreachable_; }

 private:
  // A client cannot send this much unless TCP's acknowledgements reach it. Its answer to a ping
  // would wait behind such a request.
  static constexpr std::size_t min_acknowledged_bytes = 64 * kibibyte;

  struct Client {
    std::size_t partial_frame_bytes = 0;  // At the last ping.
    std::set<NodeId> reported_nodes;
  };

  void send_pings();

  const Settings& settings_;
  const Clock& clock_;
  Transport& transport_;
  absl::btree_map<ConnectionId, Client> clients_;
  absl::btree_map<NodeId, Instant> next_check_times_;  // Of the reports about each node.
  ConnectionId recent_connection_ = ConnectionId::None;
  ConnectionId ping_cursor_ = ConnectionId::None;
  std::optional<Instant> first_ping_time_;  // Of the pings that no client has answered.
  Instant next_ping_time_;
  bool has_delivered_ping_ = false;  // TCP has acknowledged one of the unanswered pings.
  bool is_unreachable_ = false;
};

}  // namespace tandemkv

#include "node/reachability_monitor.h"

#include <algorithm>
#include <utility>

#include "common/instrumentation.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

constexpr std::size_t pings_per_tick = 8;
// While a request waits for the node, its client repeats the report sooner.
constexpr Duration max_urgent_report_age = std::chrono::milliseconds(500);
// A fifth of a client's shortest interval, so that its own reports never displace each other.
constexpr Duration report_check_interval = std::chrono::milliseconds(20);

}  // namespace

void ReachabilityMonitor::record_answer() {
  is_unreachable_ = false;
  first_ping_time_.reset();
  next_ping_time_ = clock_.get_time() + settings_.failure_timeout / 2;
}

void ReachabilityMonitor::add_report(ConnectionId connection, NodeId node) {
  const Instant now = clock_.get_time();
  Instant& next_check_time = next_check_times_[node];
  if (const auto item = clients_.find(connection);
      item != clients_.end() && now >= next_check_time &&
      item->second.reported_nodes.insert(node).second) {
    next_check_time = now + report_check_interval;
    transport_.send_message(connection, Ping{});
  }
}

std::set<NodeId> ReachabilityMonitor::take_reports(ConnectionId connection) {
  const auto item = clients_.find(connection);
  return item != clients_.end() ? std::exchange(item->second.reported_nodes, {})
                                : std::set<NodeId>();
}

void ReachabilityMonitor::run_timers(std::optional<Instant> report_time, Duration timeout_extension,
                                     bool has_leadership) {
  const Instant now = clock_.get_time();
  const Duration report_age = report_time ? now - *report_time : Duration::max();
  // Behind a full interface queue, TCP delays the answers for longer than any timeout.
  const bool is_congested = timeout_extension > settings_.failure_timeout;
  if (is_unreachable_ ? report_age > 3 * UnreachableNode::repeat_interval
                      : report_age > max_urgent_report_age || !has_leadership || is_congested) {
    is_unreachable_ = false;
    first_ping_time_.reset();
    return;
  }
  if (now < next_ping_time_) {
    return;
  }
  if (!first_ping_time_) {
    first_ping_time_ = now;
    ping_cursor_ = ConnectionId::None;
    has_delivered_ping_ = false;
  } else if (!has_delivered_ping_ && !clients_.empty()) {
    has_delivered_ping_ = transport_.is_output_delivered(clients_.rbegin()->first);
  }
  // Such a client is probably just overloaded. But a proxy also acknowledges what it cannot
  // forward.
  timeout_extension += has_delivered_ping_ ? settings_.get_shard_timeout() : Duration(0);
  // Only a later report shows that a client has been running, and could have answered.
  const Instant answer_deadline = *first_ping_time_ + settings_.failure_timeout + timeout_extension;
  is_unreachable_ |=
      report_time >= answer_deadline && now >= answer_deadline + settings_.failure_timeout / 2;
  send_pings();
}

// The newest connections go first, since an old one may belong to a client that is gone.
void ReachabilityMonitor::send_pings() {
  COVER_BRANCH("H4_clients_pinged");
  if (clients_.contains(recent_connection_)) {
    transport_.send_message(std::exchange(recent_connection_, ConnectionId::None), Ping{});
  }
  for (std::size_t count = std::min(pings_per_tick, clients_.size()); count > 0; --count) {
    const auto next = clients_.lower_bound(ping_cursor_);
    auto& [connection, client] = *std::prev(next == clients_.begin() ? clients_.end() : next);
    ping_cursor_ = connection;
    const std::size_t received_bytes = transport_.get_partial_frame_bytes(connection);
    if (std::exchange(client.partial_frame_bytes, received_bytes) < received_bytes &&
        received_bytes >= min_acknowledged_bytes) {
      record_answer();
    }
    transport_.send_message(connection, Ping{});
  }
}

}  // namespace tandemkv

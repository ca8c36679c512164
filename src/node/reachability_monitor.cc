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

}  // namespace

void ReachabilityMonitor::record_answer() {
  is_unreachable_ = false;
  first_ping_time_.reset();
  next_ping_time_ = clock_.get_time() + settings_.failure_timeout / 2;
}

void ReachabilityMonitor::run_timers(std::optional<Instant> report_time, Duration timeout_extension,
                                     bool has_leadership) {
  const Instant now = clock_.get_time();
  const Duration report_age = report_time ? now - *report_time : Duration::max();
  if (is_unreachable_ ? report_age > 3 * UnreachableNode::repeat_interval
                      : report_age > max_urgent_report_age || !has_leadership) {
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
  }
  is_unreachable_ |=
      now - *first_ping_time_ >= settings_.failure_timeout * 3 / 2 + timeout_extension;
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
    auto& [connection, previous_bytes] =
        *std::prev(next == clients_.begin() ? clients_.end() : next);
    ping_cursor_ = connection;
    const std::size_t received_bytes = transport_.get_partial_frame_bytes(connection);
    if (std::exchange(previous_bytes, received_bytes) < received_bytes &&
        received_bytes >= min_acknowledged_bytes) {
      record_answer();
    }
    transport_.send_message(connection, Ping{});
  }
}

}  // namespace tandemkv

#include "gateway/output_evictor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemkv::gateway {
namespace {

// Output normally moves to a file at once. A subscriber that reads empties its own in this time.
constexpr Duration output_check_interval = std::chrono::milliseconds(250);
// Any other client has asked for its output, and would resend its commands after a close. So it is
// closed only if it has read nothing for this long.
constexpr Duration reader_stall_timeout = std::chrono::seconds(1);

}  // namespace

Instant OutputEvictor::check_output() {
  const Instant now = environment_.clock.get_time();
  if (!environment_.memory_budget.is_full(MemoryPool::Output)) {
    check_time_ = Instant::max();
    backlogs_.clear();
  } else if (now < check_time_) {
    check_time_ = std::min(check_time_, now + output_check_interval);
  } else {
    check_time_ = now + output_check_interval;
    close_connections(now);
  }
  return check_time_;
}

void OutputEvictor::close_connections(Instant now) {
  const auto is_stalled = [&](const Backlog& backlog) {
    return now - backlog.progress_time >= reader_stall_timeout;
  };
  const std::map<ConnectionId, Backlog> earlier_backlogs = std::exchange(backlogs_, {});
  std::size_t max_bytes = 0;
  std::size_t max_stalled_bytes = 0;
  for (const ConnectionId connection : list_connections_()) {
    if (const std::size_t byte_count = streams_.get_queued_bytes(connection); byte_count > 0) {
      const auto earlier = earlier_backlogs.find(connection);
      const bool has_progressed =
          earlier == earlier_backlogs.end() || byte_count < earlier->second.byte_count;
      const Backlog& backlog = backlogs_[connection] = {
          byte_count, has_progressed ? now : earlier->second.progress_time};
      max_bytes = std::max(max_bytes, byte_count);
      max_stalled_bytes = std::max(max_stalled_bytes, is_stalled(backlog) ? byte_count : 0);
    }
  }
  for (const auto& [connection, backlog] : backlogs_) {
    if ((is_stalled(backlog) && backlog.byte_count > max_stalled_bytes / 2) ||
        (environment_.channels.is_subscriber(connection) && backlog.byte_count > max_bytes / 2)) {
      spdlog::warn("closing client {}, which has {} unread bytes, to free memory for replies",
                   streams_.describe_remote(connection), backlog.byte_count);
      streams_.fail_connection(connection, {});
    }
  }
}

}  // namespace tandemkv::gateway

#pragma once

#include <algorithm>
#include <chrono>
#include <span>
#include <vector>

#include "client/node_links.h"

namespace tandemkv {

// H6: a request with this timeout fails early once its shard has been unavailable for this long.
// The minimum outlasts a failover. A long timeout says that the caller prefers to wait.
inline Duration get_max_outage(Duration timeout) {
  return std::max<Duration>(std::chrono::milliseconds(1250), timeout / 2);
}

// H6: the evidence that one shard has no leader. One replica's report is none, since that replica
// may be cut off from a majority that serves.
class OutageDetector {
 public:
  // replica has known no leader since loss_time.
  void add_report(NodeLink& replica, Instant loss_time, Instant now);
  // Call when a replica names a leader.
  void clear_reports() { reports_.clear(); }

  // Returns 0 unless every one of replicas has a recent report or does not answer.
  [[nodiscard]] Duration get_outage(std::span<NodeLink* const> replicas, Instant now) const;
  // Returns the connected replica with the oldest report, or null.
  [[nodiscard]] NodeLink* find_reporter() const;

 private:
  struct Report {
    NodeLink* replica = nullptr;
    Instant loss_time;
    Instant arrival_time;
  };

  std::vector<Report> reports_;  // In the order of their arrival, and at most one per replica.
};

}  // namespace tandemkv

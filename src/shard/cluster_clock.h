#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "common/types.h"

namespace tandemkv {

// Unix times in ms. A deadline up to earliest_ms has passed, and one after latest_ms has not.
struct TimeBounds {
  std::int64_t earliest_ms = 0;
  std::int64_t latest_ms = INT64_MAX;
  bool is_precise = false;  // latest_ms can serve as the present, from which a time to live counts.
};

// The clocks of a peer in one heartbeat.
struct ClockSample {
  Duration wall_time{};
  Duration steady_time{};
  // The peer read them between these instants of this node's monotonic clock.
  Instant min_read_time;
  Instant max_read_time;
  // The peer read them after it had received what this node sent at this instant. Unlike the range
  // above, this holds even if a clock has stood still.
  Instant request_time;
};

// The nodes of one machine read the same clock, which must count once. A clock is identified by
// one of its nodes.
struct ClockSources {
  std::map<NodeId, NodeId> clock_by_node;  // A node that is absent has a clock of its own.
  NodeId own_clock = NodeId::None;
  std::size_t clock_count = SIZE_MAX;  // Of the whole cluster.

  [[nodiscard]] NodeId get_clock(NodeId node) const;
};

// X1, X2: the time by which records expire, which a minority of wrong clocks cannot move.
//
// Each node has a steady time: its monotonic clock plus an offset that only a quorum of wall clocks
// changes. The bounds come from a quorum of steady times. So a jump of a wall clock has no effect
// even if too few nodes are up to outvote it, and a wrong monotonic clock is outvoted.
class ClusterClock {
 public:
  ClusterClock(const Clock& clock, std::size_t replica_count, Duration failure_timeout);

  // These take effect with the next update_bounds.
  void set_sample(NodeId peer, const ClockSample& sample);
  void erase_sample(NodeId peer);
  void set_failure_timeout(Duration failure_timeout);
  void set_sources(ClockSources sources);

  void update_bounds();
  // Call once per tick. It includes update_bounds.
  void run_timers();

  [[nodiscard]] TimeBounds get_bounds() const;
  [[nodiscard]] Duration get_steady_time() const { return get_monotonic_time() + steady_offset_; }
  // Y4: the Unix time for the history of changes. It may be late, which hides no write from a
  // search.
  [[nodiscard]] std::int64_t get_history_time_ms() const;
  // Call in recovery with the history times that this node has stored.
  void add_stored_time(std::int64_t time_ms);
  // Positive if this node's wall clock is ahead.
  [[nodiscard]] Duration get_wall_clock_error() const;
  // Returns what an operator must correct, or an empty string.
  [[nodiscard]] std::string describe_problem() const;

  // X7: true if this node's clocks may have stood still before a request arrived. That is so if its
  // client or the wall clock is further ahead of bounds than before, until the peers have answered
  // a heartbeat from after arrival_time.
  bool needs_new_samples(const TimeBounds& bounds, ConnectionId connection,
                         std::uint64_t client_time_ms, Instant arrival_time);

  // A request waits for narrower bounds, so the node asks its peers for heartbeats.
  void request_samples() { has_sample_request_ = true; }
  void clear_sample_request() { has_sample_request_ = false; }
  [[nodiscard]] bool has_sample_request() const { return has_sample_request_; }

 private:
  struct PeerSample : ClockSample {
    NodeId peer = NodeId::None;
  };

  // Offsets from the monotonic clock. A quorum of clocks is at least at lower. The value that a
  // quorum does not exceed is between min_upper and max_upper, which differ by message delays.
  struct OffsetRange {
    Duration lower{};
    Duration min_upper{};
    Duration max_upper{};
  };

  [[nodiscard]] Duration get_monotonic_time() const { return clock_.get_time().time_since_epoch(); }
  [[nodiscard]] std::size_t get_quorum_size() const;
  [[nodiscard]] OffsetRange find_range(Duration ClockSample::*time, Duration own_offset,
                                       std::size_t quorum_size) const;
  void adjust_steady_time(std::size_t quorum_size);

  const Clock& clock_;
  const std::size_t replica_count_;
  Duration max_uncertainty_{};
  ClockSources sources_;
  std::map<NodeId, PeerSample> samples_;  // The latest of each other clock.
  Duration steady_offset_;
  bool is_confirmed_ = false;  // A quorum of wall clocks has agreed since the start.
  std::int64_t stored_time_ms_ = 0;
  std::size_t isolated_tick_count_ = 0;

  std::optional<OffsetRange> steady_range_;  // Absent without a quorum.
  Duration latest_offset_{};
  // The lower bound is this node's steady time, limited to this range by the peers' samples.
  Duration min_earliest_time_{};
  Duration max_earliest_time_{};
  Instant confirmed_request_time_;  // Each quorum has a sample with this request_time or a later.
  // X7: by how many ms the clocks of a connection's requests are known to be ahead.
  absl::flat_hash_map<ConnectionId, std::int64_t> clock_errors_ms_;
  Instant clock_error_expiry_time_;
  bool has_sample_request_ = false;
};

}  // namespace tandemkv

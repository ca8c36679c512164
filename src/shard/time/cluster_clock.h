#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/types.h"
#include "shard/time/time_corrections.h"

namespace tandemkv {

// Unix times in ms. A deadline up to earliest_ms has passed, and one after latest_ms has not.
struct TimeBounds {
  std::int64_t earliest_ms = 0;
  std::int64_t latest_ms = INT64_MAX;
  bool is_precise = false;  // latest_ms can serve as the present, from which a time to live counts.
};

// What a node knew when a request began to wait.
struct ArrivalStamp {
  std::int64_t sequence = 0;  // For ClusterClock::is_time_confirmed.
  Instant time;
  std::int64_t latest_ms = 0;
};

// X9. See ClientReply::anchor_ms.
struct Anchor {
  std::int64_t time_ms = 0;
  std::int64_t age_ms = 0;
};

// The clocks of a peer in one heartbeat.
struct ClockSample {
  Duration wall_time{};
  Duration steady_time{};
  // The peer read them between these instants of this node's monotonic clock.
  Instant min_read_time;
  Instant max_read_time;
  // X7: the peer read them after it had received this sample sequence. Unlike the range above, this
  // holds even if a clock has stood still.
  std::int64_t sequence = 0;
};

// The clocks that count for a node, whether it hears them or not. The nodes of one machine read the
// same clock, which must count once. A clock is identified by one of its nodes.
struct ClockSources {
  std::map<NodeId, NodeId> clock_by_node;  // Of the other clocks. Other nodes' samples are ignored.
  std::size_t clock_count = SIZE_MAX;      // The node's own included.
  std::set<NodeId> zone_clocks;  // Those of the node's zone, unless that is the only zone.
  bool has_one_machine = false;  // All nodes of the cluster share it.
};

// X1: the time that has passed on a machine of which at most one clock has jumped.
Duration estimate_elapsed_time(Duration monotonic_advance, Duration wall_advance);

// X1, X2: the time by which records expire, which a minority of wrong clocks cannot move.
//
// Each node has a steady time: its monotonic clock plus an offset that only a quorum of wall clocks
// changes. The bounds come from a quorum of steady times. So a jump of a wall clock has no effect
// even if too few nodes are up to outvote it, and a wrong monotonic clock is outvoted.
class ClusterClock {
 public:
  ClusterClock(const Clock& clock, Duration failure_timeout);

  // These take effect with the next update_bounds.
  void set_sample(NodeId peer, const ClockSample& sample);
  void erase_sample(NodeId peer);
  void set_failure_timeout(Duration failure_timeout);
  void set_sources(ClockSources sources);

  // X1. read_uptime returns the time since the boot, with the suspensions that the kernel knows of.
  void set_uptime_reader(std::function<Duration()> read_uptime);

  // These are for the only node of a cluster, whose clock no peer outvotes.
  void set_steady_time(Duration time);
  // Unless problem is empty, the steady time follows each jump of the wall clock, and there are no
  // bounds. That holds only while the node has no other clock, and ends if a majority agrees.
  void set_synchronization_problem(std::string problem) {
    synchronization_problem_ = std::move(problem);
  }
  [[nodiscard]] bool has_synchronization_problem() const {
    return !synchronization_problem_.empty();
  }
  // True while only NTP or an operator can give the node its bounds back.
  [[nodiscard]] bool needs_confirmation() const {
    return is_synchronization_pending() || is_elapsed_time_ambiguous();
  }
  // Without is_synchronized, NTP is assumed to have synchronized the wall clock.
  void set_synchronization_check(std::function<bool()> is_synchronized);
  // True while a wall clock that is not synchronized has advanced less than the monotonic clock,
  // since either may have jumped. There is then only an upper bound.
  [[nodiscard]] bool is_elapsed_time_ambiguous() const;

  // Call at least once per tick.
  void update_bounds();

  [[nodiscard]] bool has_quorum() const { return steady_range_.has_value(); }
  [[nodiscard]] TimeBounds get_bounds() const;
  [[nodiscard]] Duration get_steady_time() const;
  // Y4: the Unix time for the history of changes. After get_corrections().correct_time it may be
  // late, which hides no write from a search.
  [[nodiscard]] std::int64_t get_history_time_ms() const;
  // The history times from the result on may be early by any amount. INT64_MAX if none is in doubt.
  [[nodiscard]] std::int64_t find_first_doubtful_time_ms() const;
  [[nodiscard]] TimeCorrections& get_corrections() { return corrections_; }
  [[nodiscard]] const TimeCorrections& get_corrections() const { return corrections_; }
  // Positive if this node's wall clock is ahead.
  [[nodiscard]] Duration get_wall_clock_error() const;
  // Returns what an operator must correct, or an empty string.
  [[nodiscard]] std::string describe_problem() const;

  // X7. Each call returns a higher value than all earlier ones, and at least the monotonic time in
  // microseconds. A request takes one on its arrival, and a heartbeat when it is sent.
  std::int64_t allocate_sequence();
  // True if a quorum of clocks was read after the allocation of sequence, and was not beyond
  // latest_ms. A node cannot notice in any other way that its clocks have stood still.
  [[nodiscard]] bool is_time_confirmed(std::int64_t latest_ms, std::int64_t sequence) const;
  [[nodiscard]] bool has_only_own_clock() const { return sources_.clock_count == 1; }

  ArrivalStamp stamp_arrival() {
    return {allocate_sequence(), clock_.get_time(), get_bounds().latest_ms};
  }
  // X9: returns an upper bound of the cluster time at the arrival, or 0 unless time is precise.
  // Precondition: time is the present bounds, and is confirmed for arrival if it is precise.
  [[nodiscard]] Anchor make_anchor(const TimeBounds& time, const ArrivalStamp& arrival) const;
  // X9: true if a client's bound of the submission time, or 0, confirms time in place of a quorum.
  [[nodiscard]] bool is_confirmed_by_client(const TimeBounds& time, std::int64_t time_bound_ms,
                                            MachineId client_machine) const;
  // X9: a client's clock may have stood still together with the leader's. Returns the longest such
  // suspension after which the leader of voter_count voters can still commit a write.
  [[nodiscard]] std::int64_t get_max_hidden_suspension_ms(std::size_t voter_count) const;

  // A request waits for narrower or confirmed bounds, so the node asks its peers for heartbeats.
  void request_samples() { has_sample_request_ = true; }
  // As request_samples, for a request that waits until is_time_confirmed holds for sequence.
  void request_confirmation(std::int64_t sequence) {
    requested_sequence_ = std::max(requested_sequence_, sequence);
    request_samples();
  }
  // Call before the node asks its peers for heartbeats. Returns the peers that should suffice, or
  // none if it must ask all.
  std::vector<NodeId> begin_round();
  // True if a quorum has answered the last round, and a request that arrived after it waits.
  [[nodiscard]] bool needs_next_round() const {
    return requested_sequence_ > round_sequence_ && is_time_confirmed(INT64_MAX, round_sequence_);
  }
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
  [[nodiscard]] bool is_synchronization_pending() const {
    return has_only_own_clock() && has_synchronization_problem();
  }
  [[nodiscard]] std::size_t get_majority_size() const { return sources_.clock_count / 2 + 1; }
  [[nodiscard]] std::size_t get_quorum_size() const {
    return get_majority_size() - (is_half_quorum_ ? 1 : 0);
  }
  [[nodiscard]] Duration measure_suspension() const;
  [[nodiscard]] bool is_steady_time_doubtful() const;
  void note_time_step(Duration previous_time, Duration time);
  void confirm_history_times();
  void choose_quorum_size();
  [[nodiscard]] OffsetRange find_range(Duration ClockSample::*time, Duration own_offset,
                                       std::size_t quorum_size) const;
  void adjust_steady_time(std::size_t quorum_size);

  const Clock& clock_;
  Duration max_uncertainty_{};
  ClockSources sources_;
  std::map<NodeId, PeerSample> samples_;  // The latest of each other clock.
  Duration steady_offset_;
  bool is_confirmed_ = false;  // A majority of wall clocks has agreed since the start.
  bool is_half_quorum_ = false;
  std::string synchronization_problem_;
  std::function<bool()> is_synchronized_;
  std::optional<Instant> majority_loss_time_;  // Absent while the node hears a majority.
  std::function<Duration()> read_uptime_;
  TimeCorrections corrections_;
  // The history time that the next samples can confirm, and the sequence that they need for it.
  std::int64_t pending_history_time_ms_ = 0;
  std::int64_t pending_history_sequence_ = 0;
  // The readings of the clocks at the last update_bounds.
  Duration last_monotonic_time_;
  Duration last_wall_time_;
  Duration last_uptime_{};

  std::optional<OffsetRange> steady_range_;  // Absent without a quorum.
  Duration latest_offset_{};
  // The lower bound is this node's steady time, limited to this range by the peers' samples.
  Duration min_earliest_time_{};
  Duration max_earliest_time_{};
  std::int64_t last_sequence_ = 0;
  std::int64_t requested_sequence_ = 0;
  std::int64_t round_sequence_ = 0;
  bool has_sample_request_ = false;
};

}  // namespace tandemkv

#pragma once

#include <cstdint>
#include <utility>

#include "common/config.h"
#include "wire/messages.h"

namespace tandemkv {

// Decides whether a loop spaces its iterations and WAL writes. Each has a fixed cost, so a node
// with spare time would otherwise spend all of it on batches of one request (journal/pacing.md).
class LoadPacing {
 public:
  explicit LoadPacing(const Settings& settings) : settings_(settings) {}

  // Call once per tick, with the number of requests so far.
  void measure_load(std::uint64_t request_count, Instant now) {
    const auto new_count =
        static_cast<Duration::rep>(request_count - std::exchange(request_count_, request_count));
    // Below one request in two intervals, a pause would rarely merge anything.
    is_paced_ = 2 * new_count * settings_.pacing_interval >= now - measurement_time_ &&
                now >= closed_loop_end_time_;
    measurement_time_ = now;
  }
  void handle_closed_loop_notice(Instant now) {
    is_paced_ = false;
    closed_loop_end_time_ = now + 2 * ClosedLoopNotice::repeat_interval;
  }
  void record_wal_write(Instant now) { wal_write_time_ = now; }

  // The least time from the start of one iteration to that of the next, unless work is waiting.
  [[nodiscard]] Duration get_iteration_interval() const {
    return is_paced_ ? settings_.pacing_interval : Duration(0);
  }
  [[nodiscard]] Duration get_wal_write_interval() const {
    return iterations_per_wal_write * get_iteration_interval();
  }
  [[nodiscard]] Instant get_next_wal_write_time() const {
    return wal_write_time_ + get_wal_write_interval();
  }

 private:
  // A write costs about 70 us of CPU time, whatever its size.
  static constexpr int iterations_per_wal_write = 3;

  const Settings& settings_;
  bool is_paced_ = false;
  std::uint64_t request_count_ = 0;
  Instant measurement_time_;
  Instant closed_loop_end_time_;
  Instant wal_write_time_;
};

}  // namespace tandemkv

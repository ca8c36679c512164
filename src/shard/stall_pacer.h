#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "common/config.h"

namespace tandemkv {

// U7: a request is decoded, appended and replicated in steps that no slice divides. On a busy node,
// those of very large requests get stall_per_mille of the time, and their connections wait for it.
class StallPacer {
 public:
  explicit StallPacer(const Settings& settings) : settings_(settings) {}

  // Call once per tick, with the number of requests so far that were not sliced.
  void measure_load(std::uint64_t request_count, Instant now) {
    const auto new_count =
        static_cast<Duration::rep>(request_count - std::exchange(request_count_, request_count));
    is_busy_ = new_count * max_busy_interval >= now - std::exchange(measurement_time_, now);
    absl::erase_if(paid_times_, [&](const auto& item) { return item.second <= now; });
  }

  // byte_count is the total size of the request, its effects and its copied result.
  void record_request(ConnectionId connection, std::size_t operation_count,
                      std::size_t record_count, std::size_t byte_count, Instant now) {
    if (!is_busy_ || settings_.stall_per_mille == 0 ||
        (operation_count <= max_free_operation_count && byte_count <= max_free_bytes)) {
      return;
    }
    const Duration delay((operation_count * nanoseconds_per_operation +
                          record_count * nanoseconds_per_record +
                          byte_count * nanoseconds_per_byte) /
                         settings_.stall_per_mille);
    Instant& paid_time = paid_times_[connection];
    // The connections in debt divide the share among them.
    paid_time =
        std::min(std::max(paid_time, now) + std::ssize(paid_times_) * delay, now + max_debt);
  }

  // True if enough requests arrive for a stall to delay some.
  [[nodiscard]] bool is_busy() const { return is_busy_; }
  // The time from which the next sliced request of connection may start.
  [[nodiscard]] Instant get_resume_time(ConnectionId connection) const {
    const auto item = paid_times_.find(connection);
    return item != paid_times_.end() ? item->second - allowance : Instant();
  }

 private:
  // Per request. A bulk client that alternates small and very large requests cannot reach it alone.
  static constexpr Duration max_busy_interval = std::chrono::microseconds(200);
  // A save of 1 MB is part of the main job, and is not charged.
  static constexpr std::size_t max_free_operation_count = 512;
  static constexpr std::size_t max_free_bytes = 2 * mebibyte;
  // Estimates, since a simulation must be deterministic (journal/bounded-work.md).
  static constexpr std::size_t nanoseconds_per_operation = 400;
  static constexpr std::size_t nanoseconds_per_record = 1200;
  static constexpr std::size_t nanoseconds_per_byte = 2;
  // So an occasional request of max_operation_count operations on one record causes no wait.
  static constexpr Duration allowance = std::chrono::milliseconds(500);
  // Requests that their timeouts release must not delay later ones without limit.
  static constexpr Duration max_debt = std::chrono::seconds(10);

  const Settings& settings_;
  std::uint64_t request_count_ = 0;
  Instant measurement_time_;
  bool is_busy_ = false;
  // When a connection's stalls so far amount to its share of the time.
  absl::flat_hash_map<ConnectionId, Instant> paid_times_;
};

}  // namespace tandemkv

#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstddef>

#include "common/types.h"
#include "net/transport.h"

namespace tandemkv {

// B2: bounds the large results of reads that a node has queued on its connections.
class OutputBudget {
 public:
  // Output that is this old belongs to a stalled client, and no longer counts against others.
  static constexpr Duration stall_timeout = std::chrono::seconds(1);

  OutputBudget(const Transport& transport, std::size_t max_bytes)
      : transport_(transport), max_bytes_(max_bytes) {}

  // Returns false if the result must be refused. At two thirds of max_bytes, only connections
  // without output get another; at max_bytes, none does. The decision ignores byte_count, so a
  // result above max_bytes is not refused forever.
  [[nodiscard]] bool reserve_bytes(ConnectionId connection, std::size_t byte_count, Instant now) {
    if (is_nearly_full()) {
      const std::size_t recent_bytes = measure_queued_bytes(now);
      if (recent_bytes >= max_bytes_ ||
          (is_nearly_full() && transport_.get_queued_bytes(connection) > 0)) {
        return false;
      }
    }
    reservation_times_[connection] = now;
    estimated_bytes_ += byte_count;
    return true;
  }

 private:
  [[nodiscard]] bool is_nearly_full() const { return estimated_bytes_ >= max_bytes_ / 3 * 2; }

  // Updates estimated_bytes_, and returns the part of it that is not stalled.
  std::size_t measure_queued_bytes(Instant now) {
    estimated_bytes_ = 0;
    std::size_t recent_bytes = 0;
    absl::erase_if(reservation_times_, [&](const auto& item) {
      const std::size_t queued_bytes = transport_.get_queued_bytes(item.first);
      estimated_bytes_ += queued_bytes;
      recent_bytes += now - item.second < stall_timeout ? queued_bytes : 0;
      return queued_bytes == 0;
    });
    return recent_bytes;
  }

  const Transport& transport_;
  const std::size_t max_bytes_;
  // The last measurement plus the bytes reserved since, some of which may have been sent.
  std::size_t estimated_bytes_ = 0;
  // The last reservation of each connection that estimated_bytes_ covers.
  absl::flat_hash_map<ConnectionId, Instant> reservation_times_;
};

}  // namespace tandemkv

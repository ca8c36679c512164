#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "common/string_map.h"
#include "shard/state/entry.h"
#include "shard/time/cluster_clock.h"

namespace tandemkv {

// X8: the records of idempotency keys whose deadlines a leader has yet to assign, oldest first.
// It may lack some, which the ExpiryScanner finds later.
class UnassignedKeys {
 public:
  explicit UnassignedKeys(ClusterClock& cluster_clock) : cluster_clock_(cluster_clock) {}

  // Adds the keys to which entry gives an unassigned deadline.
  void add_entry(const Entry& entry);
  // For a record whose deadline in the latest state is unassigned.
  void add_key(std::string_view key);

  [[nodiscard]] bool is_empty() const { return queue_.empty(); }
  // Returns the oldest keys, as far as a clock quorum has confirmed latest_ms since their writes.
  // Only that proves that latest_ms does not precede their requests.
  [[nodiscard]] std::vector<std::string_view> list_confirmed_keys(std::int64_t latest_ms,
                                                                  std::size_t max_count) const;
  void erase_oldest_keys(std::size_t count);

 private:
  using Sequences = StringMap<std::int64_t>;  // For ClusterClock::is_time_confirmed.

  ClusterClock& cluster_clock_;
  Sequences sequences_;
  std::deque<const Sequences::value_type*> queue_;
};

}  // namespace tandemkv

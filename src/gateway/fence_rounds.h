#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "client/client_core.h"

namespace tandemkv::gateway {

// A Redis client reconnects silently, perhaps to another gateway, so a flush cannot know which
// gateway or shard has its indeterminate write. It therefore fences every shard (R10).
//
// A round is one fence of every shard. Rounds are numbered in the order of their starts, and all
// connections share them.
class FenceRounds {
 public:
  using Callback = std::function<void(const Status&)>;

  FenceRounds(ClientCore& client, const Clock& clock, Duration request_timeout);

  // That round and all later ones start after this call.
  [[nodiscard]] std::uint64_t get_next_round() const { return started_count_ + 1; }
  // Calls callback, possibly at once, when first_round or a later one has succeeded, or when the
  // next round has failed.
  void await_round(std::uint64_t first_round, Callback callback);

  void start_due_round();
  // Returns the time for the next call of start_due_round.
  [[nodiscard]] Instant get_deadline() const;

 private:
  ClientCore& client_;
  const Clock& clock_;
  const Duration timeout_;           // Of a round, with the wait for the leaders' next fences.
  std::vector<Callback> callbacks_;  // Of the next round.
  std::uint64_t started_count_ = 0;
  std::uint64_t last_successful_round_ = 0;
  std::size_t running_count_ = 0;
  Instant start_time_;  // Of the last round.
};

}  // namespace tandemkv::gateway

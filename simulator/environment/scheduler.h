#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "common/types.h"
#include "simulator/environment/random.h"

namespace tandemkv::simulator {

using Action = std::function<void()>;

// The true time, the event queue, the random numbers and the trace of one simulation.
class Scheduler {
 public:
  Scheduler(std::uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {}

  [[nodiscard]] Instant get_time() const { return time_; }
  // Returns the true time, made strictly increasing so that it orders all events of a history.
  std::chrono::nanoseconds take_timestamp() {
    return last_timestamp_ =
               std::max<std::chrono::nanoseconds>(++last_timestamp_, time_.time_since_epoch());
  }
  Random& get_random() { return random_; }

  // Actions with equal times run in the order of these calls.
  void schedule_action(Duration delay, Action action);
  // Runs action at random intervals of up to max_interval, until is_active is false.
  void repeat_action(Duration max_interval, const bool& is_active, Action action);
  // Runs the next action. If there is none up to deadline, advances to deadline and returns false.
  bool run_next_action(Instant deadline);

  // Two runs are identical if their fingerprints, which cover every delivered frame, are equal.
  void extend_fingerprint(std::string_view bytes);
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }
  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) {
      print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

 private:
  struct QueueItem {
    Instant time;
    std::uint64_t sequence = 0;
    std::size_t action_index = 0;

    auto operator<=>(const QueueItem&) const = default;
  };

  void print_line(std::string_view line) const;

  Random random_;
  bool is_tracing_;
  Instant time_;
  std::chrono::nanoseconds last_timestamp_{};
  std::uint64_t next_sequence_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::vector<QueueItem> queue_;  // A min-heap.
  std::vector<Action> actions_;
  std::vector<std::size_t> free_action_indexes_;
};

}  // namespace tandemkv::simulator

#include "simulator/environment/scheduler.h"

#include <algorithm>
#include <cstdio>

#include "common/keys.h"

namespace tandemkv::simulator {

void Scheduler::schedule_action(Duration delay, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::size_t action_index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[action_index] = std::move(action);
  queue_.push_back({time_ + std::max(delay, Duration::zero()), next_sequence_++, action_index});
  std::push_heap(queue_.begin(), queue_.end(), std::greater<>());
}

void Scheduler::repeat_action(Duration max_interval, const bool& is_active, Action action) {
  schedule_action(Duration(random_.draw_integer(1, max_interval.count())),
                  [this, max_interval, &is_active, action = std::move(action)] {
                    if (is_active) {
                      action();
                      repeat_action(max_interval, is_active, action);
                    }
                  });
}

bool Scheduler::run_next_action(Instant deadline) {
  if (queue_.empty() || queue_.front().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  std::pop_heap(queue_.begin(), queue_.end(), std::greater<>());
  const QueueItem item = queue_.back();
  queue_.pop_back();
  time_ = item.time;
  const Action action = std::exchange(actions_[item.action_index], nullptr);
  free_action_indexes_.push_back(item.action_index);
  action();
  return true;
}

void Scheduler::extend_fingerprint(std::string_view bytes) {
  constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
  fingerprint_ = fingerprint_ * multiplier + hash_bytes(bytes) + time_.time_since_epoch().count();
}

void Scheduler::print_line(std::string_view line) const {
  fmt::print("{:>9} {}\n", time_.time_since_epoch().count(), line);
  // The last lines matter most when the code under test aborts.
  std::fflush(stdout);
}

}  // namespace tandemkv::simulator

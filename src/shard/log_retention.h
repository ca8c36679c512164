#pragma once

#include <algorithm>
#include <limits>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// Z3: while a shard has subscribers, each replica keeps the last seconds of its log in memory, so
// that streams can resume there. ReplicaSet::trim_logs still bounds that memory.
class LogRetention {
 public:
  static constexpr Duration sample_interval = std::chrono::milliseconds(500);

  // The entries after this index are retained.
  [[nodiscard]] LogIndex get_index() const {
    return samples_.empty() ? std::numeric_limits<LogIndex>::max() : samples_.front().index;
  }

  // Retains each entry for duration. That ends after duration without another call.
  void extend_retention(Instant now, Duration duration) {
    duration_ = duration;
    end_time_ = std::max(end_time_, now + duration);
    if (samples_.empty()) {
      samples_.push_back({now, 0});
    }
  }

  void run_timers(Instant now, LogIndex commit_index) {
    if (samples_.empty() || now < samples_.back().time + sample_interval) {
      return;
    }
    samples_.push_back({now, commit_index});
    while (samples_.size() > 1 && samples_[1].time + duration_ <= now) {
      samples_.erase(samples_.begin());
    }
    if (now >= end_time_) {
      samples_.clear();
    }
  }

 private:
  struct Sample {
    Instant time;
    LogIndex index = 0;
  };

  std::vector<Sample> samples_;  // Of the commit index, oldest first.
  Duration duration_{};
  Instant end_time_;
};

}  // namespace tandemkv

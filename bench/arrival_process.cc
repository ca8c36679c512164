#include "bench/arrival_process.h"

#include <algorithm>
#include <limits>

namespace tandemkv::bench {

ArrivalProcess::ArrivalProcess(const Workload& workload, std::size_t group_index, double share,
                               std::uint64_t seed)
    : workload_(workload),
      group_index_(group_index),
      share_(share),
      random_(seed),
      next_time_(-workload.warmup_seconds),
      interval_end_(next_time_) {
  advance_to_next();
}

void ArrivalProcess::advance_to_next() {
  // The process has no memory, so a draw beyond the interval restarts from the interval's end.
  while (true) {
    if (interval_rate_ > 0) {
      next_time_ += random_.draw_exponential() / interval_rate_;
      if (next_time_ < interval_end_) {
        return;
      }
    }
    if (interval_end_ >= workload_.duration_seconds) {
      next_time_ = std::numeric_limits<double>::infinity();
      return;
    }
    start_interval();
  }
}

void ArrivalProcess::start_interval() {
  next_time_ = interval_end_;
  const Group& group = workload_.groups[group_index_];
  const Phase& phase =
      *std::find_if(workload_.phases.begin(), workload_.phases.end() - 1,
                    [&](const Phase& other) { return next_time_ < other.end_seconds; });
  interval_end_ = phase.end_seconds;
  interval_rate_ = group.actions_per_second * share_ * phase.rate_factors[group_index_];
  if (group.burst_period_seconds > 0) {
    const double inner_time = next_time_ + 1e-9;  // Keeps rounding from repeating an interval.
    const double period_start =
        std::floor(inner_time / group.burst_period_seconds) * group.burst_period_seconds;
    const bool is_in_burst = inner_time < period_start + group.burst_seconds;
    interval_end_ =
        std::min(interval_end_,
                 period_start + (is_in_burst ? group.burst_seconds : group.burst_period_seconds));
    interval_rate_ *= is_in_burst ? group.burst_factor : 1;
  }
}

}  // namespace tandemkv::bench

#pragma once

#include <cstddef>

#include "bench/distributions.h"
#include "bench/workload.h"

namespace tandemkv::bench {

// The Poisson arrivals of one group's actions, with its phases and bursts. Times are seconds from
// the start of the measured window. The warm-up has negative times, and the first phase's rate.
class ArrivalProcess {
 public:
  // share is the fraction of the group's rate that this process generates.
  ArrivalProcess(const Workload& workload, std::size_t group_index, double share,
                 std::uint64_t seed);

  // Infinite after the last arrival.
  [[nodiscard]] double get_next_time() const { return next_time_; }
  void advance_to_next();

 private:
  // Starts an interval of constant rate at interval_end_.
  void start_interval();

  const Workload& workload_;
  std::size_t group_index_;
  double share_;
  Random random_;
  double next_time_;
  double interval_end_;
  double interval_rate_ = 0;
};

}  // namespace tandemkv::bench

#pragma once

#include <cstddef>
#include <cstdio>
#include <vector>

#include "bench/request_builder.h"
#include "bench/run_result.h"
#include "bench/workload.h"
#include "tandemkv/reply.h"

namespace tandemkv::bench {

// An action in progress. Times are seconds from the start of the measured window.
struct ActionState {
  BoundStep bound;
  std::size_t action_index = 0;
  std::size_t step_index = 0;
  double scheduled_time = 0;  // Of the current step: the arrival, or the previous step's reply.
  bool is_sent = false;       // False if the step timed out in the generator.
};

// Enters one thread's operations in a RunResult.
class LatencyRecorder {
 public:
  LatencyRecorder(const Workload& workload, std::uint32_t shard_count, RunResult& result,
                  std::FILE* failure_log = nullptr);

  void record_reply(const ActionState& action, const Reply& reply, double time);
  // Ends the outages that last to the end of the run.
  void close_outages();

 private:
  struct ShardState {
    double last_completion_time;
    double first_failure_time;  // The earliest scheduled time of a failure since then.
    double last_failure_time;
  };

  LatencyStatistics& get_statistics(const ActionState& action);
  void log_failure(const ActionState& action, const Status& status, double time) const;
  void record_shard(const ActionState& action, bool is_completed, double time);
  void record_outage(std::uint32_t shard, double due_time, double end_time);

  const Workload& workload_;
  RunResult& result_;
  std::FILE* failure_log_;
  std::size_t max_step_count_ = 0;
  // Caches lookups in result_.latencies, by phase, group, action, step and scope.
  std::vector<LatencyStatistics*> statistics_cache_;
  std::vector<ShardState> shard_states_;
};

}  // namespace tandemkv::bench

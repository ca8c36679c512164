#include "bench/latency_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <span>

namespace tandemkv::bench {
namespace {

constexpr double never = std::numeric_limits<double>::infinity();

// The operations of one step are unsent, on one shard or on several.
constexpr std::size_t scope_count = 3;

std::string get_path_name(const ActionState& action) {
  const BoundStep& bound = action.bound;
  const Step& step = *bound.step;
  if (!action.is_sent) {
    return step.consistency == Consistency::Causal ? "causal_unsent" : "strong_unsent";
  }
  if (step.operations.empty()) {
    return "flush";
  }
  if (step.consistency == Consistency::Causal) {
    return step.is_write ? "causal_write" : "causal_read";
  }
  if (!bound.is_single_shard) {
    return "transaction";
  }
  return step.is_write ? "strong_write" : "strong_read";
}

// The workload alone decides this, so a write that meets another by chance counts as a miss.
bool is_conflict_free(std::span<const Step> steps, std::size_t step_index) {
  return std::ranges::all_of(steps[step_index].operations, &OperationSpec::is_own_record) &&
         std::ranges::none_of(steps.first(step_index), [](const Step& step) {
           return step.is_write && step.consistency == Consistency::Causal;
         });
}

}  // namespace

LatencyRecorder::LatencyRecorder(const Workload& workload, std::uint32_t shard_count,
                                 RunResult& result, std::FILE* failure_log)
    : workload_(workload),
      result_(result),
      failure_log_(failure_log),
      shard_states_(shard_count, {0, never, 0}) {
  for (const Action& action : workload.actions) {
    max_step_count_ = std::max(max_step_count_, action.steps.size());
  }
  statistics_cache_.resize(workload.phases.size() * workload.groups.size() *
                           workload.actions.size() * max_step_count_ * scope_count);
  result.shards.resize(shard_count);
  result.timeline.resize(static_cast<std::size_t>(
      std::ceil(workload.duration_seconds / timeline_bucket_seconds - 1e-6)));
}

LatencyStatistics& LatencyRecorder::get_statistics(const ActionState& action) {
  std::size_t phase_index = 0;
  while (phase_index + 1 < workload_.phases.size() &&
         action.scheduled_time >= workload_.phases[phase_index].end_seconds) {
    ++phase_index;
  }
  std::size_t index =
      phase_index * workload_.groups.size() + (action.bound.group - workload_.groups.data());
  index = (index * workload_.actions.size() + action.action_index) * max_step_count_;
  index = (index + action.step_index) * scope_count + int{action.is_sent} +
          int{action.bound.is_single_shard};
  LatencyStatistics*& statistics = statistics_cache_[index];
  if (statistics == nullptr) {
    statistics = &result_.latencies[{
        workload_.phases[phase_index].name, action.bound.group->name,
        fmt::format("{}.{}", workload_.actions[action.action_index].name, action.step_index),
        get_path_name(action)}];
  }
  return *statistics;
}

void LatencyRecorder::record_reply(const ActionState& action, const Reply& reply, double time) {
  if (time < 0) {
    return;
  }
  const BoundStep& bound = action.bound;
  const bool is_condition_failed = reply.status.code == ErrorCode::ConditionFailed;
  const bool is_completed = reply.is_ok() || is_condition_failed;
  const bool is_strong = bound.step->consistency == Consistency::Strong;
  const bool is_strong_write = is_strong && bound.step->is_write && bound.is_single_shard;
  auto latency_us = static_cast<std::uint64_t>((time - action.scheduled_time) * 1e6);
  if (!is_completed) {
    latency_us = std::max<std::uint64_t>(latency_us, workload_.timeout.count() * 1000);
  }
  if (time < workload_.duration_seconds) {
    TimelineBucket& bucket = result_.timeline[std::min(
        static_cast<std::size_t>(time / timeline_bucket_seconds), result_.timeline.size() - 1)];
    (is_strong ? bucket.strong_latencies_us : bucket.causal_latencies_us).add_value(latency_us);
    ++(is_completed ? bucket.completed_count : bucket.failed_count);
    bucket.strong_write_count += is_strong_write ? 1 : 0;
    bucket.fast_path_count += is_strong_write && reply.used_fast_path ? 1 : 0;
    result_.completed_count += is_completed ? 1 : 0;
  }
  if (bound.is_single_shard) {
    record_shard(action, is_completed, time);
  }
  if (action.scheduled_time < 0) {
    return;
  }
  if (bound.is_single_shard) {
    result_.shards[bound.shard].latencies_us.add_value(latency_us);
  }
  LatencyStatistics& statistics = get_statistics(action);
  statistics.latencies_us.add_value(latency_us);
  statistics.condition_failed_count += is_condition_failed ? 1 : 0;
  statistics.fast_path_count += reply.used_fast_path ? 1 : 0;
  if (is_strong_write &&
      is_conflict_free(workload_.actions[action.action_index].steps, action.step_index)) {
    ++result_.conflict_free_write_count;
    result_.conflict_free_fast_count += reply.used_fast_path ? 1 : 0;
  }
  if (!is_completed) {
    ++statistics.failed_count;
    ErrorStatistics& error = result_.errors[std::string(get_error_name(reply.status.code))];
    if (error.count++ == 0) {
      error.example = reply.status.message;
    }
    if (failure_log_ != nullptr) {
      log_failure(action, reply.status, time);
    }
  }
}

void LatencyRecorder::log_failure(const ActionState& action, const Status& status,
                                  double time) const {
  const nlohmann::json line = {
      {"scheduled_seconds", action.scheduled_time},
      {"time_seconds", time},
      {"group", action.bound.group->name},
      {"path", get_path_name(action)},
      {"shard", action.is_sent ? nlohmann::json(action.bound.shard) : nlohmann::json()},
      {"code", get_error_name(status.code)},
      {"message", status.message}};
  fmt::print(failure_log_, "{}\n",
             line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

void LatencyRecorder::record_shard(const ActionState& action, bool is_completed, double time) {
  ShardState& state = shard_states_[action.bound.shard];
  const double due_time = std::min(state.first_failure_time, action.scheduled_time);
  if (is_completed) {
    record_outage(action.bound.shard, due_time, time);
    state = {time, never, 0};
  } else {
    state.first_failure_time = due_time;
    state.last_failure_time = time;
  }
}

void LatencyRecorder::record_outage(std::uint32_t shard, double due_time, double end_time) {
  const double start_time = std::max(due_time, shard_states_[shard].last_completion_time);
  result_.shards[shard].add_outage(start_time,
                                   static_cast<std::uint64_t>((end_time - start_time) * 1e6));
}

void LatencyRecorder::close_outages() {
  for (std::uint32_t shard = 0; shard < shard_states_.size(); ++shard) {
    const ShardState& state = shard_states_[shard];
    if (state.first_failure_time != never) {
      record_outage(shard, state.first_failure_time, state.last_failure_time);
    }
  }
}

}  // namespace tandemkv::bench

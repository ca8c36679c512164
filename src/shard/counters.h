#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "common/latency_histogram.h"
#include "common/types.h"
#include "raft/raft_environment.h"
#include "shard/state/entry.h"
#include "wire/fast_path.h"
#include "wire/refusal_reason.h"
#include "wire/slow_request_log.h"

namespace tandemkv {

struct KeySample {
  std::string key;
  Instant time;
};

struct WorkSample : KeySample {
  ShardId shard{};
  std::uint64_t work = 0;  // Of all keys since the previous sample.
};

// Totals of one node since it started.
struct Counters : RaftCounters {
  static constexpr std::uint64_t key_sample_period = 64;
  static constexpr std::uint64_t work_sample_period = 16384;

  [[nodiscard]] std::uint64_t get_lost_causal_writes() const {
    return truncated_entries[to_integer(EntryKind::CausalWrite)];
  }
  void record_refusal(RefusalReason reason) {
    ++overloaded_replies;
    ++refusals[to_integer(reason)];
  }
  void record_work(ShardId shard, std::string_view key, std::size_t work, const Clock& clock) {
    iteration_work += work;
    if ((unsampled_work += work) >= work_sample_period) [[unlikely]] {
      work_samples[work_sample_count++ % work_samples.size()] = {
          {std::string(key), clock.get_time()}, shard, std::exchange(unsampled_work, 0)};
    }
  }
  void end_iteration() {
    max_iteration_work = std::max(max_iteration_work, std::exchange(iteration_work, 0));
  }

  std::uint64_t causal_reads = 0;
  std::uint64_t causal_writes = 0;
  std::uint64_t strong_reads = 0;
  std::uint64_t strong_writes = 0;
  std::uint64_t prepares = 0;
  std::uint64_t flushes = 0;  // Barriers (R4) and explicit flushes.
  std::uint64_t overloaded_replies = 0;
  std::uint64_t refused_connections = 0;
  std::uint64_t rolled_back_replies = 0;
  std::uint64_t replayed_writes = 0;
  std::uint64_t expired_records = 0;
  std::uint64_t lock_timeouts = 0;
  std::uint64_t installed_snapshots = 0;
  std::uint64_t damaged_replicas = 0;
  std::uint64_t sent_snapshot_bytes = 0;
  std::uint64_t checkpoints = 0;
  std::uint64_t change_notices = 0;
  std::uint64_t subscription_gaps = 0;
  std::uint64_t subscription_stream_count = 0;                 // At present.
  std::array<std::uint64_t, refusal_reason_count> refusals{};  // They total overloaded_replies.
  // Indexed by SlowReason. None counts fast entries and accepted records.
  std::array<std::uint64_t, slow_reason_names.size()> leader_verdicts{};
  std::array<std::uint64_t, slow_reason_names.size()> witness_verdicts{};

  LatencyHistogram commit_wait_time;  // From execution to the reply that waited for a commit.
  LatencyHistogram queue_wait_time;   // From arrival to execution, of requests that waited.
  SlowRequestLog slow_requests;
  // Times each request for slow_requests. The server sets it; a simulated request takes no time.
  Duration (*read_coarse_clock)() = [] { return Duration::zero(); };
  // A ring with the first key of every key_sample_period-th request.
  std::array<KeySample, 512> key_samples;
  std::uint64_t keyed_requests = 0;
  // U1. The work of evaluations, and a ring with the key of every work_sample_period-th unit.
  std::uint64_t sliced_requests = 0;
  std::uint64_t postponed_requests = 0;  // U7: delayed by FairQueue.
  std::uint64_t iteration_work = 0;
  std::uint64_t max_iteration_work = 0;
  std::uint64_t unsampled_work = 0;
  std::uint64_t work_sample_count = 0;
  std::array<WorkSample, 512> work_samples;
};

}  // namespace tandemkv

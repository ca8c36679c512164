#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "bench/histogram.h"
#include "bench/ledger.h"

namespace tandemkv::bench {

inline constexpr double timeline_bucket_seconds = 0.1;

// A failed operation enters the histogram with at least the timeout as its latency.
struct LatencyStatistics {
  FineHistogram latencies_us;
  std::uint64_t failed_count = 0;
  std::uint64_t condition_failed_count = 0;
  std::uint64_t fast_path_count = 0;

  void merge_from(const LatencyStatistics& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(LatencyStatistics, latencies_us, failed_count,
                                 condition_failed_count, fast_path_count)
};

// The names of the phase, the group, the step ("action.index") and the path.
using LatencyLabels = std::array<std::string, 4>;

// Operations that ended in one interval.
struct TimelineBucket {
  CoarseHistogram causal_latencies_us;
  CoarseHistogram strong_latencies_us;
  std::uint64_t completed_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t strong_write_count = 0;
  std::uint64_t fast_path_count = 0;

  void merge_from(const TimelineBucket& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(TimelineBucket, causal_latencies_us, strong_latencies_us,
                                 completed_count, failed_count, strong_write_count, fast_path_count)
};

// Single-shard operations on one shard.
struct ShardStatistics {
  CoarseHistogram latencies_us;
  // The longest time for which a request of one thread was due and none of its requests completed.
  std::uint64_t max_unavailable_us = 0;
  double max_unavailable_start_seconds = 0;

  void merge_from(const ShardStatistics& other);
  void add_outage(double start_seconds, std::uint64_t duration_us);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(ShardStatistics, latencies_us, max_unavailable_us,
                                 max_unavailable_start_seconds)
};

struct SubscribedRecord {
  std::uint64_t client_count = 0;
  std::uint64_t message_count = 0;  // Acknowledged appends.

  void merge_from(const SubscribedRecord& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(SubscribedRecord, client_count, message_count)
};

struct NotificationStatistics {
  // These two cover the measured window. A latency starts at the append's scheduled arrival.
  FineHistogram latencies_us;
  std::uint64_t callback_count = 0;
  std::uint64_t received_count = 0;  // Messages, once per client.
  std::uint64_t gap_count = 0;
  std::vector<SubscribedRecord> records;

  void merge_from(const NotificationStatistics& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(NotificationStatistics, latencies_us, callback_count,
                                 received_count, gap_count, records)
};

struct ErrorStatistics {
  std::uint64_t count = 0;
  std::string example;

  void merge_from(const ErrorStatistics& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(ErrorStatistics, count, example)
};

struct ResourceSample {
  double time_seconds = 0;
  std::uint64_t server_count = 0;  // Those that answered.
  std::uint64_t server_resident_bytes = 0;
  std::uint64_t max_node_resident_bytes = 0;
  std::uint64_t max_node_pending_entry_count = 0;
  std::uint64_t client_resident_bytes = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(ResourceSample, time_seconds, server_count, server_resident_bytes,
                                 max_node_resident_bytes, max_node_pending_entry_count,
                                 client_resident_bytes)
};

// Everything that a thread, a worker or a whole run has measured. Results add up in any order.
struct RunResult {
  std::string workload_name;
  std::string run_id;
  double duration_seconds = 0;
  std::vector<std::pair<std::string, double>> phase_seconds;
  std::uint64_t worker_count = 1;
  // Indexes of the workers whose run and whose audit this result includes.
  std::vector<std::uint64_t> run_workers;
  std::vector<std::uint64_t> audit_workers;
  std::uint64_t session_count = 0;
  std::uint64_t client_count = 0;
  std::uint64_t late_worker_count = 0;  // They missed the start, and offered no load.

  std::map<LatencyLabels, LatencyStatistics> latencies;
  std::vector<TimelineBucket> timeline;
  std::vector<ShardStatistics> shards;
  std::map<std::string, ErrorStatistics> errors;
  NotificationStatistics notifications;
  FineHistogram generator_delays_us;  // From the scheduled arrival to the submission.
  FineHistogram idle_round_trips_us;
  std::uint64_t completed_count = 0;  // Completed inside the measured window.
  // Single-shard strong writes to a session's own record that follow no causal write of their
  // action.
  std::uint64_t conflict_free_write_count = 0;
  std::uint64_t conflict_free_fast_count = 0;
  std::uint64_t lost_causal_write_count = 0;
  std::uint64_t unknown_outcome_count = 0;

  double client_cpu_seconds = 0;
  double server_cpu_seconds = 0;
  std::uint64_t fsync_p99_us = 0;
  std::vector<ResourceSample> resource_samples;  // Of the worker that samples the servers.

  std::uint64_t audited_record_count = 0;
  Ledger ledger;
  Violations violations;

  // Throws std::runtime_error if other is from another run, or repeats a worker.
  void merge_from(const RunResult& other);
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(RunResult, workload_name, run_id, duration_seconds, phase_seconds,
                                 worker_count, run_workers, audit_workers, session_count,
                                 client_count, late_worker_count, latencies, timeline, shards,
                                 errors, notifications, generator_delays_us, idle_round_trips_us,
                                 completed_count, conflict_free_write_count,
                                 conflict_free_fast_count, lost_causal_write_count,
                                 unknown_outcome_count, client_cpu_seconds, server_cpu_seconds,
                                 fsync_p99_us, resource_samples, audited_record_count, ledger,
                                 violations)
};

// The versioned CBOR form of result files and of results in the cluster.
std::string encode_result(const RunResult& result);
// Throws std::runtime_error, which names source_name, if bytes is not such an encoding.
RunResult decode_result(std::string_view bytes, std::string_view source_name);

}  // namespace tandemkv::bench

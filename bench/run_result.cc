#include "bench/run_result.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "common/keys.h"

namespace tandemkv::bench {
namespace {

constexpr int result_format_version = 5;

template <typename Element>
void merge_vectors(std::vector<Element>& target, const std::vector<Element>& source) {
  target.resize(std::max(target.size(), source.size()));
  for (std::size_t index = 0; index < source.size(); ++index) {
    target[index].merge_from(source[index]);
  }
}

template <typename Map>
void merge_maps(Map& target, const Map& source) {
  for (const auto& [key, value] : source) {
    target[key].merge_from(value);
  }
}

void merge_workers(std::vector<std::uint64_t>& target, const std::vector<std::uint64_t>& source) {
  for (const std::uint64_t worker_index : source) {
    if (std::find(target.begin(), target.end(), worker_index) != target.end()) {
      throw std::runtime_error(fmt::format("two results include worker_index={}", worker_index));
    }
    target.push_back(worker_index);
  }
}

}  // namespace

void LatencyStatistics::merge_from(const LatencyStatistics& other) {
  latencies_us.merge_from(other.latencies_us);
  failed_count += other.failed_count;
  condition_failed_count += other.condition_failed_count;
  fast_path_count += other.fast_path_count;
}

void TimelineBucket::merge_from(const TimelineBucket& other) {
  causal_latencies_us.merge_from(other.causal_latencies_us);
  strong_latencies_us.merge_from(other.strong_latencies_us);
  completed_count += other.completed_count;
  failed_count += other.failed_count;
  strong_write_count += other.strong_write_count;
  fast_path_count += other.fast_path_count;
}

void ShardStatistics::merge_from(const ShardStatistics& other) {
  latencies_us.merge_from(other.latencies_us);
  add_outage(other.max_unavailable_start_seconds, other.max_unavailable_us);
}

void ShardStatistics::add_outage(double start_seconds, std::uint64_t duration_us) {
  if (duration_us > max_unavailable_us) {
    max_unavailable_us = duration_us;
    max_unavailable_start_seconds = start_seconds;
  }
}

void SubscribedRecord::merge_from(const SubscribedRecord& other) {
  client_count += other.client_count;
  message_count += other.message_count;
}

void NotificationStatistics::merge_from(const NotificationStatistics& other) {
  latencies_us.merge_from(other.latencies_us);
  callback_count += other.callback_count;
  received_count += other.received_count;
  gap_count += other.gap_count;
  merge_vectors(records, other.records);
}

void ErrorStatistics::merge_from(const ErrorStatistics& other) {
  count += other.count;
  if (example.empty()) {
    example = other.example;
  }
}

void RunResult::merge_from(const RunResult& other) {
  // The result of a thread has no run id.
  if (!other.run_id.empty() && other.run_id != run_id) {
    throw std::runtime_error(fmt::format("results are from different runs: run_id={} and {}",
                                         quote_bytes(run_id), quote_bytes(other.run_id)));
  }
  merge_workers(run_workers, other.run_workers);
  merge_workers(audit_workers, other.audit_workers);
  session_count += other.session_count;
  client_count += other.client_count;
  late_worker_count += other.late_worker_count;
  merge_maps(latencies, other.latencies);
  merge_vectors(timeline, other.timeline);
  merge_vectors(shards, other.shards);
  merge_maps(errors, other.errors);
  notifications.merge_from(other.notifications);
  generator_delays_us.merge_from(other.generator_delays_us);
  idle_round_trips_us.merge_from(other.idle_round_trips_us);
  completed_count += other.completed_count;
  conflict_free_write_count += other.conflict_free_write_count;
  conflict_free_fast_count += other.conflict_free_fast_count;
  lost_causal_write_count += other.lost_causal_write_count;
  unknown_outcome_count += other.unknown_outcome_count;
  client_cpu_seconds += other.client_cpu_seconds;
  server_cpu_seconds += other.server_cpu_seconds;
  fsync_p99_us = std::max(fsync_p99_us, other.fsync_p99_us);
  if (resource_samples.empty()) {
    resource_samples = other.resource_samples;
  }
  audited_record_count += other.audited_record_count;
  ledger.merge_from(other.ledger);
  violations.merge_from(other.violations);
}

std::string encode_result(const RunResult& result) {
  std::string bytes;
  nlohmann::json::to_cbor({{"format_version", result_format_version}, {"result", result}}, bytes);
  return bytes;
}

RunResult decode_result(std::string_view bytes, std::string_view source_name) {
  try {
    const auto document = nlohmann::json::from_cbor(bytes);
    if (document.at("format_version") != result_format_version) {
      throw std::runtime_error(fmt::format("format_version is {}, not {}",
                                           document["format_version"].dump(),
                                           result_format_version));
    }
    return document.at("result").get<RunResult>();
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is not a benchmark result: {}", source_name, error.what()));
  }
}

}  // namespace tandemkv::bench

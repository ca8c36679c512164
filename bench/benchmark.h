#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "bench/run_result.h"
#include "bench/workload.h"

namespace tandemkv::bench {

// command_line.cc documents each member.
struct BenchmarkOptions {
  std::filesystem::path workload_path;
  WorkloadOverrides overrides;
  std::uint64_t seed = 1;
  std::optional<std::uint64_t> thread_count;
  std::optional<unsigned> first_core;
  std::int64_t spin_us = 100;
  std::int64_t batch_interval_us = ClientOptions().batch_interval.count();
  bool skips_witnesses = false;
  bool skips_admin_commands = false;
  bool measures_idle_round_trip = false;
  std::int64_t recovery_timeout_seconds = 60;

  std::set<std::string> stages = {"load", "run", "audit", "report"};
  std::string run_id;
  std::uint64_t worker_index = 0;
  std::uint64_t worker_count = 1;
  std::optional<double> start_unix_seconds;
  std::int64_t barrier_timeout_seconds = 600;
  bool checks_invariants_only = false;

  std::filesystem::path history_path;
  std::vector<std::uint32_t> history_shards;
  std::int64_t history_clock_error_ms = 0;
  std::filesystem::path result_path;
  std::filesystem::path failure_log_path;
};

// Runs this worker's stages. Returns the merged result of all workers if this worker reports, and
// otherwise its own. Throws std::runtime_error.
RunResult run_benchmark(const BenchmarkOptions& options, Target& target);

}  // namespace tandemkv::bench

#include "bench/run_monitor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <map>
#include <thread>

namespace tandemkv::bench {
namespace {

constexpr double min_sample_interval_seconds = 0.5;
constexpr double max_server_samples_per_second = 100;

double get_own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Accumulates usage per process, so that a server which dies counts until its last sample, and one
// which restarts counts from its start.
class ServerUsage {
 public:
  ResourceSample add_samples(const std::vector<ServerSample>& samples, double time) {
    ResourceSample total{.time_seconds = time,
                         .server_count = samples.size(),
                         .client_resident_bytes = read_resident_bytes(getpid())};
    for (const ServerSample& sample : samples) {
      total.server_resident_bytes += sample.resident_bytes;
      total.max_node_resident_bytes =
          std::max(total.max_node_resident_bytes, sample.resident_bytes);
      total.max_node_pending_entry_count =
          std::max(total.max_node_pending_entry_count, sample.pending_entry_count);
      Process& process = processes_[sample.process_name];
      process.last = sample;
      if (!has_baseline_) {
        process.first = sample;
      }
    }
    has_baseline_ = true;
    return total;
  }

  void add_totals(RunResult& result) const {
    for (const auto& [name, process] : processes_) {
      result.server_cpu_seconds += process.last.cpu_seconds - process.first.cpu_seconds;
      result.fsync_p99_us = std::max<std::uint64_t>(
          result.fsync_p99_us,
          process.last.fsync_latencies.get_quantile(0.99, process.first.fsync_latencies).count());
    }
  }

 private:
  struct Process {
    ServerSample first;
    ServerSample last;
  };
  std::map<std::string, Process> processes_;
  bool has_baseline_ = false;
};

}  // namespace

std::uint64_t read_resident_bytes(int process_id) {
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_id)) >> total_page_count >>
      resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

RunResult monitor_run(const Workload& workload, Target& target, bool controls_servers,
                      std::chrono::steady_clock::time_point window_start) {
  RunResult result;
  ServerUsage usage;
  const auto take_sample_at = [&](double time) {
    std::this_thread::sleep_until(window_start + std::chrono::duration<double>(time));
    if (controls_servers) {
      result.resource_samples.push_back(usage.add_samples(target.sample_servers(), time));
    }
  };
  std::optional<std::uint64_t> throttle;
  const auto set_throttle = [&](std::optional<std::uint64_t> entries_per_second) {
    if (controls_servers && std::exchange(throttle, entries_per_second) != entries_per_second) {
      target.throttle_replication(workload.reserved_shard.value(), entries_per_second);
    }
  };
  // This call also opens the connections before the first sample that counts.
  const std::size_t server_count = controls_servers ? target.sample_servers().size() : 0;
  const double sample_interval_seconds =
      std::max(min_sample_interval_seconds,
               static_cast<double>(server_count) / max_server_samples_per_second);
  if (controls_servers && server_count == 0) {
    fmt::print(stderr, "warning: no server reports its usage, so server_cpu_seconds may be 0\n");
  }
  take_sample_at(0);
  const double start_cpu_seconds = get_own_cpu_seconds();
  for (const Phase& phase : workload.phases) {
    set_throttle(phase.throttle_entries_per_second);
    fmt::print(stderr, "measuring phase {} for {:.3g} s\n", phase.name,
               phase.end_seconds - phase.start_seconds);
    for (double time = phase.start_seconds; time < phase.end_seconds;) {
      time = std::min(time + sample_interval_seconds, phase.end_seconds);
      take_sample_at(time);
    }
  }
  result.client_cpu_seconds = get_own_cpu_seconds() - start_cpu_seconds;
  set_throttle(std::nullopt);
  usage.add_totals(result);
  return result;
}

}  // namespace tandemkv::bench

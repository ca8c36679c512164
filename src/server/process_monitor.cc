#include "server/process_monitor.h"

#include <unistd.h>

#include <utility>

#include "node/admin/report_builder.h"
#include "server/process_metrics.h"

namespace tandemkv {

void ProcessMonitor::record_iteration() {
  const auto now = std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  if (request_count_ != node_.get_counters().keyed_requests) {
    request_count_ = node_.get_counters().keyed_requests;
    iteration_time_.record_duration(now - node_.get_time());
  }
  if (write_start_time_ && wal_.get_durable_batch() >= written_batch_) {
    wal_sync_latency_.record_duration(node_.get_time() - *std::exchange(write_start_time_, {}));
  }
  if (!write_start_time_ && wal_.is_writing()) {
    write_start_time_ = now;
    written_batch_ = wal_.get_open_batch() - 1;
  }
}

ProcessUsage ProcessMonitor::get_usage() const {
  return {.process_id = ::getpid(),
          .cpu_seconds = read_cpu_seconds(),
          .resident_bytes = read_resident_bytes(),
          .wal_sync_latency = wal_sync_latency_,
          .pending_entry_count = build_node_report(node_, /*is_summary=*/true).pending_entry_count};
}

std::filesystem::space_info ProcessMonitor::get_disk_space() const {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory_, error);
  return error ? std::filesystem::space_info{} : space;
}

}  // namespace tandemkv

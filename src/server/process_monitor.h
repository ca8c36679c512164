#pragma once

#include <filesystem>
#include <optional>

#include "cluster/admin/process_usage.h"
#include "node/node.h"

namespace tandemkv {

// The facts about a node that need the operating system or a real clock.
class ProcessMonitor {
 public:
  ProcessMonitor(const Node& node, const Wal& wal, std::filesystem::path data_directory)
      : node_(node), wal_(wal), data_directory_(std::move(data_directory)) {}

  // Call at the end of each iteration of the event loop.
  void record_iteration();
  [[nodiscard]] ProcessUsage get_usage() const;
  [[nodiscard]] std::filesystem::space_info get_disk_space() const;
  // From the arrival of a batch of events until its replies are ready to send.
  [[nodiscard]] const LatencyHistogram& get_iteration_time() const { return iteration_time_; }

 private:
  const Node& node_;
  const Wal& wal_;
  const std::filesystem::path data_directory_;
  LatencyHistogram iteration_time_;
  LatencyHistogram wal_sync_latency_;
  std::uint64_t request_count_ = 0;
  BatchNumber written_batch_ = 0;
  std::optional<Instant> write_start_time_;
};

}  // namespace tandemkv

#pragma once

#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "archive/catalog/archive_catalog.h"
#include "archive/writer/archiver_state.h"
#include "backup/backup_format.h"
#include "cluster/admin/admin_client.h"
#include "common/metric_list.h"

namespace tandemkv {

struct ArchiverOptions {
  std::string url;
  BackupPart part;
  Duration base_interval = std::chrono::hours(24);
  Duration retention = std::chrono::hours(7 * 24);
  std::size_t job_count = 4;  // Bases at a time.
};

// The threads of `archive run`. All of their state is in the archive, so the process may be killed
// at any time, and several may have the same part.
class Archiver {
 public:
  explicit Archiver(ArchiverOptions options) : options_(std::move(options)) {}
  Archiver(const Archiver&) = delete;
  ~Archiver() { stop_source_.request_stop(); }

  // Creates the archive if it is absent, and makes the cluster log cuts.
  Status start_threads(AdminClient& admin);
  // Returns the error that has ended the threads, since it needs an operator. Thread-safe.
  Status get_status() const;
  // Thread-safe.
  void add_metrics(MetricList& list) const;

 private:
  // Calls run_step until the threads end. It returns true if the next call should not wait for
  // idle_interval.
  void repeat_step(std::string_view name, Duration idle_interval,
                   const std::function<Result<bool>()>& run_step);

  const ArchiverOptions options_;
  ArchiverState state_;
  std::stop_source stop_source_;
  mutable std::mutex mutex_;
  Status status_;
  std::vector<std::jthread> threads_;  // They must end first.
};

}  // namespace tandemkv

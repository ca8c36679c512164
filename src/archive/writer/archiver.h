#pragma once

#include <string>

#include "archive/catalog/archive_catalog.h"
#include "archive/writer/archiver_state.h"
#include "archive/writer/task_group.h"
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

  // Creates the archive if it is absent, and makes the cluster log cuts.
  Status start_threads(AdminClient& admin);
  // Returns the error that has ended the threads, since it needs an operator. Thread-safe.
  Status get_status() const { return tasks_.get_status(); }
  // Thread-safe.
  void add_metrics(MetricList& list) const;

 private:
  const ArchiverOptions options_;
  ArchiverState state_;
  TaskGroup tasks_;  // It must end first.
};

}  // namespace tandemkv

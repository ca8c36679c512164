#pragma once

#include <memory>
#include <string>
#include <vector>

#include "shard/executor.h"

namespace tandemkv {

// Deletes expired records in the background. A request expires a record itself, so this only frees
// space. It cycles through the store's expiry index, quickly while it finds expired records.
class ExpiryScanner {
 public:
  ExpiryScanner(const ShardEnvironment& environment, CellCache& cache, Executor& executor)
      : environment_(environment), cache_(cache), executor_(executor) {}

  void run_timers();

 private:
  void load_expired_records(const ScanResult& result);
  void load_records(const std::vector<Record*>& records, std::vector<CellLoad> loads);
  // Does the work of about one full step, over all records.
  void continue_expiries();

  const ShardEnvironment& environment_;
  CellCache& cache_;
  Executor& executor_;
  bool is_scanning_ = false;
  Instant next_scan_time_;
  std::string next_scan_key_;
  std::vector<Record*> expired_records_;  // Loaded, pinned and waiting for the next tick.
  RecordPins pins_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv

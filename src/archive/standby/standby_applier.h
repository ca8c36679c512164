#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "archive/catalog/sequence_follower.h"
#include "archive/standby/standby_shards.h"

namespace tandemkv {

// CB12: makes the shards of one part of an empty cluster follow an archive. All of its state is in
// those shards, so the process may be killed at any time, and several may have the same part.
class StandbyApplier {
 public:
  StandbyApplier(const AdminClient& admin, CatalogPool& pool, BackupPart part,
                 ProgressHandler report_progress)
      : standby_(admin, pool),
        part_(part),
        report_progress_(std::move(report_progress)),
        manifests_(pool.get_catalog(), manifest_directory) {}

  // Returns true if it has advanced. After an error, the next call reads the shards again.
  Result<bool> run_step();

  // These two are thread-safe. True once a promotion has taken over.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Of the earliest cut of the part's shards, or 0 while one is not loaded.
  [[nodiscard]] std::int64_t get_cut_time_ms() const { return cut_time_ms_; }

 private:
  Result<bool> advance_shards();
  Status check_empty_shards(const StandbyShards::Selection& shards);
  Status claim_shards();
  Status load_shards();

  StandbyShards standby_;
  const BackupPart part_;
  const ProgressHandler report_progress_;
  SequenceFollower<ManifestIndex> manifests_;
  std::chrono::steady_clock::time_point read_time_;  // From then on, standby_ is read again.
  std::atomic<bool> is_finished_ = false;
  std::atomic<std::int64_t> cut_time_ms_ = 0;
};

}  // namespace tandemkv

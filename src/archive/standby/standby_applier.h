#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>

#include "archive/catalog/sequence_follower.h"
#include "archive/standby/standby_shards.h"

namespace tandemkv {

// CB12: makes the shards of one part of an empty cluster follow an archive. All of its state is in
// those shards, so the process may be killed at any time, and several may have the same part.
class StandbyApplier {
 public:
  StandbyApplier(const AdminClient& admin, CatalogPool& pool, BackupPart part,
                 bool reloads_after_gap, ProgressHandler report_progress)
      : standby_(admin, pool),
        all_parts_(admin, pool),
        part_(part),
        reloads_after_gap_(reloads_after_gap),
        report_progress_(std::move(report_progress)),
        manifests_(pool.get_catalog(), manifest_directory) {}

  // Returns true if it has advanced. After an error, the next call reads the shards again.
  Result<bool> run_step();

  // These two are thread-safe. True once a promotion has taken over.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Of the earliest cut of the part's shards, or 0 while one is not loaded.
  [[nodiscard]] std::int64_t get_cut_time_ms() const { return cut_time_ms_; }

 private:
  // A shard that another process has written. This one leaves it alone while its cursor changes.
  struct ContestedShard {
    std::uint64_t nonce = 0;
    std::chrono::steady_clock::time_point resume_time;
    Duration quiet_interval = std::chrono::seconds(1);  // It doubles at each conflict.
  };

  Result<bool> advance_shards();
  Result<bool> handle_promotion();
  Result<bool> apply_next_cuts();
  Result<StandbyShards::Selection> select_shards_to_reload();
  Result<bool> start_reload(const StandbyShards::Selection& shards, std::string_view cause);
  Status check_all_segments(std::uint64_t first_number, const Manifest& manifest);
  void record_conflicts();
  StandbyShards::Selection select_uncontested_shards(StandbyStage stage);
  Status check_empty_shards(const StandbyShards::Selection& shards);
  Status claim_shards();
  Result<bool> load_shards();

  StandbyShards standby_;
  StandbyShards all_parts_;  // Only read, since a promotion needs one cut for all of them.
  const BackupPart part_;
  const bool reloads_after_gap_;  // Even while the cut before it can be promoted.
  const ProgressHandler report_progress_;
  SequenceFollower<ManifestIndex> manifests_;
  std::chrono::steady_clock::time_point read_time_;  // From then on, standby_ is read again.
  std::map<SegmentStream, std::uint64_t> checked_sequences_;  // Of check_all_segments.
  std::map<ShardId, ContestedShard> contested_shards_;
  std::uint64_t step_cut_count_ = 64;  // It adapts, so that the effects of a step fit in memory.
  std::atomic<bool> is_finished_ = false;
  std::atomic<std::int64_t> cut_time_ms_ = 0;
};

}  // namespace tandemkv

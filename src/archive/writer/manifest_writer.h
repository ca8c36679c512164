#pragma once

#include <chrono>
#include <vector>

#include "archive/catalog/catalog_pool.h"
#include "archive/catalog/cut_assembler.h"
#include "archive/catalog/sequence_follower.h"
#include "archive/writer/archiver_state.h"

namespace tandemkv {

// CB9: follows the manifests. In part 1, without which no cut could complete, it also creates them.
class ManifestWriter {
 public:
  // The threads of pool read the parts' segments.
  ManifestWriter(CatalogPool& pool, SegmentStream stream, ArchiverState& state);

  // Returns true if it has found a segment.
  Result<bool> run_step();

 private:
  using SteadyClock = std::chrono::steady_clock;

  struct StreamCursor {
    SegmentId next_segment;
    SteadyClock::time_point check_time = SteadyClock::now();  // It was not missing then.
    std::uint64_t listed_sequence = 0;                        // The last one at that check.
    std::optional<SegmentIndex> previous_index;               // Unset if that segment was skipped.
    SegmentId lost_segment;                                   // No base from before it can serve.

    // Continues at sequence, if that is later.
    void skip_segments(std::uint64_t sequence);
  };

  // The next adopt_last_manifest decides where the reading continues.
  void discard_segments();
  // Follows each call of manifests_, and returns its status unless the partitioning has ended. Even
  // a call that fails can have read a manifest, whose cut must not be repeated.
  Status adopt_last_manifest(const Status& status);
  // Before the first manifest. A pruning may delete the segments that it skips.
  Status skip_standby_segments();
  // Returns nothing if the segment does not exist yet.
  static Result<std::optional<SegmentIndex>> read_next_segment(ArchiveCatalog& catalog,
                                                               StreamCursor& cursor);
  Result<bool> has_previous_segments();
  Status skip_lost_segment(StreamCursor& cursor);
  // Returns true if the next call should follow at once.
  Result<bool> read_next_segments(bool is_check_due);
  Status create_manifests();

  CatalogPool& pool_;
  const Partitioning partitioning_;
  ArchiverState& state_;
  SequenceFollower<ManifestIndex> manifests_;
  std::vector<StreamCursor> cursors_;  // By part. Empty except in part 1.
  SteadyClock::time_point read_time_;  // From then on, it looks for the manifests of others.
  std::uint64_t adopted_number_ = 0;
  bool has_skipped_segment_ = false;  // Since the last manifest.
  CutAssembler assembler_;
  std::vector<std::string> strong_only_fields_;
};

// The partitioning for processes with part_count. Fails if the archive has another count.
Result<Partitioning> find_partitioning(ArchiveCatalog& catalog, std::uint32_t part_count);
// Repeats the last manifest with a new partitioning, which ends the running processes.
Status change_partitioning(ArchiveCatalog& catalog, std::uint32_t part_count);

}  // namespace tandemkv

#pragma once

#include <chrono>
#include <deque>

#include "archive/catalog/sequence_follower.h"
#include "archive/standby/role_client.h"
#include "archive/writer/archiver_state.h"

namespace tandemkv {

// A standby closes no cut (CB12), so its own archive has no manifest that could tell a pruning what
// is needed. This creates a StandbyBasesIndex in its place, whenever the bases change. Only part 1
// needs it. Not thread-safe.
class StandbyBaseWriter {
 public:
  StandbyBaseWriter(RoleClient& client, ArchiveCatalog& catalog, Partitioning partitioning,
                    const ArchiverState& state);

  Status run_step();

 private:
  Result<bool> is_cluster_standby();
  Status refuse_earlier_manifests();

  RoleClient& client_;
  const Partitioning partitioning_;
  const ArchiverState& state_;
  std::deque<SequenceFollower<SegmentIndex>> streams_;  // By part.
  SequenceFollower<StandbyBasesIndex> bases_;
  std::uint64_t manifest_number_ = 0;
  std::uint64_t stalled_step_count_ = 0;  // Since manifest_number_ has changed.
};

}  // namespace tandemkv

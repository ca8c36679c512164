#pragma once

// CB12: brings the cells of a standby's shards to a cut. Effects are blind writes, so an
// interrupted step is repeated from its start, and need not be atomic.

#include "archive/standby/standby_shards.h"

namespace tandemkv {

// Returns cursor with the cut of manifest, for a shard with hashes.
StandbyCursor move_cursor(StandbyCursor cursor, const Manifest& manifest, HashRange hashes);

// From the stage Loading to Following. Precondition: the cursors have the cut of manifest.
Status load_cells(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& manifest, const ProgressHandler& report_progress);

// Applies the effects from each shard's cut to that of manifest, which no gap may separate.
Status apply_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& manifest, const ProgressHandler& report_progress);

// Fails if a segment that apply_logs would need is missing, as after a pruning.
Status check_pending_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                          const Manifest& manifest, const ProgressHandler& report_progress);

// From the stage Promoting to Final. Precondition: the cursors have the cut of manifest.
Status apply_committed_locks(StandbyShards& standby, const StandbyShards::Selection& shards,
                             const Manifest& manifest, const ProgressHandler& report_progress);

// Returns the last manifest up to last that no gap separates from the cuts of shards.
Result<Manifest> find_reachable_manifest(ArchiveCatalog& catalog,
                                         const StandbyShards::Selection& shards,
                                         const Manifest& last);

}  // namespace tandemkv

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

// Deletes all cells, and then resets the cursors. Precondition: their stage is Claimed.
Status delete_cells(StandbyShards& standby, const StandbyShards::Selection& shards);

// Applies the effects from each shard's cut to that of manifest, which no gap may separate.
// Precondition: those entries have been read, since afterwards no earlier cut can be promoted.
Status apply_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& manifest, const ProgressHandler& report_progress);

// Reads the entries that apply_logs would, except those up to readable, whose number may be 0.
Status check_logs(StandbyShards& standby, const StandbyShards::Selection& shards,
                  const Manifest& readable, const Manifest& manifest,
                  const ProgressHandler& report_progress);

// Does both, and returns the bytes of the effects. Above max_buffered_effect_bytes, it reads the
// entries twice.
inline constexpr std::size_t max_buffered_effect_bytes = std::size_t{128} << 20;
Result<std::size_t> check_and_apply_logs(StandbyShards& standby,
                                         const StandbyShards::Selection& shards,
                                         const Manifest& manifest,
                                         const ProgressHandler& report_progress);

// From the stage Promoting to Final. Precondition: the cursors have the cut of manifest.
Status apply_committed_locks(StandbyShards& standby, const StandbyShards::Selection& shards,
                             const Manifest& manifest, const ProgressHandler& report_progress);

// Returns the last manifest up to last that no gap separates from the cuts of shards.
Result<Manifest> find_reachable_manifest(ArchiveCatalog& catalog,
                                         const StandbyShards::Selection& shards,
                                         const Manifest& last);

}  // namespace tandemkv

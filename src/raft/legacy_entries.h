#pragma once

// Below cluster version 4, releases have stored entries without checksums. Damaged bytes can parse
// as such entries, so only the type of a WAL record, which has its own checksum, permits one (L4).

#include <string>

#include "common/types.h"

namespace tandemkv {

struct EntryRun;

// Adds checksums up to the first entry that has one, since a run of 0.4.0 can span the rise to
// cluster version 4. run may then point into buffer.
void convert_legacy_run(ShardId shard, EntryRun& run, std::string& buffer);

}  // namespace tandemkv

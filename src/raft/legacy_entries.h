#pragma once

// Releases up to 0.3.3 store and send entries without checksums. Damaged bytes can parse as such
// entries, so the bytes never decide which form they have (L4). Every entry of a log has a
// checksum, and these functions convert at the two sources that are known to lack one: the WAL
// records of those releases, and the messages of a cluster below version 4.

#include <string>
#include <string_view>

#include "common/types.h"

namespace tandemkv {

struct EntryRun;

// True if entries, as in an EntryRun, parse as entries without checksums.
bool is_legacy_run(std::string_view entries);

// Adds checksums up to the first entry that has one, since a run of 0.4.0 can span the rise to
// cluster version 4. run may then point into buffer.
void convert_legacy_run(ShardId shard, EntryRun& run, std::string& buffer);

// Both return the input without checksums. Empty input stays empty.
std::string make_legacy_entry(std::string_view entry);
std::string make_legacy_run(std::string_view entries);

}  // namespace tandemkv

#pragma once

#include <cstdint>

#include "archive/catalog/catalog_pool.h"
#include "backup/record_stream.h"

namespace tandemkv {

// Deletes what no restore to the last retention before the last cut needs. That cut always stays.
// An interruption leaves every remaining cut restorable. Returns the number of deleted objects.
Result<std::uint64_t> prune_archive(CatalogPool& pool, Duration retention);

// Fails if a deletion in store has kept the bytes of its object.
Status check_erasure(const ObjectStore& store);

// Makes the running archivers take new bases, and waits for a cut that needs neither an earlier
// base nor an entry from before the call.
Status renew_bases(ArchiveCatalog& catalog, const ProgressHandler& report_progress);

}  // namespace tandemkv

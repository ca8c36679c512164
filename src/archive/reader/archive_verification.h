#pragma once

#include <cstdint>
#include <vector>

#include "archive/catalog/catalog_pool.h"
#include "backup/record_stream.h"

namespace tandemkv {

// Cuts of which no two neighbors are more than max_cut_age_ms apart.
struct RestorablePeriod {
  Manifest first;
  Manifest last;
};

// Reads every byte that a restore to any cut needs, from first_number to the present last one, and
// checks its checksums. Fails at the first missing or damaged object. It skips what is pruned
// meanwhile.
Result<std::vector<RestorablePeriod>> verify_archive(CatalogPool& pool, std::uint64_t first_number,
                                                     const ProgressHandler& report_progress);

}  // namespace tandemkv

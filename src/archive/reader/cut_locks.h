#pragma once

#include <string>
#include <vector>

#include "archive/catalog/catalog_pool.h"
#include "backup/record_stream.h"

namespace tandemkv {

// CB5: returns the effects of the locks at the cut whose transactions commit, for each item of
// manifest.shards. It reads only the entries since each shard's oldest lock or kept result.
Result<std::vector<std::vector<std::string>>> resolve_cut_locks(
    CatalogPool& pool, const ManifestIndex& manifest, const ProgressHandler& report_progress);

}  // namespace tandemkv

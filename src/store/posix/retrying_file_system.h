#pragma once

#include <rocksdb/env.h>

#include <memory>

#include "store/posix/database_state.h"

namespace tandemkv {

// Returns an environment in which a write to a full disk uses the reserve file, and then waits.
// RocksDB would otherwise become read-only. Only a compaction fails instead, which frees its
// output, and so does any waiting write or compaction once database is closing.
std::unique_ptr<rocksdb::Env> make_retrying_environment(const RocksdbDatabase& database);

}  // namespace tandemkv

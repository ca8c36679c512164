#pragma once

// Release 0.1 kept its record store in RocksDB. Nothing else uses that library.

#include <filesystem>
#include <optional>

#include "store/tables/opened_store.h"

namespace tandemkv {

// Copies the metadata and each shard's live generation from the database in the directory of store,
// and leaves that unchanged. An unreadable generation fails the import, unless accepts_damage: then
// it sets has_damage, and every read of that generation fails, so that its replica is rebuilt.
std::optional<OpenFailure> import_rocksdb(OpenedStore& store, bool accepts_damage,
                                          bool& has_damage);

// False for CURRENT.
bool is_rocksdb_file(const std::filesystem::path& path);

}  // namespace tandemkv

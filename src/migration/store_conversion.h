#pragma once

// The steps that replace the RocksDB store of release 0.1 by tables, so that a crash or a refused
// start leaves one of the two whole. They throw std::filesystem::filesystem_error.

#include <filesystem>
#include <optional>

#include "store/tables/opened_store.h"

namespace tandemkv {

bool has_rocksdb_store(const std::filesystem::path& directory);
// True for the files of that store, and for the markers of its conversion.
bool is_conversion_file(const std::filesystem::path& path);

// Removes what an interrupted conversion has left. Fails without a change if the directory has
// tables or catalogs of another origin.
std::optional<OpenFailure> begin_conversion(StoreDirectory& directory, bool has_catalog);
// Copies the database into the empty store. See import_rocksdb for accepts_damage.
std::optional<OpenFailure> convert_store(OpenedStore& store, bool accepts_damage);
// Makes the tables the valid copy, if is_converted. Every store needs this call before its first
// write, since it also keeps release 0.1 from starting on the directory.
void finish_conversion(OpenedStore& store, bool is_converted);
// Removes the tables of a conversion that was not finished.
void remove_conversion(StoreDirectory& directory);

}  // namespace tandemkv

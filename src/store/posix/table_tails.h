#pragma once

// The tail of a table file is all that a start reads of it: the blocks of metadata keys, the
// filters, the index, the properties and the footer. Damage there would cost the whole store, so
// each tail has a second copy. The copies are not synced, and a failure to write one is ignored.
// These functions are thread-safe.

#include <rocksdb/db.h>

#include <filesystem>

namespace tandemkv {

void copy_table_tail(const std::filesystem::path& table_path,
                     const rocksdb::TableProperties& table);
void remove_tail_copy(const std::filesystem::path& table_path);
// Adds the missing copies of tables, and removes all others. Call while no table is being created.
void update_tail_copies(const std::filesystem::path& directory,
                        const rocksdb::TablePropertiesCollection& tables);

// Overwrites each tail that differs from a valid copy, and returns true if there was one. A missing
// or truncated table file gets zeros before its tail, which reads report as damaged blocks.
bool restore_table_tails(const std::filesystem::path& directory);

}  // namespace tandemkv

#pragma once

#include <filesystem>
#include <memory>

#include "store/posix/store_options.h"
#include "store/tables/opened_store.h"

namespace tandemkv {

// Creates, upgrades or sets aside the store as needed, and removes what a crash has left. Blocks.
Result<std::unique_ptr<OpenedStore>> open_store_files(const TableStoreOptions& options);
// With defers_writing, one of these follows. The first makes the changes that cannot be undone, and
// the second removes what a conversion has written.
Status finish_opening(OpenedStore& store);
Status cancel_opening(OpenedStore& store);

// True if directory has a store of any format, even an empty one. Also true if it cannot tell.
bool has_store(const std::filesystem::path& directory);
bool has_stored_keys(const std::filesystem::path& directory);

}  // namespace tandemkv

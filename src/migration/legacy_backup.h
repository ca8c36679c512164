#pragma once

#include <filesystem>

#include "backup/backup_format.h"
#include "backup/record_stream.h"

namespace tandemkv {

// Reads a file of format version 1 or 2. Passes every operation, each after the checksum of its
// block has matched.
Result<BackupSummary> read_legacy_backup(const std::filesystem::path& path,
                                         const OperationHandler& handle_operation);

}  // namespace tandemkv

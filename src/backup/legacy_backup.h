#pragma once

#include <filesystem>

#include "backup/backup_format.h"
#include "backup/record_stream.h"

namespace tandemkv {

// Passes each of encoded_operations, which are at most max_operation_count, if all are valid.
Status visit_operations(std::string_view encoded_operations,
                        const OperationHandler& handle_operation);

// Reads a file of format version 1 or 2. Passes every operation, each after the checksum of its
// block has matched.
Result<BackupSummary> read_legacy_backup(const std::filesystem::path& path,
                                         const OperationHandler& handle_operation);

}  // namespace tandemkv

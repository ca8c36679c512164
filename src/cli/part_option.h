#pragma once

#include <string>

#include "backup/backup_format.h"
#include "cli/command.h"

namespace tandemkv {

// Adds --part N/COUNT. Precondition: part outlives the parsing.
CLI::Option* add_part_option(CLI::App& command, BackupPart& part, const std::string& description);

}  // namespace tandemkv

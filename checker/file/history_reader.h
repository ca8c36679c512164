#pragma once

#include <filesystem>
#include <vector>

#include "checker/history.h"
#include "tandemkv/status.h"

namespace tandemkv::checker {

// Merges the files into one history. The high 32 bits of a client number are the file's index.
Result<History> read_history_files(const std::vector<std::filesystem::path>& paths);

}  // namespace tandemkv::checker

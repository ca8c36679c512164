#pragma once

// Small files, such as configurations and credentials. These functions block.

#include <filesystem>
#include <string>
#include <string_view>

#include "common/file_error.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Fails if the file is longer than max_bytes.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes);

// Replaces the file atomically and durably with one that has the given permissions.
Status replace_file(const std::filesystem::path& path, std::string_view contents,
                    unsigned permissions = 0644);

}  // namespace tandemkv

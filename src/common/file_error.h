#pragma once

#include <filesystem>
#include <string_view>

#include "tandemkv/status.h"

namespace tandemkv {

// Returns "ACTION PATH: " and the description of errno.
Status make_file_error(std::string_view action, const std::filesystem::path& path);

}  // namespace tandemkv

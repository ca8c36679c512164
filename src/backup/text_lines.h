#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "tandemkv/status.h"

namespace tandemkv {

// Passes each line that is not blank as UTF-8, with its number from 1, until handle_line fails. The
// file may be a pipe or standard_stream_path, may have a byte order mark of UTF-8 or UTF-16, and
// may end its lines with LF, CRLF or CR.
Status read_lines(const std::filesystem::path& path,
                  const std::function<Status(std::uint64_t, std::string_view)>& handle_line);

}  // namespace tandemkv

#include "common/file_error.h"

#include <cerrno>
#include <string>
#include <system_error>

#include "common/check.h"

namespace tandemkv {

Status make_file_error(std::string_view action, const std::filesystem::path& path) {
  const std::string reason = std::generic_category().message(errno);
  return make_error(ErrorCode::IoError, "{} {}: {}", action, path.native(), reason);
}

}  // namespace tandemkv

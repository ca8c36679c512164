#include "backup/output_file.h"

#include <cstdio>

#include "common/check.h"
#include "common/file_error.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

Status check_path_unused(const std::filesystem::path& path) {
  if (!path.has_filename()) {
    return make_error(ErrorCode::InvalidArgument, "path {} has no file name",
                      quote_bytes(path.native()));
  }
  std::error_code ignored_error;  // The creation reports it.
  return std::filesystem::exists(std::filesystem::symlink_status(path, ignored_error))
             ? make_error(ErrorCode::InvalidArgument, "{} already exists", path.string())
             : Status();
}

}  // namespace

Status OutputFile::create_file() {
  if (is_standard_output_) {
    return {};
  }
  const Status status = check_path_unused(file_.get_path());
  return status.is_ok() ? file_.create_file(0600) : status;
}

Status OutputFile::write_bytes(std::string_view bytes) {
  if (!is_standard_output_) {
    return file_.write_bytes(bytes);
  }
  return std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size() &&
                 std::fflush(stdout) == 0
             ? Status()
             : make_file_error("cannot write to", "standard output");
}

Status OutputFile::finish_file() {
  if (is_standard_output_) {
    return {};
  }
  const Status status = check_path_unused(file_.get_path());
  return status.is_ok() ? file_.publish_file(/*can_replace=*/false) : status;
}

}  // namespace tandemkv

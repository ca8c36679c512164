#include "runtime/file_operations.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "common/check.h"
#include "common/files.h"
#include "common/logging.h"

namespace tandemkv {

void exit_on_storage_error(std::string_view message) {
  spdlog::critical("stopping after a storage error: {}", message);
  flush_log();
  std::_Exit(EXIT_FAILURE);
}

bool has_file_with_extension(const std::filesystem::path& directory, std::string_view extension) {
  std::error_code ignored_error;
  return std::any_of(std::filesystem::directory_iterator(directory, ignored_error), {},
                     [&](const auto& entry) { return entry.path().extension() == extension; });
}

Status sync_directory_entries(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return file.is_open() && fsync(file.get_number()) == 0
             ? Status{}
             : make_file_error("cannot sync", directory);
}

Status create_private_directory(const std::filesystem::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) {
    return {};
  }
  const std::filesystem::path parent = directory.parent_path();
  if (Status status = parent.empty() ? Status{} : create_private_directory(parent);
      !status.is_ok()) {
    return status;
  }
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_file_error("cannot create", directory);
  }
  return sync_directory_entries(parent.empty() ? "." : parent);
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  if (Status status = create_private_directory(directory); !status.is_ok()) {
    return status;
  }
  FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open()) {
    return make_file_error("cannot open", directory);
  }
  if (flock(file.get_number(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK ? make_error(ErrorCode::IoError, "{} is in use by another process",
                                             directory.native())
                                : make_file_error("cannot lock", directory);
  }
  return file;
}

}  // namespace tandemkv

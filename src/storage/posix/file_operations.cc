#include "storage/posix/file_operations.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "common/check.h"
#include "common/files.h"

namespace tandemkv {
namespace {

// Precondition: directory is absolute.
Status create_directory_durably(const std::filesystem::path& directory) {
  if (access(directory.c_str(), F_OK) == 0) {
    return {};
  }
  if (Status status = create_directory_durably(directory.parent_path()); !status.is_ok()) {
    return status;
  }
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_file_error("cannot create directory", directory);
  }
  return sync_directory_entries(directory.parent_path());
}

}  // namespace

void exit_on_storage_error(std::string_view message) {
  spdlog::critical("stopping after a storage error: {}", message);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

Status sync_directory_entries(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return file.is_open() && fsync(file.get_number()) == 0
             ? Status{}
             : make_file_error("cannot sync", directory);
}

Result<FileDescriptor> lock_directory(const std::filesystem::path& directory) {
  if (Status status = create_directory_durably(absolute(directory)); !status.is_ok()) {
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

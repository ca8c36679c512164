#include "runtime/file_operations.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <set>
#include <thread>

#include "common/check.h"
#include "common/files.h"
#include "common/logging.h"

namespace tandemkv {
namespace {

std::atomic<bool> has_storage_error = false;

}  // namespace

void halt_after_storage_error() {
  while (has_storage_error) [[unlikely]] {
      pause();
    }
}

FileDescriptor open_storage_file(int directory, const char* path, int flags) {
  int descriptor = -1;
  while ((descriptor = openat(directory, path, flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) < 0 &&
         (errno == EINTR || errno == EMFILE || errno == ENFILE || errno == ENOMEM)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return FileDescriptor(descriptor);
}

void exit_on_storage_error(std::string_view message) {
  has_storage_error = true;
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

Status sync_ancestors(const std::filesystem::path& directory) {
  // The given path has the symbolic links, and the canonical one their targets.
  std::set<std::filesystem::path> ancestors;
  std::error_code error;
  for (std::filesystem::path path : {absolute(directory, error), canonical(directory, error)}) {
    while (path.has_relative_path()) {
      ancestors.insert(path = path.parent_path());
    }
  }
  if (error) {
    return make_error(ErrorCode::IoError, "cannot resolve {}: {}", directory.native(),
                      error.message());
  }
  for (const std::filesystem::path& ancestor : ancestors) {
    if (faccessat(AT_FDCWD, ancestor.c_str(), R_OK | W_OK, AT_EACCESS) != 0) {
      continue;
    }
    if (Status status = sync_directory_entries(ancestor); !status.is_ok()) {
      return status;
    }
  }
  return {};
}

Status create_private_directory(const std::filesystem::path& directory) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& name : directory) {
    prefix /= name;
    if (access(prefix.c_str(), F_OK) != 0 && mkdir(prefix.c_str(), S_IRWXU) != 0 &&
        errno != EEXIST) {
      return make_file_error("cannot create", prefix);
    }
  }
  return sync_ancestors(directory);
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

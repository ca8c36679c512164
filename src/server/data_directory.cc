#include "server/data_directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>

#include "common/check.h"
#include "common/files.h"
#include "common/keys.h"
#include "runtime/file_operations.h"
#include "store/posix/store_opening.h"

namespace tandemkv {
namespace {

constexpr std::string_view lock_file_name = "lock";

}  // namespace

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& data_directory) {
  if (Status status = create_private_directory(data_directory); !status.is_ok()) {
    return status;
  }
  const std::filesystem::path path = data_directory / lock_file_name;
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_file_error("cannot open", path);
  }
  // A POSIX record lock, unlike flock, reveals its holder.
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file.get_number(), F_SETLK, &lock) != 0) {
    return errno == EAGAIN || errno == EACCES
               ? make_error(ErrorCode::IoError, "data directory {} is in use by process {}",
                            data_directory.native(), find_lock_holder(data_directory).value_or(0))
               : make_file_error("cannot lock", path);
  }
  return file;
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& data_directory) {
  const FileDescriptor file(
      ::open((data_directory / lock_file_name).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (::fcntl(file.get_number(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK ||
      lock.l_pid <= 0) {
    return std::nullopt;
  }
  return lock.l_pid;
}

// The first start creates the store, then a WAL segment, and then a table file.
Status check_data_directory(const std::filesystem::path& data_directory, bool has_other_replicas) {
  const std::filesystem::path wal = data_directory / "wal";
  const std::filesystem::path store = data_directory / "store";
  const bool has_wal = has_file_with_extension(wal, ".wal");
  if (has_wal ? has_store(store) : !has_stored_keys(store)) {
    return {};
  }
  return make_error(ErrorCode::IoError,
                    "the {} {} is missing; mount its volume or put it back, or empty both {} and "
                    "{} {}",
                    has_wal ? "record store" : "WAL", (has_wal ? store : wal).native(),
                    wal.native(), store.native(),
                    has_other_replicas
                        ? "so that the other replicas rebuild the node"
                        : "and restore a backup, since replica_count=1 leaves no other replica");
}

Result<std::filesystem::path> prepare_marker_path(std::filesystem::path runtime_directory,
                                                  const std::filesystem::path& data_directory,
                                                  std::string_view identity,
                                                  std::string_view address) {
  if (runtime_directory.empty()) {
    runtime_directory = fmt::format("/dev/shm/tandemkv-{}", ::geteuid());
  }
  if (Status status = create_private_directory(runtime_directory); !status.is_ok()) {
    return status;
  }
  struct stat attributes = {};
  if (::lstat(runtime_directory.c_str(), &attributes) != 0 || !S_ISDIR(attributes.st_mode) ||
      attributes.st_uid != ::geteuid() || (attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::IoError,
                      "runtime directory {} must be a directory, not a link, that only user {} can "
                      "write; correct it or pass --runtime-directory",
                      runtime_directory.native(), ::geteuid());
  }
  // On a disk, the marker could be restored together with an old copy of the data directory.
  struct statfs file_system = {};
  if (::statfs(runtime_directory.c_str(), &file_system) != 0 ||
      (file_system.f_type != TMPFS_MAGIC && file_system.f_type != RAMFS_MAGIC)) {
    return make_error(
        ErrorCode::InvalidArgument,
        "runtime directory {} is not on tmpfs or ramfs, so a reboot would not clear it; pass a "
        "--runtime-directory in /run or /dev/shm",
        runtime_directory.native());
  }
  const auto get_path = [&](std::string_view first_line, std::string_view second_line) {
    return runtime_directory /
           fmt::format("{:016x}.marker",
                       hash_bytes(fmt::format("{}\n{}", first_line, second_line)));
  };
  // The name has no path, so that a marker is current whichever copy of the data the node runs on.
  // The address separates clusters with one name on one machine.
  const std::filesystem::path path = get_path(identity, address);
  const std::filesystem::path old_path = get_path(canonical(data_directory).native(), identity);
  if (exists(path)) {
    remove(old_path);
  } else if (exists(old_path)) {
    rename(old_path, path);
  }
  return path;
}

}  // namespace tandemkv

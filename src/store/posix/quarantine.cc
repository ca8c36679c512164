#include "store/posix/quarantine.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <vector>

#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;

bool is_mount_point(const fs::path& directory) {
  struct statx attributes = {};
  return statx(AT_FDCWD, directory.c_str(), 0, 0, &attributes) == 0 &&
         (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

void sync_directory(const fs::path& directory) {
  if (const Status status = sync_directory_entries(directory); !status.is_ok()) {
    throw fs::filesystem_error(status.message, std::make_error_code(std::errc::io_error));
  }
}

}  // namespace

fs::path get_quarantine_path(const fs::path& directory, int number) {
  const fs::path path = canonical(directory);  // directory may be a symbolic link.
  const bool is_confined = is_mount_point(path) || access(path.parent_path().c_str(), W_OK) != 0;
  return (is_confined ? path : path.parent_path()) /
         fmt::format("{}.corrupt-{}", path.filename().native(), number);
}

fs::path quarantine_files(const fs::path& directory, QuarantineMode mode,
                          const std::function<bool(const fs::path&)>& is_selected) {
  const std::vector<fs::path> paths(fs::directory_iterator(directory), fs::directory_iterator{});
  int number = 1;
  while (exists(get_quarantine_path(directory, number))) {
    ++number;
  }
  fs::path destination = get_quarantine_path(directory, number);
  create_directory(destination, directory);
  sync_directory(destination.parent_path());
  for (const fs::path& path : paths) {
    if (!is_selected(path)) {
      continue;
    }
    if (mode == QuarantineMode::Move) {
      rename(path, destination / path.filename());
    } else {
      create_hard_link(path, destination / path.filename());
    }
  }
  sync_directory(destination);
  sync_directory(directory);
  return destination;
}

}  // namespace tandemkv

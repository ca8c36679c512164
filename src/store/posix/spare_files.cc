#include "store/posix/spare_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "common/config.h"
#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

// Smaller files would only lengthen the search.
constexpr std::uint64_t min_reused_bytes = 64 * kibibyte;

}  // namespace

void SpareFiles::add_file(std::string name) {
  struct stat attributes = {};
  // Overwriting a file with a second link would change an operator's copy too.
  const bool is_reusable =
      fstatat(directory_.lock.get_number(), name.c_str(), &attributes, AT_SYMLINK_NOFOLLOW) == 0 &&
      attributes.st_nlink == 1 && std::cmp_greater_equal(attributes.st_size, min_reused_bytes);
  if (is_reusable) {
    total_bytes_ += attributes.st_size;
    files_.push_back({std::move(name), static_cast<std::uint64_t>(attributes.st_size)});
  } else {
    directory_.remove_file(name);
  }
}

void SpareFiles::reuse_file(const std::string& new_name, std::uint64_t expected_bytes) {
  // The writer extends a shorter file, and truncates one that is much longer.
  const auto get_usable_bytes = [&](const File& file) {
    return file.byte_count <= expected_bytes / 16 * 17 ? file.byte_count : 0;
  };
  const auto file = std::ranges::max_element(files_, {}, get_usable_bytes);
  const int directory = directory_.lock.get_number();
  if (file != files_.end() && get_usable_bytes(*file) > 0 &&
      renameat(directory, file->name.c_str(), directory, new_name.c_str()) == 0) {
    total_bytes_ -= file->byte_count;
    files_.erase(file);
  }
}

bool SpareFiles::delete_excess(std::uint64_t max_bytes) {
  while (total_bytes_ > max_bytes && unsynced_freed_bytes_ < max_freed_bytes) {
    File& file = files_.front();
    if (file.byte_count > max_freed_bytes) {
      const FileDescriptor descriptor = directory_.open_file(file.name, O_WRONLY);
      file.byte_count -= max_freed_bytes;
      total_bytes_ -= max_freed_bytes;
      if (ftruncate(descriptor.get_number(), static_cast<off_t>(file.byte_count)) == 0) {
        directory_.check_call(fdatasync(descriptor.get_number()) == 0, "cannot sync", file.name);
      }
      return true;
    }
    directory_.remove_file(file.name);
    unsynced_freed_bytes_ += file.byte_count;
    total_bytes_ -= file.byte_count;
    files_.pop_front();
  }
  if (unsynced_freed_bytes_ >= max_freed_bytes) {
    unsynced_freed_bytes_ = 0;
    directory_.sync_entries();
  }
  return total_bytes_ > max_bytes;
}

}  // namespace tandemkv

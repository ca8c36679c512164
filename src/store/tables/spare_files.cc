#include "store/tables/spare_files.h"

#include <algorithm>
#include <utility>

namespace tandemkv {

void SpareFiles::add_file(std::string name) {
  const std::uint64_t byte_count = directory_.get_reusable_bytes(name);
  if (byte_count < sizes_.min_spare_bytes) {
    directory_.check_write(directory_.remove_file(name), "cannot remove", name);
    return;
  }
  const std::lock_guard lock(mutex_);
  total_bytes_ += byte_count;
  files_.push_back({std::move(name), byte_count});
}

void SpareFiles::reuse_file(const std::string& new_name, std::uint64_t expected_bytes) {
  // The writer extends a shorter file.
  const auto get_usable_bytes = [&](const File& file) {
    return file.byte_count <= add_slack(expected_bytes) ? file.byte_count : 0;
  };
  const std::lock_guard lock(mutex_);
  const auto file = std::ranges::max_element(files_, {}, get_usable_bytes);
  if (is_reusable_ && file != files_.end() && get_usable_bytes(*file) > 0 &&
      !directory_.rename_file(file->name, new_name)) {
    total_bytes_ -= file->byte_count;
    files_.erase(file);
  }
}

// Each sync makes a journaling file system discard the blocks of one step, and has no other
// purpose.
std::uint64_t SpareFiles::delete_excess(std::uint64_t max_bytes) {
  const std::uint64_t step_bytes = sizes_.deletion_step_bytes;
  const std::lock_guard lock(mutex_);
  const std::uint64_t old_bytes = total_bytes_;
  while (total_bytes_ > max_bytes && unsynced_freed_bytes_ < step_bytes) {
    File& file = files_.front();
    if (std::unique_ptr<StoreFile> opened;
        file.byte_count > step_bytes && !directory_.open_file(file.name, FileMode::Write, opened) &&
        !opened->truncate_file(file.byte_count - step_bytes)) {
      directory_.check_write(opened->sync_data(), "cannot sync", file.name);
      file.byte_count -= step_bytes;
      total_bytes_ -= step_bytes;
      break;
    }
    if (!directory_.check_write(directory_.remove_file(file.name), "cannot remove", file.name)) {
      break;
    }
    unsynced_freed_bytes_ += file.byte_count;
    total_bytes_ -= file.byte_count;
    files_.pop_front();
  }
  if (unsynced_freed_bytes_ >= step_bytes) {
    unsynced_freed_bytes_ = 0;
    directory_.check_write(directory_.sync_entries(), "cannot sync", "");
  }
  return old_bytes - total_bytes_;
}

}  // namespace tandemkv

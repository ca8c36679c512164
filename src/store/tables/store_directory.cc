#include "store/tables/store_directory.h"

#include <cerrno>

#include "common/check.h"

namespace tandemkv {

std::string get_file_name(FileNumber file, std::string_view extension) {
  return fmt::format("{:010}{}", file, extension);
}

bool is_data_file(std::string_view name) {
  return name.ends_with(table_extension) || name.ends_with(copy_extension) ||
         name.ends_with(values_extension);
}

bool is_out_of_space(std::error_code error) {
  return error.value() == ENOSPC || error.value() == EDQUOT;
}

std::error_code StoreDirectory::sync_entries_since(std::uint64_t old_count) {
  const std::lock_guard lock(sync_mutex_);
  if (failed_sync_count_ != old_count) {
    return std::make_error_code(std::errc::no_space_on_device);
  }
  const std::error_code error = sync_directory();
  failed_sync_count_ += error ? 1 : 0;
  return error;
}

Status StoreDirectory::make_status(std::error_code error, std::string_view action,
                                   std::string_view name) const {
  return make_error(ErrorCode::IoError, "{} {}: {}", action, (path_ / name).native(),
                    error.message());
}

bool StoreDirectory::check_write(std::error_code error, std::string_view action,
                                 std::string_view name) {
  if (error && !is_out_of_space(error)) [[unlikely]] {
    stop_process(make_status(error, action, name).message);
  }
  return !error;
}

}  // namespace tandemkv

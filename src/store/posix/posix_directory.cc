#include "store/posix/posix_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <utility>

#include "common/yield_point.h"
#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

// For the result of a system call.
std::error_code get_error(ssize_t result) {
  return result < 0 ? std::error_code(errno, std::generic_category()) : std::error_code();
}

class PosixFile final : public StoreFile {
 public:
  explicit PosixFile(FileDescriptor file) : file_(std::move(file)) {}

  std::error_code read_bytes(std::uint64_t offset, std::span<char>& buffer) override {
    yield_before_long_step();
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        pread(file_.get_number(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
    buffer = buffer.first(std::max<ssize_t>(byte_count, 0));
    return get_error(byte_count);
  }

  std::error_code write_bytes(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      yield_before_long_step();
      const ssize_t byte_count = TEMP_FAILURE_RETRY(
          pwrite(file_.get_number(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (byte_count < 0) {
        return get_error(byte_count);
      }
      bytes.remove_prefix(byte_count);
      offset += byte_count;
    }
    return {};
  }

  std::error_code sync_data() override { return get_error(fdatasync(file_.get_number())); }

  std::error_code truncate_file(std::uint64_t byte_count) override {
    return get_error(ftruncate(file_.get_number(), static_cast<off_t>(byte_count)));
  }

  [[nodiscard]] std::uint64_t get_size() const override {
    struct stat attributes = {};
    return fstat(file_.get_number(), &attributes) == 0 ? attributes.st_size : 0;
  }

 private:
  const FileDescriptor file_;
};

class PosixDirectory final : public StoreDirectory {
 public:
  PosixDirectory(std::filesystem::path path, FileDescriptor lock, DiskSpace* disk_space)
      : StoreDirectory(std::move(path)), lock_(std::move(lock)), disk_space_(disk_space) {}

  std::error_code open_file(const std::string& name, FileMode mode,
                            std::unique_ptr<StoreFile>& file) override {
    yield_before_long_step();
    const bool is_read = mode == FileMode::Read || mode == FileMode::DirectRead;
    FileDescriptor opened = open_storage_file(lock_.get_number(), name.c_str(),
                                              is_read ? O_RDONLY : O_WRONLY | O_CREAT);
    if (!opened.is_open()) {
      return get_error(opened.get_number());
    }
    // A file system without direct I/O refuses this, and then uses the page cache.
    if (mode == FileMode::DirectRead || mode == FileMode::DirectWrite) {
      fcntl(opened.get_number(), F_SETFL, O_DIRECT);
    }
    file = std::make_unique<PosixFile>(std::move(opened));
    return {};
  }

  std::error_code rename_file(const std::string& name, const std::string& new_name) override {
    return get_error(
        renameat(lock_.get_number(), name.c_str(), lock_.get_number(), new_name.c_str()));
  }

  std::error_code remove_file(const std::string& name) override {
    yield_before_long_step();
    const std::error_code error = get_error(unlinkat(lock_.get_number(), name.c_str(), 0));
    if (disk_space_ != nullptr) {
      disk_space_->reserve_freed_space();
    }
    return error == std::errc::no_such_file_or_directory ? std::error_code() : error;
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(get_path())) {
      names.push_back(entry.path().filename());
    }
    return names;
  }

  std::uint64_t get_reusable_bytes(const std::string& name) override {
    struct stat attributes = {};
    const bool is_reusable =
        fstatat(lock_.get_number(), name.c_str(), &attributes, AT_SYMLINK_NOFOLLOW) == 0 &&
        attributes.st_nlink == 1;
    return is_reusable ? attributes.st_size : 0;
  }

  // Near the limits, the last periodic measurement may be too old.
  DiskBudget get_disk_budget() override {
    if (disk_space_ == nullptr) {
      return {};
    }
    const DiskBudget budget = disk_space_->get_budget();
    return budget.get_condition() == DiskCondition::Ample ? budget : disk_space_->measure_budget();
  }

  bool release_reserve(SpacePriority priority) override {
    return disk_space_ != nullptr && disk_space_->release_reserve(priority);
  }

  void wait_for_space() override { wait_for_disk_space(disk_space_, SpacePriority::Metadata); }

 private:
  std::error_code sync_directory() override { return get_error(fsync(lock_.get_number())); }
  void stop_process(const std::string& message) override { exit_on_storage_error(message); }

  const FileDescriptor lock_;
  DiskSpace* const disk_space_;
};

}  // namespace

std::unique_ptr<StoreDirectory> make_posix_directory(std::filesystem::path path,
                                                     FileDescriptor lock, DiskSpace* disk_space) {
  return std::make_unique<PosixDirectory>(std::move(path), std::move(lock), disk_space);
}

}  // namespace tandemkv

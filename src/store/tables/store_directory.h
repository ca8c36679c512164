#pragma once

// The file system under the table store, implemented by POSIX calls and by the simulator. All
// functions block.

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>
#include <vector>

#include "runtime/disk_space.h"
#include "store/table_format.h"
#include "tandemkv/status.h"

namespace tandemkv {

inline constexpr std::string_view table_extension = ".table";
// Each table of metadata has a second copy, since no other replica can replace it.
inline constexpr std::string_view copy_extension = ".copy";
inline constexpr std::string_view values_extension = ".values";

std::string get_file_name(FileNumber file, std::string_view extension);
// True if name has one of the three extensions.
bool is_data_file(std::string_view name);

// Writing creates a missing file. Direct I/O bypasses the page cache, and must be aligned.
enum class FileMode : std::uint8_t { Read, DirectRead, Write, DirectWrite };
inline constexpr std::size_t direct_alignment_bytes = 4096;

class StoreFile {
 public:
  virtual ~StoreFile() = default;

  // Shortens buffer if the file ends within it.
  virtual std::error_code read_bytes(std::uint64_t offset, std::span<char>& buffer) = 0;
  // After an error, any part of bytes may have been written.
  virtual std::error_code write_bytes(std::uint64_t offset, std::string_view bytes) = 0;
  // After an error, the unsynced writes may be lost although a later sync succeeds.
  virtual std::error_code sync_data() = 0;
  virtual std::error_code truncate_file(std::uint64_t byte_count) = 0;
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;
};

// Thread-safe.
class StoreDirectory {
 public:
  explicit StoreDirectory(std::filesystem::path path) : path_(std::move(path)) {}
  virtual ~StoreDirectory() = default;

  virtual std::error_code open_file(const std::string& name, FileMode mode,
                                    std::unique_ptr<StoreFile>& file) = 0;
  virtual std::error_code rename_file(const std::string& name, const std::string& new_name) = 0;
  // A missing file is no error.
  virtual std::error_code remove_file(const std::string& name) = 0;
  virtual std::vector<std::string> list_files() = 0;
  // Returns 0 if the file is missing, or if overwriting it would change a second link to it.
  virtual std::uint64_t get_reusable_bytes(const std::string& name) = 0;

  virtual DiskBudget get_disk_budget() = 0;
  // Call these two after an operation has found the disk full. The first is as in DiskSpace.
  virtual bool release_reserve(SpacePriority priority) = 0;
  virtual void wait_for_space() = 0;

  // Makes the entries durable that have changed since get_failed_sync_count returned old_count. It
  // also fails if another thread's sync has failed since then, which may have lost those changes.
  std::error_code sync_entries_since(std::uint64_t old_count);
  [[nodiscard]] std::uint64_t get_failed_sync_count() const { return failed_sync_count_; }
  std::error_code sync_entries() { return sync_entries_since(failed_sync_count_); }

  // Counts the reads of blocks that got no bytes to compare with their checksums.
  void record_failed_read() { ++failed_read_count_; }
  [[nodiscard]] std::uint64_t get_failed_read_count() const { return failed_read_count_; }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] Status make_status(std::error_code error, std::string_view action,
                                   std::string_view name) const;
  // Returns true if there is no error, and false if the disk is full. Any other error stops the
  // process.
  bool check_write(std::error_code error, std::string_view action, std::string_view name);

 private:
  virtual std::error_code sync_directory() = 0;
  // Does not return.
  virtual void stop_process(const std::string& message) = 0;

  const std::filesystem::path path_;
  std::mutex sync_mutex_;
  std::atomic<std::uint64_t> failed_sync_count_ = 0;
  std::atomic<std::uint64_t> failed_read_count_ = 0;
};

bool is_out_of_space(std::error_code error);

}  // namespace tandemkv

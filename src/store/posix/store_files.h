#pragma once

// Checksummed blocks in the files of the record store. All functions block.

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "runtime/disk_space.h"
#include "runtime/file_descriptor.h"
#include "store/table_format.h"
#include "tandemkv/status.h"

namespace tandemkv {

inline constexpr std::string_view table_extension = ".table";
// Each table of metadata has a second copy, since no other replica can replace it.
inline constexpr std::string_view copy_extension = ".copy";
inline constexpr std::string_view values_extension = ".values";

std::string get_file_name(FileNumber file, std::string_view extension);
// Returns a name once for each reference to it.
std::vector<std::string> list_file_names(const Partition& partition);

// The locked directory of a store. Thread-safe.
struct StoreDirectory {
  // Waits while the process has no free descriptor, since that is not damage.
  [[nodiscard]] FileDescriptor open_file(const std::string& name, int flags) const;
  // Exits the process, with the description of errno, unless is_ok.
  void check_call(bool is_ok, std::string_view action, std::string_view name) const;
  // After a failed call: true if errno means that the disk is full.
  static bool is_out_of_space();
  void sync_entries() const;
  // It may be missing.
  void remove_file(const std::string& name) const;
  [[nodiscard]] DiskBudget get_disk_budget() const;

  std::filesystem::path path;
  FileDescriptor lock;
  DiskSpace* disk_space = nullptr;  // May be null.
};

// Compresses the blocks that shrink by a quarter, and rarely tries while none does.
class BlockCompressor {
 public:
  // Returns contents or its compressed form, which is valid until the next call.
  std::string_view compress_block(std::string_view contents);

 private:
  ByteBuffer output_;
  std::size_t skipped_count_ = 0;
  std::size_t backoff_count_ = 0;
};

// Writes one new file after another, without the page cache, which it leaves to loads. Any failure
// but a full disk exits the process.
class FileWriter {
 public:
  explicit FileWriter(const StoreDirectory& directory);

  // Each name gets the same contents. An existing file is overwritten.
  void start_file(std::span<const std::string> names, SpacePriority priority);
  // compressor may be null.
  BlockHandle append_block(std::string_view contents, BlockCompressor* compressor);
  // For a block that was read with FileReader::read_stored_block.
  BlockHandle copy_block(std::string_view stored_bytes, BlockHandle block);
  // Does not sync the file.
  void finish_file();

  [[nodiscard]] std::uint64_t get_size() const { return written_bytes_ + buffered_bytes_; }
  // True if the disk was full, so that the file is incomplete.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  // Repeats make_call while the reserve file can give space.
  void call_with_space(std::string_view name, const auto& make_call);
  void write_buffer();

  const StoreDirectory& directory_;
  std::vector<std::pair<std::string, FileDescriptor>> files_;
  SpacePriority priority_ = SpacePriority::Batch;
  ByteBuffer storage_;
  const std::span<char> buffer_;  // Aligned, within storage_.
  std::size_t buffered_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  bool has_failed_ = false;
};

// Reads blocks of one file, which it opens on demand. A result is valid until the next call.
class FileReader {
 public:
  // copy_name is empty, or the file that is read when a block of name is damaged.
  FileReader(const StoreDirectory& directory, std::string name, std::string copy_name,
             bool is_direct);

  // If block is not in the buffer, also reads the bytes up to readahead_end.
  Result<std::string_view> read_block(const BlockHandle& block, std::uint64_t readahead_end = 0);
  // The same without decompression.
  Result<std::string_view> read_stored_block(const BlockHandle& block,
                                             std::uint64_t readahead_end = 0);

 private:
  Result<std::string_view> read_from_current_file(const BlockHandle& block,
                                                  std::uint64_t readahead_end);

  const StoreDirectory* directory_;
  std::string name_;
  std::string copy_name_;
  bool is_direct_;
  FileDescriptor file_;
  ByteBuffer storage_;
  std::string_view buffered_;
  std::uint64_t buffered_offset_ = 0;
  ByteBuffer decompressed_;
};

}  // namespace tandemkv

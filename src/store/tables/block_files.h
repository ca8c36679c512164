#pragma once

// Checksummed blocks in the files of the record store. All functions block.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "store/tables/store_files.h"

namespace tandemkv {

// A WAL write queues behind one request of a batch or a merge (journal/storage/disk-stalls.md).
inline constexpr std::size_t max_transfer_bytes = 256 * kibibyte;

// Gets the size of each read or write after it has ended, and may sleep to pace them.
using TransferHandler = std::function<void(std::size_t byte_count)>;
inline void ignore_transfer(std::size_t /*byte_count*/) {}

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

// Writes one new table file after another, without the page cache, which it leaves to loads. Any
// failure but a full disk stops the process.
class FileWriter {
 public:
  FileWriter(StoreFiles& files, SpacePriority priority, TransferHandler handle_transfer);

  // It may overwrite a spare file of about expected_bytes.
  FileNumber start_file(bool has_copy, std::uint64_t expected_bytes);
  // compressor may be null.
  BlockHandle append_block(std::string_view contents, BlockCompressor* compressor);
  // For a block that was read with FileReader::read_stored_block.
  BlockHandle copy_block(std::string_view stored_bytes, BlockHandle block);
  void finish_file();
  [[nodiscard]] std::uint64_t get_size() const { return written_bytes_ + buffered_bytes_; }

  // These three concern the files since the last call of one of the last two.
  // True if the disk was full, or the store is closing.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Makes them durable, or else discards them and returns false.
  [[nodiscard]] bool sync_files();
  void discard_files();

 private:
  struct OpenFile {
    std::string name;
    std::unique_ptr<StoreFile> file;
  };

  // Repeats make_call while the reserve file can give space.
  void call_with_space(std::string_view name, const auto& make_call);
  void check_sync(std::error_code error, std::string_view name);
  void write_buffer();
  void sync_finished_files();

  StoreFiles& files_;
  StoreDirectory& directory_;
  const SpacePriority priority_;
  const TransferHandler handle_transfer_;
  std::vector<OpenFile> copies_;  // Of the current file.
  std::vector<OpenFile> finished_files_;
  std::vector<std::string> new_names_;
  std::uint64_t failed_sync_count_ = 0;  // Of the directory, before the first of those.
  ByteBuffer storage_;
  const std::span<char> buffer_;  // Aligned, within storage_.
  std::size_t buffered_bytes_ = 0;
  std::uint64_t written_bytes_ = 0;
  bool has_failed_ = false;
};

// Reads blocks of one file, which it opens on demand. A result is valid until the next call.
class FileReader {
 public:
  // With has_copy, a damaged block is read from the other copy. Unless handle_transfer is null, it
  // bypasses the page cache.
  FileReader(StoreDirectory& directory, FileNumber file, std::string_view extension, bool has_copy,
             const TransferHandler* handle_transfer);

  [[nodiscard]] FileNumber get_file_number() const { return file_number_; }
  [[nodiscard]] bool is_buffered(const BlockHandle& block) const {
    return block.offset >= buffered_offset_ &&
           block.offset + block.byte_count <= buffered_offset_ + buffered_.size();
  }
  // If block is not in the buffer, also reads the bytes up to readahead_end.
  Result<std::string_view> read_block(const BlockHandle& block, std::uint64_t readahead_end = 0);
  // The same without decompression.
  Result<std::string_view> read_stored_block(const BlockHandle& block,
                                             std::uint64_t readahead_end = 0);

 private:
  [[nodiscard]] std::string get_name() const { return get_file_name(file_number_, extension_); }
  [[nodiscard]] Status make_block_error(std::string_view problem, const BlockHandle& block) const;
  Result<std::string_view> read_from_current_file(const BlockHandle& block,
                                                  std::uint64_t readahead_end);
  Status fill_buffer(std::uint64_t offset, std::uint64_t end);

  StoreDirectory* directory_;
  FileNumber file_number_;
  std::string_view extension_;
  bool has_copy_;
  const TransferHandler* handle_transfer_;
  std::unique_ptr<StoreFile> file_;
  ByteBuffer storage_;
  std::string_view buffered_;
  std::uint64_t buffered_offset_ = 0;
  ByteBuffer decompressed_;
};

}  // namespace tandemkv

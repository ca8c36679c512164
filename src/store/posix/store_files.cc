#include "store/posix/store_files.h"

#include <fcntl.h>
#include <lz4.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <memory>
#include <thread>
#include <utility>

#include "common/check.h"
#include "common/config.h"
#include "common/files.h"
#include "common/keys.h"
#include "runtime/file_operations.h"

namespace tandemkv {
namespace {

constexpr std::size_t alignment_bytes = 4096;
// A WAL write queues behind one such write (journal/disk-stalls.md).
constexpr std::size_t write_buffer_bytes = 256 * kibibyte;
constexpr std::size_t max_backoff_count = 64;

std::uint64_t align_up(std::uint64_t offset) {
  return (offset + alignment_bytes - 1) / alignment_bytes * alignment_bytes;
}

std::span<char> reserve_aligned(ByteBuffer& buffer, std::size_t byte_count) {
  std::size_t capacity = byte_count + alignment_bytes;
  void* storage = buffer.reserve_tail(capacity);
  return {static_cast<char*>(std::align(alignment_bytes, byte_count, storage, capacity)),
          byte_count};
}

// A file system without direct I/O refuses this, and then uses the page cache.
void enable_direct_io(const FileDescriptor& file) { fcntl(file.get_number(), F_SETFL, O_DIRECT); }

}  // namespace

std::string get_file_name(FileNumber file, std::string_view extension) {
  return fmt::format("{:010}{}", file, extension);
}

std::vector<std::string> list_file_names(const Partition& partition) {
  std::vector<std::string> names;
  for (const TableInfo& table : partition.tables) {
    names.push_back(get_file_name(table.file, table_extension));
    if (partition.is_metadata()) {
      names.push_back(get_file_name(table.file, copy_extension));
    }
    for (const ValueFileUsage& values : table.value_files) {
      names.push_back(get_file_name(values.file, values_extension));
    }
  }
  return names;
}

FileDescriptor StoreDirectory::open_file(const std::string& name, int flags) const {
  while (true) {
    FileDescriptor file(static_cast<int>(TEMP_FAILURE_RETRY(
        openat(lock.get_number(), name.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR))));
    if (file.is_open() || (errno != EMFILE && errno != ENFILE && errno != ENOMEM)) {
      return file;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

void StoreDirectory::check_call(bool is_ok, std::string_view action, std::string_view name) const {
  if (!is_ok) [[unlikely]] {
    exit_on_storage_error(make_file_error(action, path / name).message);
  }
}

bool StoreDirectory::is_out_of_space() { return errno == ENOSPC || errno == EDQUOT; }

void StoreDirectory::sync_entries() const {
  check_call(fsync(lock.get_number()) == 0, "cannot sync", "");
}

void StoreDirectory::remove_file(const std::string& name) const {
  check_call(unlinkat(lock.get_number(), name.c_str(), 0) == 0 || errno == ENOENT, "cannot remove",
             name);
}

// Near the limits, the last periodic measurement may be too old.
DiskBudget StoreDirectory::get_disk_budget() const {
  if (disk_space == nullptr) {
    return {};
  }
  const DiskBudget budget = disk_space->get_budget();
  return budget.get_condition() == DiskCondition::Ample ? budget : disk_space->measure_budget();
}

std::string_view BlockCompressor::compress_block(std::string_view contents) {
  if (skipped_count_ < backoff_count_) {
    ++skipped_count_;
    return contents;
  }
  const std::size_t capacity = contents.size() / 4 * 3;
  char* const output = output_.reserve_tail(capacity + 1);
  const int byte_count = LZ4_compress_default(
      contents.data(), output, static_cast<int>(contents.size()), static_cast<int>(capacity));
  skipped_count_ = 0;
  backoff_count_ = byte_count > 0 ? 0 : std::min(2 * backoff_count_ + 1, max_backoff_count);
  return byte_count > 0 ? std::string_view(output, byte_count) : contents;
}

FileWriter::FileWriter(const StoreDirectory& directory)
    : directory_(directory), buffer_(reserve_aligned(storage_, write_buffer_bytes)) {}

void FileWriter::call_with_space(std::string_view name, const auto& make_call) {
  while (!has_failed_ && !make_call()) {
    directory_.check_call(StoreDirectory::is_out_of_space(), "cannot write", name);
    has_failed_ =
        directory_.disk_space == nullptr || !directory_.disk_space->release_reserve(priority_);
  }
}

void FileWriter::start_file(std::span<const std::string> names, SpacePriority priority) {
  priority_ = priority;
  buffered_bytes_ = written_bytes_ = 0;
  has_failed_ = false;
  files_.clear();
  for (const std::string& name : names) {
    FileDescriptor& file = files_.emplace_back(name, FileDescriptor()).second;
    call_with_space(name, [&] {
      file = directory_.open_file(name, O_WRONLY | O_CREAT);
      return file.is_open();
    });
    enable_direct_io(file);
  }
}

BlockHandle FileWriter::append_block(std::string_view contents, BlockCompressor* compressor) {
  const std::string_view stored =
      compressor != nullptr ? compressor->compress_block(contents) : contents;
  return copy_block(stored, {.decompressed_bytes = static_cast<std::uint32_t>(
                                 stored.size() < contents.size() ? contents.size() : 0),
                             .checksum = hash_bytes(stored)});
}

BlockHandle FileWriter::copy_block(std::string_view stored_bytes, BlockHandle block) {
  block.offset = get_size();
  block.byte_count = stored_bytes.size();
  while (!stored_bytes.empty()) {
    const std::size_t byte_count =
        stored_bytes.copy(buffer_.data() + buffered_bytes_, buffer_.size() - buffered_bytes_);
    stored_bytes.remove_prefix(byte_count);
    if (buffered_bytes_ += byte_count; buffered_bytes_ == buffer_.size()) {
      write_buffer();
    }
  }
  return block;
}

void FileWriter::write_buffer() {
  const std::size_t padded_bytes = align_up(buffered_bytes_);
  std::fill_n(buffer_.data() + buffered_bytes_, padded_bytes - buffered_bytes_, '\0');
  for (const auto& file : files_) {
    for (std::size_t offset = 0; offset < padded_bytes && !has_failed_;) {
      call_with_space(file.first, [&] {
        const ssize_t byte_count = TEMP_FAILURE_RETRY(
            pwrite(file.second.get_number(), buffer_.data() + offset, padded_bytes - offset,
                   static_cast<off_t>(written_bytes_ + offset)));
        offset += std::max<ssize_t>(byte_count, 0);
        return byte_count >= 0;
      });
    }
  }
  written_bytes_ += std::exchange(buffered_bytes_, 0);
}

void FileWriter::finish_file() {
  write_buffer();
  const auto size = static_cast<off_t>(align_up(written_bytes_));
  for (const auto& [name, file] : files_) {
    if (lseek(file.get_number(), 0, SEEK_END) > size / 8 * 9) {
      directory_.check_call(ftruncate(file.get_number(), size) == 0, "cannot truncate", name);
    }
  }
  files_.clear();
}

FileReader::FileReader(const StoreDirectory& directory, std::string name, std::string copy_name,
                       bool is_direct)
    : directory_(&directory),
      name_(std::move(name)),
      copy_name_(std::move(copy_name)),
      is_direct_(is_direct) {}

Result<std::string_view> FileReader::read_block(const BlockHandle& block,
                                                std::uint64_t readahead_end) {
  Result<std::string_view> stored = read_stored_block(block, readahead_end);
  if (!stored.is_ok() || block.decompressed_bytes == 0) {
    return stored;
  }
  char* const output = decompressed_.reserve_tail(block.decompressed_bytes);
  const auto expected_bytes = static_cast<int>(block.decompressed_bytes);
  if (LZ4_decompress_safe(stored->data(), output, static_cast<int>(stored->size()),
                          expected_bytes) != expected_bytes) {
    return make_error(ErrorCode::IoError, "cannot decompress the block at offset {} of {}",
                      block.offset, (directory_->path / name_).native());
  }
  return std::string_view(output, block.decompressed_bytes);
}

Result<std::string_view> FileReader::read_stored_block(const BlockHandle& block,
                                                       std::uint64_t readahead_end) {
  Result<std::string_view> stored = read_from_current_file(block, readahead_end);
  if (stored.is_ok() || copy_name_.empty()) {
    return stored;
  }
  spdlog::warn("{}; reading its copy", stored.get_status().message);
  std::swap(name_, copy_name_);
  file_ = {};
  buffered_ = {};
  return read_from_current_file(block, readahead_end);
}

Result<std::string_view> FileReader::read_from_current_file(const BlockHandle& block,
                                                            std::uint64_t readahead_end) {
  if (!file_.is_open()) {
    if (file_ = directory_->open_file(name_, O_RDONLY); !file_.is_open()) {
      return make_file_error("cannot open", directory_->path / name_);
    }
    if (is_direct_) {
      enable_direct_io(file_);
    }
  }
  const std::uint64_t block_end = block.offset + block.byte_count;
  if (block.offset < buffered_offset_ || block_end > buffered_offset_ + buffered_.size()) {
    const std::uint64_t end = std::max(block_end, readahead_end);
    buffered_offset_ = is_direct_ ? block.offset / alignment_bytes * alignment_bytes : block.offset;
    const std::span<char> buffer =
        reserve_aligned(storage_, (is_direct_ ? align_up(end) : end) - buffered_offset_);
    const ssize_t byte_count = TEMP_FAILURE_RETRY(pread(
        file_.get_number(), buffer.data(), buffer.size(), static_cast<off_t>(buffered_offset_)));
    buffered_ = {buffer.data(), static_cast<std::size_t>(std::max<ssize_t>(byte_count, 0))};
    if (byte_count < 0) {
      return make_file_error("cannot read", directory_->path / name_);
    }
    if (block_end > buffered_offset_ + buffered_.size()) {
      return make_error(ErrorCode::IoError, "cannot read {} bytes at offset {} of {}",
                        block.byte_count, block.offset, (directory_->path / name_).native());
    }
  }
  const std::string_view stored =
      buffered_.substr(block.offset - buffered_offset_, block.byte_count);
  if (hash_bytes(stored) != block.checksum) {
    return make_error(ErrorCode::IoError, "block checksum mismatch at offset {} of {}",
                      block.offset, (directory_->path / name_).native());
  }
  return stored;
}

}  // namespace tandemkv

#include "store/tables/block_files.h"

#include <lz4.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "common/check.h"
#include "common/checksum.h"
#include "common/yield_point.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_backoff_count = 64;
// The first sync commits the file system's journal for all of these. They stay open until theirs,
// since closing a file may drop the error of a write.
constexpr std::size_t max_finished_file_count = 32;

std::uint64_t align_down(std::uint64_t offset) { return offset - offset % direct_alignment_bytes; }
std::uint64_t align_up(std::uint64_t offset) {
  return align_down(offset + direct_alignment_bytes - 1);
}

std::span<char> reserve_aligned(ByteBuffer& buffer, std::size_t byte_count) {
  std::size_t capacity = byte_count + direct_alignment_bytes;
  void* storage = buffer.reserve_tail(capacity);
  return {static_cast<char*>(std::align(direct_alignment_bytes, byte_count, storage, capacity)),
          byte_count};
}

}  // namespace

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

FileWriter::FileWriter(StoreFiles& files, SpacePriority priority, TransferHandler handle_transfer)
    : files_(files),
      directory_(*files.directory),
      priority_(priority),
      handle_transfer_(std::move(handle_transfer)),
      buffer_(reserve_aligned(storage_, max_transfer_bytes)) {}

void FileWriter::call_with_space(std::string_view name, const auto& make_call) {
  has_failed_ |= files_.is_closing;
  while (!has_failed_ && !directory_.check_write(make_call(), "cannot write", name)) {
    has_failed_ = !directory_.release_reserve(priority_);
  }
}

// A sync is never repeated, since the second would succeed without the writes that the first lost.
void FileWriter::check_sync(std::error_code error, std::string_view name) {
  if (!directory_.check_write(error, "cannot sync", name)) {
    directory_.release_reserve(priority_);
    has_failed_ = true;
  }
}

FileNumber FileWriter::start_file(bool has_copy, std::uint64_t expected_bytes) {
  if (new_names_.empty()) {
    failed_sync_count_ = directory_.get_failed_sync_count();
  }
  const FileNumber number = files_.next_file++;
  copies_.push_back({get_file_name(number, table_extension)});
  if (has_copy) {
    copies_.push_back({get_file_name(number, copy_extension)});
  }
  for (OpenFile& copy : copies_) {
    files_.spare_files.reuse_file(new_names_.emplace_back(copy.name), expected_bytes);
    call_with_space(copy.name, [&] {
      return directory_.open_file(copy.name, FileMode::DirectWrite, copy.file);
    });
  }
  return number;
}

BlockHandle FileWriter::append_block(std::string_view contents, BlockCompressor* compressor) {
  yield_for_bytes(contents.size());
  const std::string_view stored =
      compressor != nullptr ? compressor->compress_block(contents) : contents;
  return copy_block(stored, {.decompressed_bytes = static_cast<std::uint32_t>(
                                 stored.size() < contents.size() ? contents.size() : 0),
                             .checksum = compute_checksum(stored)});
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
  for (const OpenFile& copy : copies_) {
    call_with_space(copy.name, [&] {
      return copy.file->write_bytes(written_bytes_, {buffer_.data(), padded_bytes});
    });
    handle_transfer_(padded_bytes);
  }
  written_bytes_ += std::exchange(buffered_bytes_, 0);
}

void FileWriter::finish_file() {
  write_buffer();
  const std::uint64_t size = align_up(std::exchange(written_bytes_, 0));
  for (OpenFile& copy : std::exchange(copies_, {})) {
    if (!has_failed_ && copy.file->get_size() > SpareFiles::add_slack(size)) {
      directory_.check_write(copy.file->truncate_file(size), "cannot truncate", copy.name);
    }
    finished_files_.push_back(std::move(copy));
  }
  if (finished_files_.size() >= max_finished_file_count) {
    sync_finished_files();
  }
}

void FileWriter::sync_finished_files() {
  for (const OpenFile& finished : std::exchange(finished_files_, {})) {
    if (!has_failed_) {
      check_sync(finished.file->sync_data(), finished.name);
    }
  }
}

bool FileWriter::sync_files() {
  sync_finished_files();
  if (!has_failed_ && !new_names_.empty()) {
    check_sync(directory_.sync_entries_since(failed_sync_count_), "");
  }
  if (has_failed_) {
    discard_files();
    return false;
  }
  new_names_.clear();
  return true;
}

void FileWriter::discard_files() {
  copies_.clear();
  finished_files_.clear();
  for (const std::string& name : std::exchange(new_names_, {})) {
    directory_.check_write(directory_.remove_file(name), "cannot remove", name);
  }
  buffered_bytes_ = written_bytes_ = 0;
  has_failed_ = false;
}

FileReader::FileReader(StoreDirectory& directory, FileNumber file, std::string_view extension,
                       bool has_copy, const TransferHandler* handle_transfer)
    : directory_(&directory),
      file_number_(file),
      extension_(extension),
      has_copy_(has_copy),
      handle_transfer_(handle_transfer) {}

Status FileReader::make_block_error(std::string_view problem, const BlockHandle& block) const {
  return make_error(ErrorCode::IoError, "{} at offset {} of {}", problem, block.offset,
                    (directory_->get_path() / get_name()).native());
}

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
    return make_block_error("cannot decompress the block", block);
  }
  return std::string_view(output, block.decompressed_bytes);
}

Result<std::string_view> FileReader::read_stored_block(const BlockHandle& block,
                                                       std::uint64_t readahead_end) {
  yield_for_bytes(block.byte_count);
  Result<std::string_view> stored = read_from_current_file(block, readahead_end);
  if (stored.is_ok() || !has_copy_) {
    return stored;
  }
  spdlog::warn("{}; reading its copy", stored.get_status().message);
  extension_ = extension_ == table_extension ? copy_extension : table_extension;
  file_ = nullptr;
  buffered_ = {};
  return read_from_current_file(block, readahead_end);
}

Result<std::string_view> FileReader::read_from_current_file(const BlockHandle& block,
                                                            std::uint64_t readahead_end) {
  if (file_ == nullptr || !is_buffered(block)) {
    if (Status status =
            fill_buffer(block.offset, std::max(block.offset + block.byte_count, readahead_end));
        !status.is_ok()) {
      directory_->record_failed_read();
      return status;
    }
    if (!is_buffered(block)) {
      directory_->record_failed_read();
      return make_block_error(fmt::format("cannot read {} bytes", block.byte_count), block);
    }
  }
  const std::string_view stored =
      buffered_.substr(block.offset - buffered_offset_, block.byte_count);
  if (compute_checksum(stored) != block.checksum) {
    return make_block_error("block checksum mismatch", block);
  }
  return stored;
}

Status FileReader::fill_buffer(std::uint64_t offset, std::uint64_t end) {
  const bool is_direct = handle_transfer_ != nullptr;
  if (file_ == nullptr) {
    if (const std::error_code error = directory_->open_file(
            get_name(), is_direct ? FileMode::DirectRead : FileMode::Read, file_)) {
      return directory_->make_status(error, "cannot open", get_name());
    }
  }
  buffered_ = {};
  buffered_offset_ = is_direct ? align_down(offset) : offset;
  std::span<char> buffer =
      reserve_aligned(storage_, (is_direct ? align_up(end) : end) - buffered_offset_);
  if (const std::error_code error = file_->read_bytes(buffered_offset_, buffer)) {
    return directory_->make_status(error, "cannot read", get_name());
  }
  buffered_ = {buffer.data(), buffer.size()};
  if (is_direct) {
    (*handle_transfer_)(buffer.size());
  }
  return {};
}

}  // namespace tandemkv

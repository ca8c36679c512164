#include "store/posix/table_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "common/keys.h"
#include "store/posix/table_index.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t data_block_bytes = 8 * kibibyte;
constexpr std::size_t blocks_per_index_block = 64;
constexpr std::size_t max_sample_count = 96;
constexpr std::uint64_t first_sample_stride = 61;  // A prime, to fall unevenly on equal entries.

}  // namespace

void TableWriter::start_table(const TableOptions& options) {
  options_ = options;
  options_.has_value_file &= !options.is_metadata;
  table_ = {};
  value_file_number_ = 0;
  value_files_.clear();
  for (ByteBuffer* buffer : {&last_key_, &data_block_, &index_block_, &root_block_}) {
    buffer->clear_contents();
  }
  record_prefix_size_ = indexed_block_count_ = entry_bytes_ = 0;
  record_hashes_.clear();
  sample_stride_ = first_sample_stride;
  samples_.clear();
}

void TableWriter::start_file(FileWriter& writer, const std::vector<std::string>& names,
                             std::uint64_t expected_bytes) {
  for (const std::string& name : names) {
    spare_files_.reuse_file(new_file_names_.emplace_back(name), expected_bytes);
  }
  writer.start_file(names, options_.priority);
}

FileWriter& TableWriter::get_value_file() {
  if (value_file_number_ == 0) {
    value_file_number_ = next_file_++;
    start_file(value_file_, {get_file_name(value_file_number_, values_extension)},
               options_.value_bytes);
  }
  is_out_of_space_ |= value_file_.has_failed();
  return value_file_;
}

void TableWriter::add_value(std::string_view key, std::string_view value) {
  if (value.size() >= min_large_value_bytes) [[unlikely]] {
    if (options_.has_value_file) {
      const BlockHandle block = get_value_file().append_block(value, &value_compressor_);
      add_location(key, {value_file_number_, block}, 0);
      return;
    }
    table_.inline_large_bytes += value.size();
  }
  add_entry(key, value, false, 0);
}

void TableWriter::add_stored_value(std::string_view key, std::string_view stored_bytes,
                                   const BlockHandle& block) {
  const BlockHandle new_block = get_value_file().copy_block(stored_bytes, block);
  add_location(key, {value_file_number_, new_block}, 0);
}

void TableWriter::add_location(std::string_view key, const ValueLocation& location,
                               std::uint64_t file_bytes) {
  ValueFileUsage& usage = value_files_[location.file];
  usage = {location.file, file_bytes, usage.used_bytes + location.block.byte_count};
  encoded_location_.clear_contents();
  encode_fields(encoded_location_, location);
  add_entry(key, encoded_location_.get_view(), true, location.block.byte_count);
}

void TableWriter::add_entry(std::string_view key, std::string_view payload, bool is_location,
                            std::size_t separate_bytes) {
  const std::size_t shared_bytes = count_shared_bytes(key, last_key_.get_view());
  CHECK_INVARIANT(
      entry_bytes_ == 0 || (shared_bytes < key.size() &&
                            (shared_bytes == last_key_.get_size() ||
                             static_cast<std::uint8_t>(key[shared_bytes]) >
                                 static_cast<std::uint8_t>(last_key_.get_data()[shared_bytes]))),
      "key {} does not follow {}", quote_bytes(key), quote_bytes(last_key_.get_view()));
  if (record_prefix_size_ == 0 || shared_bytes < record_prefix_size_) {
    if (record_prefix_size_ = get_record_prefix_size(key); record_prefix_size_ > 0) {
      record_hashes_.push_back(hash_bytes(key.substr(0, record_prefix_size_)));
    }
  }
  const std::size_t omitted_bytes = data_block_.is_empty() ? 0 : shared_bytes;
  const std::string_view suffix = key.substr(omitted_bytes);
  char* const start =
      data_block_.reserve_tail(3 * max_varint_bytes + suffix.size() + payload.size());
  char* end = write_varint(start, omitted_bytes);
  end = write_varint(end, suffix.size());
  end = write_varint(end, 2 * payload.size() + (is_location ? 1 : 0));
  end = std::copy(payload.begin(), payload.end(), std::copy(suffix.begin(), suffix.end(), end));
  data_block_.set_size(data_block_.get_size() + (end - start));
  last_key_.clear_contents();
  last_key_.append_bytes(key);
  entry_bytes_ += (end - start) + separate_bytes;
  if (entry_bytes_ > samples_.size() * sample_stride_) [[unlikely]] {
    add_samples(key, payload.empty());
  }
  if (data_block_.get_size() >= data_block_bytes) {
    finish_data_block();
  }
}

void TableWriter::add_samples(std::string_view key, bool is_deletion) {
  const Sample sample{get_sample_hash(key), is_deletion};
  while (entry_bytes_ > samples_.size() * sample_stride_) {
    samples_.push_back(sample);
    if (samples_.size() == max_sample_count) {
      for (std::size_t index = 0; index < max_sample_count / 2; ++index) {
        samples_[index] = samples_[2 * index];
      }
      samples_.resize(max_sample_count / 2);
      sample_stride_ *= 2;
    }
  }
}

void TableWriter::finish_data_block() {
  if (table_.file == 0) {
    table_.file = next_file_++;
    std::vector<std::string> names = {get_file_name(table_.file, table_extension)};
    if (options_.is_metadata) {
      names.push_back(get_file_name(table_.file, copy_extension));
    }
    start_file(table_file_, names, options_.table_bytes);
  }
  const BlockHandle block = table_file_.append_block(
      data_block_.get_view(), options_.is_compressed ? &block_compressor_ : nullptr);
  data_block_.clear_contents();
  is_out_of_space_ |= table_file_.has_failed();
  encode_fields(index_block_, IndexEntry{last_key_.get_view(), block});
  if (++indexed_block_count_ == blocks_per_index_block) {
    finish_index_block();
  }
}

void TableWriter::finish_index_block() {
  tandemkv::finish_index_block(record_hashes_, index_block_);
  encode_fields(
      root_block_,
      IndexEntry{last_key_.get_view(), table_file_.append_block(index_block_.get_view(), nullptr)});
  index_block_.clear_contents();
  record_hashes_.clear();
  // A record that continues is in the next filter too.
  indexed_block_count_ = record_prefix_size_ = 0;
}

std::optional<TableInfo> TableWriter::finish_table() {
  if (entry_bytes_ == 0) {
    return std::nullopt;
  }
  if (!data_block_.is_empty()) {
    finish_data_block();
  }
  if (indexed_block_count_ > 0) {
    finish_index_block();
  }
  tandemkv::finish_index_block({}, root_block_);
  table_.root = table_file_.append_block(root_block_.get_view(), nullptr);
  table_.file_bytes = table_file_.get_size();
  table_file_.finish_file();
  is_out_of_space_ |= table_file_.has_failed();
  if (value_file_number_ != 0) {
    value_files_[value_file_number_].file_bytes = value_file_.get_size();
    value_file_.finish_file();
    is_out_of_space_ |= value_file_.has_failed();
  }
  for (const auto& [file, usage] : value_files_) {
    table_.value_files.push_back(usage);
  }
  table_.sample_count = samples_.size();
  for (const Sample& sample : samples_) {
    if (!sample.is_deletion) {
      table_.live_samples.push_back(sample.key_hash);
    }
  }
  return std::move(table_);
}

// The first sync commits the file system's journal for all of the files.
void TableWriter::sync_files() {
  for (const std::string& name : new_file_names_) {
    const FileDescriptor file = directory_.open_file(name, O_WRONLY);
    directory_.check_call(file.is_open() && fdatasync(file.get_number()) == 0, "cannot sync", name);
  }
  if (!std::exchange(new_file_names_, {}).empty()) {
    directory_.sync_entries();
  }
}

void TableWriter::remove_files() {
  table_file_.start_file({}, options_.priority);
  value_file_.start_file({}, options_.priority);
  for (const std::string& name : std::exchange(new_file_names_, {})) {
    directory_.remove_file(name);
  }
  is_out_of_space_ = false;
}

}  // namespace tandemkv

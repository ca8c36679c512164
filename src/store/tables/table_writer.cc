#include "store/tables/table_writer.h"

#include <algorithm>
#include <utility>

#include "common/keys.h"
#include "common/yield_point.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// The elements of a list repeat its name after their slots, where no prefix is shared.
constexpr std::size_t min_long_suffix_bytes = 128;
constexpr std::size_t max_sample_count = 96;
constexpr std::uint64_t min_sample_stride = 61;  // A prime, to fall unevenly on equal entries.

}  // namespace

void compute_samples(std::span<const std::string> sample_keys,
                     absl::FunctionRef<Sample(std::string_view, bool)> get_sample,
                     TableInfo& table) {
  table.samples.clear();
  table.record_samples.clear();
  for (const std::string_view key : sample_keys) {
    if (const std::size_t size = get_record_prefix_size(key);
        size > 0 && table.samples.size() % 2 == 0) {
      table.record_samples.push_back(get_sample(key.substr(0, size), true));
    }
    table.samples.push_back(key.empty() ? overwritten_sample : get_sample(key, false));
  }
}

void TableWriter::start_table(const TableOptions& options) {
  options_ = options;
  output_ = {};
  for (ByteBuffer* buffer : {&last_key_, &data_block_, &index_block_, &root_block_}) {
    buffer->clear_contents();
  }
  record_prefix_size_ = SIZE_MAX;
  block_start_bytes_ = indexed_block_count_ = entry_bytes_ = 0;
  has_large_entry_ = false;
  record_hashes_.clear();
  sample_stride_ = min_sample_stride;
}

void TableWriter::add_value(std::string_view key, std::string_view value) {
  if (value.size() >= files_.sizes.max_block_bytes) [[unlikely]] {
    const std::size_t shared_bytes = start_entry(key, 0);
    add_location(key, shared_bytes, file_.append_block(value, &value_compressor_));
    return;
  }
  add_entry(key, start_entry(key, value.size()), value, 0);
}

void TableWriter::add_stored_value(std::string_view key, std::string_view stored_bytes,
                                   const BlockHandle& block) {
  const std::size_t shared_bytes = start_entry(key, 0);
  add_location(key, shared_bytes, file_.copy_block(stored_bytes, block));
}

std::size_t TableWriter::start_entry(std::string_view key, std::size_t value_bytes) {
  yield_for_bytes(value_bytes);
  const std::string_view last_key = last_key_.get_view();
  const std::size_t shared_bytes = count_shared_bytes(key, last_key);
  if (is_empty()) [[unlikely]] {
    output_.table.file = file_.start_file(key.starts_with(metadata_prefix),
                                          std::min(options_.expected_bytes, options_.full_bytes));
    output_.slice = {.file = output_.table.file, .first_key = std::string(key)};
  } else {
    CHECK_INVARIANT(
        shared_bytes < key.size() && (shared_bytes == last_key.size() ||
                                      static_cast<std::uint8_t>(key[shared_bytes]) >
                                          static_cast<std::uint8_t>(last_key[shared_bytes])),
        "key {} does not follow {}", quote_bytes(key), quote_bytes(last_key));
  }
  const bool is_new_record = shared_bytes < record_prefix_size_;
  if (const std::uint64_t block_bytes = entry_bytes_ - block_start_bytes_;
      (is_new_record && block_bytes >= files_.sizes.block_bytes) ||
      (block_bytes > 0 && block_bytes + value_bytes > files_.sizes.max_block_bytes)) {
    // With the end of the record in the index, its load does not read the next block too.
    finish_data_block(is_new_record && record_prefix_size_ != SIZE_MAX
                          ? get_prefix_range(last_key.substr(0, record_prefix_size_)).end
                          : last_key);
  }
  // A record that continues in the next index block is in that filter too.
  if (is_new_record || record_hashes_.empty()) {
    const std::size_t size = get_record_prefix_size(key);
    record_prefix_size_ = size > 0 ? size : SIZE_MAX;
    if (size > 0) {
      record_hashes_.push_back(hash_bytes(key.substr(0, size)));
      output_.records.push_back(get_live_sample(record_hashes_.back()));
    }
  }
  return data_block_.is_empty() ? 0 : shared_bytes;
}

void TableWriter::add_location(std::string_view key, std::size_t shared_bytes,
                               const BlockHandle& block) {
  encoded_location_.clear_contents();
  encode_fields(encoded_location_, ValueLocation{output_.table.file, block});
  add_entry(key, shared_bytes, encoded_location_.get_view(), block.byte_count);
}

void TableWriter::add_entry(std::string_view key, std::size_t shared_bytes,
                            std::string_view payload, std::size_t separate_bytes) {
  const std::string_view suffix = key.substr(shared_bytes);
  char* const start =
      data_block_.reserve_tail(3 * max_varint_bytes + suffix.size() + payload.size());
  char* end = write_varint(start, shared_bytes);
  end = write_varint(end, suffix.size());
  end = write_varint(end, 2 * payload.size() + (separate_bytes > 0 ? 1 : 0));
  end = std::copy(payload.begin(), payload.end(), std::copy(suffix.begin(), suffix.end(), end));
  data_block_.set_size(data_block_.get_size() + (end - start));
  last_key_.clear_contents();
  last_key_.append_bytes(key);
  has_large_entry_ |=
      payload.size() >= files_.sizes.block_bytes || suffix.size() >= min_long_suffix_bytes;
  entry_bytes_ += (end - start) + separate_bytes;
  if (entry_bytes_ > output_.sample_keys.size() * sample_stride_) [[unlikely]] {
    add_samples(payload.empty() ? "" : key);
  }
}

void TableWriter::add_samples(std::string_view live_key) {
  std::vector<std::string>& keys = output_.sample_keys;
  while (entry_bytes_ > keys.size() * sample_stride_) {
    keys.emplace_back(live_key);
    if (keys.size() == max_sample_count) {
      for (std::size_t index = 1; index < max_sample_count / 2; ++index) {
        keys[index] = std::move(keys[2 * index]);
      }
      keys.resize(max_sample_count / 2);
      sample_stride_ *= 2;
    }
  }
}

void TableWriter::finish_data_block(std::string_view index_key) {
  BlockCompressor* compressor = options_.is_compressed ? &block_compressor_ : nullptr;
  if (std::exchange(has_large_entry_, false)) {
    compressor = &value_compressor_;
  }
  encode_fields(index_block_,
                IndexEntry{index_key, file_.append_block(data_block_.get_view(), compressor)});
  data_block_.clear_contents();
  block_start_bytes_ = entry_bytes_;
  if (++indexed_block_count_ == files_.sizes.blocks_per_index_block) {
    finish_index_block(index_key);
  }
}

void TableWriter::finish_index_block(std::string_view index_key) {
  tandemkv::finish_index_block(std::exchange(indexed_block_count_, 0), record_hashes_,
                               index_block_);
  encode_fields(root_block_, IndexEntry{index_key, append_index(index_block_)});
  index_block_.clear_contents();
  record_hashes_.clear();
}

BlockHandle TableWriter::append_index(const ByteBuffer& contents) {
  const BlockHandle block = file_.append_block(contents.get_view(), nullptr);
  files_.index_cache.add_block({output_.table.file, block.offset},
                               std::make_shared<const IndexBlock>(contents.get_view()));
  return block;
}

WrittenTable TableWriter::finish_table() {
  const std::string_view last_key = last_key_.get_view();
  finish_data_block(last_key);
  if (indexed_block_count_ > 0) {
    finish_index_block(last_key);
  }
  tandemkv::finish_index_block(0, {}, root_block_);
  output_.table.root = append_index(root_block_);
  output_.table.file_bytes = file_.get_size();
  file_.finish_file();
  output_.slice.end_key = std::string(last_key) + '\0';
  compute_samples(
      output_.sample_keys,
      [](std::string_view key, bool /*is_record*/) { return get_live_sample(key); }, output_.table);
  entry_bytes_ = 0;
  return std::move(output_);
}

}  // namespace tandemkv

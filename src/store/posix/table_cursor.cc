#include "store/posix/table_cursor.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace tandemkv {

TableCursor::TableCursor(const StoreDirectory& directory, const TableInfo& table, bool is_metadata,
                         const ReadOptions& options)
    : file_number_(table.file),
      options_(options),
      file_(directory, get_file_name(table.file, table_extension),
            is_metadata ? get_file_name(table.file, copy_extension) : "", options.is_direct) {
  if (root_ = read_index(table.root); root_ == nullptr) {
    return;
  }
  root_position_ = root_->find_entry(options.begin);
  if (root_position_ == root_->get_entries().size()) {
    return;
  }
  // If the record has a key from begin on, the first of them is in this index block.
  index_ = read_index(root_->get_entries()[root_position_].block);
  if (index_ == nullptr ||
      (options.record_hash && !index_->may_have_record(*options.record_hash))) {
    return;
  }
  index_position_ = index_->find_entry(options.begin);
  if (open_data_block()) {
    do {
      advance_entry();
    } while (is_valid_ && get_key() < options.begin);
  }
}

std::shared_ptr<const IndexBlock> TableCursor::read_index(const BlockHandle& block) {
  IndexCache* const cache = options_.index_cache;
  if (auto cached = cache != nullptr ? cache->find_block({file_number_, block.offset}) : nullptr) {
    return cached;
  }
  const Result<std::string_view> contents = file_.read_block(block);
  if (!contents.is_ok()) {
    status_ = contents.get_status();
    return nullptr;
  }
  auto index = std::make_shared<const IndexBlock>(*contents);
  if (cache != nullptr) {
    cache->add_block({file_number_, block.offset}, index);
  }
  return index;
}

bool TableCursor::open_data_block() {
  const auto reaches_end = [&](const IndexEntry& entry) {
    return options_.end && entry.last_key >= *options_.end;
  };
  const std::span<const IndexEntry> entries = index_->get_entries().subspan(index_position_);
  const BlockHandle& block = entries.front().block;
  const IndexEntry& last_entry =
      *std::partition_point(entries.begin(), entries.end() - 1, [&](const IndexEntry& entry) {
        return !reaches_end(entry) && entry.block.offset + entry.block.byte_count <
                                          block.offset + options_.readahead_bytes;
      });
  const Result<std::string_view> contents =
      file_.read_block(block, last_entry.block.offset + last_entry.block.byte_count);
  if (!contents.is_ok()) {
    status_ = contents.get_status();
    return false;
  }
  remaining_entries_ = *contents;
  is_last_block_ = reaches_end(entries.front());
  return true;
}

bool TableCursor::open_next_data_block() {
  if (++index_position_ == index_->get_entries().size()) {
    if (++root_position_ == root_->get_entries().size()) {
      return false;
    }
    index_position_ = 0;
    index_ = read_index(root_->get_entries()[root_position_].block);
  }
  return index_ != nullptr && open_data_block();
}

void TableCursor::advance_entry() {
  if (remaining_entries_.empty() && !open_next_data_block()) [[unlikely]] {
    is_valid_ = false;
    return;
  }
  Decoder decoder(remaining_entries_);
  std::size_t shared_bytes = 0;
  std::size_t suffix_bytes = 0;
  std::size_t payload_code = 0;
  decoder(shared_bytes, suffix_bytes, payload_code);
  const std::string_view bytes = decoder.get_remainder();
  const std::size_t entry_bytes = suffix_bytes + payload_code / 2;
  CHECK_INVARIANT(shared_bytes <= key_.get_size() && entry_bytes <= bytes.size(),
                  "table {} has a malformed entry of {} bytes", file_number_, entry_bytes);
  key_.set_size(shared_bytes);
  key_.append_bytes({bytes.data(), suffix_bytes});
  payload_ = {bytes.data() + suffix_bytes, payload_code / 2};
  is_location_ = payload_code % 2 != 0;
  remaining_entries_ = bytes.substr(entry_bytes);
  is_valid_ = !is_last_block_ || get_key() < options_.end;
}

MergingCursor::MergingCursor(const StoreDirectory& directory, const Partition& partition,
                             std::size_t first_table, const ReadOptions& options) {
  cursors_.reserve(partition.tables.size() - first_table);
  for (std::size_t index = partition.tables.size(); index > first_table && status_.is_ok();) {
    TableCursor& cursor = cursors_.emplace_back(directory, partition.tables[--index],
                                                partition.is_metadata(), options);
    order_.insert(order_.begin(), &cursor);
    restore_order(0);
  }
}

void MergingCursor::advance_entry() {
  while (order_.size() > 1 && order_[1]->get_key() == order_[0]->get_key()) {
    order_[1]->advance_entry();
    restore_order(1);
  }
  if (!order_.empty()) {
    order_[0]->advance_entry();
    restore_order(0);
  }
}

void MergingCursor::restore_order(std::size_t position) {
  TableCursor* const cursor = order_[position];
  if (!cursor->is_valid()) {
    order_.erase(order_.begin() + static_cast<std::ptrdiff_t>(position));
    if (!cursor->get_status().is_ok()) {
      status_ = cursor->get_status();
      order_.clear();
    }
    return;
  }
  for (; position + 1 < order_.size(); ++position) {
    TableCursor* const next = order_[position + 1];
    if (const int comparison = cursor->get_key().compare(next->get_key());
        comparison < 0 || (comparison == 0 && cursor < next)) {
      break;
    }
    order_[position] = next;
  }
  order_[position] = cursor;
}

FileReader& ValueReader::get_file(FileNumber file) {
  if (!file_ || file != file_number_) {
    file_number_ = file;
    return file_.emplace(directory_, get_file_name(file, values_extension), "", is_direct_);
  }
  return *file_;
}

Result<std::string_view> ValueReader::read_value(const TableCursor& entry) {
  if (!entry.is_location()) {
    return entry.get_payload();
  }
  const auto location = decode_trusted<ValueLocation>(entry.get_payload());
  return get_file(location.file).read_block(location.block);
}

}  // namespace tandemkv

#include "store/tables/table_reader.h"

#include <utility>

namespace tandemkv {

TableReader::TableReader(StoreFiles& files, const Table& table, const TableAccess& access)
    : root_block_(table.root),
      index_cache_(access.index_cache != nullptr ? *access.index_cache : files.index_cache),
      file_(*files.directory, table.file, table_extension, table.is_metadata,
            access.handle_transfer) {}

std::shared_ptr<const IndexBlock> TableReader::read_index(const BlockHandle& block) {
  const IndexCache::Key key{file_.get_file_number(), block.offset};
  if (auto cached = index_cache_.find_block(key)) {
    return cached;
  }
  const Result<std::string_view> contents = file_.read_block(block);
  if (!contents.is_ok()) {
    status_ = contents.get_status();
    return nullptr;
  }
  auto index = std::make_shared<const IndexBlock>(*contents);
  index_cache_.add_block(key, index);
  return index;
}

bool TableReader::seek_block(std::string_view key, std::optional<std::uint64_t> record_hash) {
  std::shared_ptr<const IndexBlock> index = read_index(root_block_);
  if (index == nullptr) {
    return false;
  }
  root_ = IndexCursor(std::move(index));
  // If the record has a key from key on, the first of them is in this index block.
  index = root_.seek_entry(key) ? read_index(root_.get_block()) : nullptr;
  if (index == nullptr || (record_hash && !index->may_have_record(*record_hash))) {
    return false;
  }
  index_ = IndexCursor(std::move(index));
  return index_.seek_entry(key);
}

bool TableReader::advance_block() {
  while (!index_.advance_entry()) {
    auto index = root_.advance_entry() ? read_index(root_.get_block()) : nullptr;
    if (index == nullptr) {
      return false;
    }
    index_ = IndexCursor(std::move(index));
  }
  return true;
}

Result<std::string_view> TableReader::read_block(std::string_view end_key,
                                                 std::size_t readahead_bytes) {
  const BlockHandle& block = index_.get_block();
  std::uint64_t readahead_end = 0;
  if (!file_.is_buffered(block) && !reaches_key(end_key)) {
    for (IndexCursor next = index_; next.get_last_key() < end_key && next.advance_entry();) {
      const std::uint64_t end = next.get_block().offset + next.get_block().byte_count;
      if (end > block.offset + readahead_bytes) {
        break;
      }
      readahead_end = end;
    }
  }
  return file_.read_block(block, readahead_end);
}

}  // namespace tandemkv

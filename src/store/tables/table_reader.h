#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "store/tables/block_files.h"
#include "store/tables/key_groups.h"

namespace tandemkv {

struct TableAccess {
  IndexCache* index_cache = nullptr;                 // By default StoreFiles::index_cache.
  const TransferHandler* handle_transfer = nullptr;  // As for FileReader.
};

// Visits the data blocks of one table in key order. It blocks. Its functions return false at the
// end, and after an error.
class TableReader {
 public:
  TableReader(StoreFiles& files, const Table& table, const TableAccess& access);

  // Finds the first block that may have keys from key on. If record_hash is set, it also returns
  // false if a filter shows that the record has no such key.
  bool seek_block(std::string_view key, std::optional<std::uint64_t> record_hash = {});
  bool advance_block();
  [[nodiscard]] const Status& get_status() const { return status_; }

  // These three concern the current block.
  [[nodiscard]] std::uint64_t get_offset() const { return index_.get_block().offset; }
  [[nodiscard]] bool reaches_key(std::string_view key) const {
    return index_.get_last_key() >= key;
  }
  // With one request, also reads the next blocks up to end_key that fit in readahead_bytes.
  Result<std::string_view> read_block(std::string_view end_key, std::size_t readahead_bytes);

 private:
  // Returns null after an error.
  std::shared_ptr<const IndexBlock> read_index(const BlockHandle& block);

  const BlockHandle root_block_;
  IndexCache& index_cache_;
  FileReader file_;
  Status status_;
  IndexCursor root_;
  IndexCursor index_;
};

}  // namespace tandemkv

#pragma once

// The two levels of a table's index. The root lists index blocks, and each of those lists data
// blocks and has a filter of their records.

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/byte_buffer.h"
#include "store/table_format.h"

namespace tandemkv {

struct IndexEntry {
  std::string_view last_key;  // Or a later key that precedes those of the next block.
  BlockHandle block;

  static void visit_fields(auto& self, auto& visit) { visit(self.last_key, self.block); }
};

// Appends a filter, which ends an index block that has entry_count encoded IndexEntries so far.
void finish_index_block(std::size_t entry_count, std::span<const std::uint64_t> record_hashes,
                        ByteBuffer& block);

// An index block or a root in memory, where an entry takes about 20 bytes.
class IndexBlock {
 public:
  // Precondition: the checksum of contents is verified.
  explicit IndexBlock(std::string_view contents);

  // Wrong for at most about 1% of the absent records.
  [[nodiscard]] bool may_have_record(std::uint64_t record_hash) const;
  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  friend class IndexCursor;

  // Per entry: the size of the prefix that its key shares with the preceding one, the rest of the
  // key, and its handle with the distance from the preceding block as the offset.
  std::string entries_;
  std::string filter_;
};

// Starts before the first entry. Its functions return false once it has passed the last.
class IndexCursor {
 public:
  IndexCursor() = default;
  explicit IndexCursor(std::shared_ptr<const IndexBlock> index)
      : index_(std::move(index)), remaining_entries_(index_->entries_) {}

  bool advance_entry();
  // Advances to the next entry whose last key is at least key.
  bool seek_entry(std::string_view key);

  [[nodiscard]] const std::string& get_last_key() const { return last_key_; }
  [[nodiscard]] const BlockHandle& get_block() const { return block_; }

 private:
  std::shared_ptr<const IndexBlock> index_;
  std::string_view remaining_entries_;
  std::string last_key_;
  BlockHandle block_;
};

// Keeps the most recently used index blocks. Data blocks are left to the page cache. Thread-safe.
class IndexCache {
 public:
  using Key = std::pair<FileNumber, std::uint64_t>;  // With the offset.

  explicit IndexCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns null if it is not cached.
  std::shared_ptr<const IndexBlock> find_block(const Key& key);
  void add_block(const Key& key, std::shared_ptr<const IndexBlock> block);
  void erase_file(FileNumber file);
  [[nodiscard]] bool is_nearly_full();

 private:
  using UseOrder = std::list<std::pair<Key, std::shared_ptr<const IndexBlock>>>;

  const std::size_t max_bytes_;
  std::mutex mutex_;  // Guards the members below.
  UseOrder use_order_;
  absl::btree_map<Key, UseOrder::iterator> positions_;
  std::size_t used_bytes_ = 0;
};

}  // namespace tandemkv

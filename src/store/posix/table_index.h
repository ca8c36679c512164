#pragma once

// The two levels of a table's index. The root lists index blocks, and each of those lists data
// blocks and has a filter of their records.

#include <absl/container/flat_hash_map.h>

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
  std::string_view last_key;
  BlockHandle block;

  static void visit_fields(auto& self, auto& visit) { visit(self.last_key, self.block); }
};

// Appends a filter, which ends an index block that has encoded IndexEntries so far.
void finish_index_block(std::span<const std::uint64_t> record_hashes, ByteBuffer& block);

class IndexBlock {
 public:
  // Precondition: the checksum of contents is verified.
  explicit IndexBlock(std::string_view contents);
  IndexBlock(const IndexBlock&) = delete;
  IndexBlock& operator=(const IndexBlock&) = delete;
  ~IndexBlock() = default;

  [[nodiscard]] std::span<const IndexEntry> get_entries() const { return entries_; }
  // Returns the index of the first entry whose last key is at least key, or the entry count.
  [[nodiscard]] std::size_t find_entry(std::string_view key) const;
  // Wrong for about 1% of the absent records.
  [[nodiscard]] bool may_have_record(std::uint64_t record_hash) const;
  [[nodiscard]] std::size_t get_memory_bytes() const;

 private:
  const std::string contents_;
  std::vector<IndexEntry> entries_;
  std::string_view filter_;
};

// Keeps the most recently used index blocks. Data blocks are left to the page cache. Thread-safe.
class IndexCache {
 public:
  using Key = std::pair<FileNumber, std::uint64_t>;  // With the offset.

  explicit IndexCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns null if it is not cached.
  std::shared_ptr<const IndexBlock> find_block(const Key& key);
  void add_block(const Key& key, std::shared_ptr<const IndexBlock> block);

 private:
  using UseOrder = std::list<std::pair<Key, std::shared_ptr<const IndexBlock>>>;

  const std::size_t max_bytes_;
  std::mutex mutex_;  // Guards the members below.
  UseOrder use_order_;
  absl::flat_hash_map<Key, UseOrder::iterator> positions_;
  std::size_t used_bytes_ = 0;
};

}  // namespace tandemkv

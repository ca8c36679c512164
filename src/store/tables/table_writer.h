#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "store/tables/block_files.h"

namespace tandemkv {

struct TableOptions {
  std::uint64_t full_bytes = 0;      // The size at which is_full becomes true.
  std::uint64_t expected_bytes = 0;  // An estimate, by which a spare file is chosen.
  bool is_compressed = false;        // Large values and long keys always are.
};

struct WrittenTable {
  TableInfo table;
  SliceInfo slice;                       // Has all of its keys, and no run yet.
  std::vector<std::string> sample_keys;  // Empty for a deletion.
  std::vector<Sample> records;           // The live sample of each record.
};

// Sets the samples of table. get_sample gets each sampled key or record prefix, and whether it is
// the latter.
void compute_samples(std::span<const std::string> sample_keys,
                     absl::FunctionRef<Sample(std::string_view, bool)> get_sample,
                     TableInfo& table);

// Writes one table after another. Keys must ascend, and be of one group.
class TableWriter {
 public:
  TableWriter(StoreFiles& files, FileWriter& file) : files_(files), file_(file) {}

  void start_table(const TableOptions& options);
  // An empty value is a deletion.
  void add_value(std::string_view key, std::string_view value);
  // For a large value that was read with FileReader::read_stored_block.
  void add_stored_value(std::string_view key, std::string_view stored_bytes,
                        const BlockHandle& block);
  // Precondition: !is_empty().
  WrittenTable finish_table();

  [[nodiscard]] bool is_empty() const { return entry_bytes_ == 0; }
  // True if next_key belongs in another table. Only a very large record is divided.
  [[nodiscard]] bool is_full(std::string_view next_key) const {
    return file_.get_size() >= options_.full_bytes &&
           (file_.get_size() >= SpareFiles::add_slack(options_.full_bytes) ||
            count_shared_bytes(next_key, last_key_.get_view()) < record_prefix_size_);
  }

 private:
  // Ends the data block unless the entry belongs in it. Returns the size of the prefix that key
  // shares with the preceding key of its block.
  std::size_t start_entry(std::string_view key, std::size_t value_bytes);
  void add_location(std::string_view key, std::size_t shared_bytes, const BlockHandle& block);
  void add_entry(std::string_view key, std::size_t shared_bytes, std::string_view payload,
                 std::size_t separate_bytes);
  void add_samples(std::string_view live_key);
  void finish_data_block(std::string_view index_key);
  void finish_index_block(std::string_view index_key);
  BlockHandle append_index(const ByteBuffer& contents);

  StoreFiles& files_;
  FileWriter& file_;
  BlockCompressor block_compressor_;
  BlockCompressor value_compressor_;

  // Of the open table.
  TableOptions options_;
  WrittenTable output_;
  ByteBuffer last_key_;
  // Of last_key_, or SIZE_MAX if that is not the key of a cell.
  std::size_t record_prefix_size_ = 0;
  ByteBuffer data_block_;
  std::uint64_t block_start_bytes_ = 0;  // entry_bytes_ before its first entry.
  bool has_large_entry_ = false;         // In data_block_.
  ByteBuffer index_block_;
  std::size_t indexed_block_count_ = 0;
  std::vector<std::uint64_t> record_hashes_;
  ByteBuffer root_block_;
  ByteBuffer encoded_location_;
  std::uint64_t entry_bytes_ = 0;    // With the values beside the blocks.
  std::uint64_t sample_stride_ = 0;  // Sample i is the entry at byte i * sample_stride_.
};

}  // namespace tandemkv

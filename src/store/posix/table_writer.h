#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/config.h"
#include "store/posix/spare_files.h"
#include "store/posix/store_files.h"

namespace tandemkv {

// A value of this size goes to a value file, which merges do not rewrite. It costs a load one more
// read, so smaller ones stay in the table.
inline constexpr std::size_t min_large_value_bytes = 8 * kibibyte;
// Fewer bytes of large values stay in their table, until a merge has collected more.
inline constexpr std::size_t min_value_file_bytes = 128 * kibibyte;

struct TableOptions {
  bool is_metadata = false;
  bool has_value_file = false;
  bool is_compressed = false;  // Value files always are.
  SpacePriority priority = SpacePriority::Batch;
  // Estimates, by which spare files are chosen.
  std::uint64_t table_bytes = 0;
  std::uint64_t value_bytes = 0;
};

// Writes one table after another, each with up to one new value file. Keys must ascend.
class TableWriter {
 public:
  TableWriter(const StoreDirectory& directory, SpareFiles& spare_files, FileNumber next_file)
      : directory_(directory),
        spare_files_(spare_files),
        table_file_(directory),
        value_file_(directory),
        next_file_(next_file) {}

  void start_table(const TableOptions& options);
  // An empty value is a deletion.
  void add_value(std::string_view key, std::string_view value);
  // The value stays in its file, which has file_bytes.
  void add_location(std::string_view key, const ValueLocation& location, std::uint64_t file_bytes);
  // The value moves to the new value file.
  void add_stored_value(std::string_view key, std::string_view stored_bytes,
                        const BlockHandle& block);
  // Returns nothing if no key was added.
  std::optional<TableInfo> finish_table();

  // With the values in value files.
  [[nodiscard]] std::uint64_t get_entry_bytes() const { return entry_bytes_; }
  [[nodiscard]] FileNumber get_next_file() const { return next_file_; }

  // These three concern the files since the last call of one of the last two.
  [[nodiscard]] bool is_out_of_space() const { return is_out_of_space_; }
  void sync_files();
  void remove_files();

 private:
  struct Sample {
    std::uint32_t key_hash = 0;
    bool is_deletion = false;
  };

  void start_file(FileWriter& writer, const std::vector<std::string>& names,
                  std::uint64_t expected_bytes);
  FileWriter& get_value_file();
  void add_entry(std::string_view key, std::string_view payload, bool is_location,
                 std::size_t separate_bytes);
  void add_samples(std::string_view key, bool is_deletion);
  void finish_data_block();
  void finish_index_block();

  const StoreDirectory& directory_;
  SpareFiles& spare_files_;
  FileWriter table_file_;
  FileWriter value_file_;
  BlockCompressor block_compressor_;
  BlockCompressor value_compressor_;
  FileNumber next_file_;
  std::vector<std::string> new_file_names_;
  bool is_out_of_space_ = false;

  // Of the open table.
  TableOptions options_;
  TableInfo table_;
  FileNumber value_file_number_ = 0;  // 0 until it has a value.
  absl::btree_map<FileNumber, ValueFileUsage> value_files_;
  ByteBuffer last_key_;
  std::size_t record_prefix_size_ = 0;  // Of last_key_, or 0 unless record_hashes_ ends with it.
  ByteBuffer data_block_;
  ByteBuffer index_block_;
  std::size_t indexed_block_count_ = 0;
  std::vector<std::uint64_t> record_hashes_;
  ByteBuffer root_block_;
  ByteBuffer encoded_location_;
  std::uint64_t entry_bytes_ = 0;
  std::uint64_t sample_stride_ = 0;  // Sample i is the entry at byte i * sample_stride_.
  std::vector<Sample> samples_;
};

}  // namespace tandemkv

#pragma once

// What the record store keeps about its files. See docs/disk-format.md.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv {

inline constexpr std::uint32_t store_format_version = 1;

// Numbers table files and value files together.
using FileNumber = std::uint64_t;

// Returns the generation of key, or metadata_prefix. No file has keys of two groups, so damage and
// the deletion of a generation affect no other.
inline std::string_view get_key_group(std::string_view key) {
  return key.starts_with(metadata_prefix) ? metadata_prefix
                                          : key.substr(0, generation_prefix_bytes);
}

// Returns the size of the common prefix.
inline std::size_t count_shared_bytes(std::string_view left, std::string_view right) {
  const std::size_t size = std::min(left.size(), right.size());
  std::size_t index = 0;
  for (std::uint64_t left_word = 0, right_word = 0; index + 8 <= size; index += 8) {
    std::memcpy(&left_word, left.data() + index, 8);
    std::memcpy(&right_word, right.data() + index, 8);
    if (left_word != right_word) {
      return index + std::countr_zero(left_word ^ right_word) / 8;
    }
  }
  while (index < size && left[index] == right[index]) {
    ++index;
  }
  return index;
}

// The checksum is kept by whatever refers to a block, so it also detects a misplaced or old block.
struct BlockHandle {
  std::uint64_t offset = 0;
  std::uint32_t byte_count = 0;
  std::uint32_t decompressed_bytes = 0;  // 0 if the block is not compressed.
  std::uint64_t checksum = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.offset, self.byte_count, self.decompressed_bytes);
    visit.visit_fixed(self.checksum);
  }
};

// Where a table's entry has its large value.
struct ValueLocation {
  FileNumber file = 0;
  BlockHandle block;

  static void visit_fields(auto& self, auto& visit) { visit(self.file, self.block); }
};

// The part of a value file to which one table refers.
struct ValueFileUsage {
  FileNumber file = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t used_bytes = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.file, self.file_bytes, self.used_bytes);
  }
};

inline std::uint32_t get_sample_hash(std::string_view key) {
  return static_cast<std::uint32_t>(hash_bytes(key));
}

// One immutable sorted file.
struct TableInfo {
  FileNumber file = 0;
  std::uint64_t file_bytes = 0;
  BlockHandle root;
  std::uint64_t inline_large_bytes = 0;  // Of large values that were too few for a value file.
  std::vector<ValueFileUsage> value_files;
  // Keys are sampled in proportion to their entries' sizes, to estimate the garbage. A later write
  // of a key removes its hash from live_samples, and a deletion also counts it.
  std::uint32_t sample_count = 0;
  std::uint32_t deleted_sample_count = 0;
  std::vector<std::uint32_t> live_samples;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.file, self.file_bytes, self.root, self.inline_large_bytes, self.value_files,
          self.sample_count, self.deleted_sample_count, self.live_samples);
  }
};

// The keys of one group from first_key up to the next partition. A merge stays within one.
struct Partition {
  std::string first_key;
  std::vector<TableInfo> tables;  // The oldest first.
  // These oldest tables are not merged, since one of them was unreadable. It is not stored.
  std::size_t unmergeable_count = 0;

  [[nodiscard]] bool is_metadata() const { return first_key.starts_with(metadata_prefix); }
  static void visit_fields(auto& self, auto& visit) { visit(self.first_key, self.tables); }
};

// In key order. A partition's files exist while there is a reference to it.
using PartitionList = std::vector<std::shared_ptr<const Partition>>;

// Returns the partition of key, or else the first one after it.
PartitionList::const_iterator find_partition(const PartitionList& partitions, std::string_view key);

}  // namespace tandemkv

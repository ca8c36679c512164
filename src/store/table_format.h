#pragma once

// What the record store keeps about its files. See docs/disk-format.md.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv {

inline constexpr std::uint32_t store_format_version = 2;

using FileNumber = std::uint64_t;
// Within a group, an entry hides those of its key in the runs with lower numbers.
using RunNumber = std::uint64_t;

// Returns the generation of key, or metadata_prefix. No file has keys of two groups, so damage and
// the deletion of a generation affect no other.
inline std::string_view get_key_group(std::string_view key) {
  return key.starts_with(metadata_prefix) ? metadata_prefix
                                          : key.substr(0, generation_prefix_bytes);
}

// Returns a key after all keys of group, in which a letter follows the prefix.
inline std::string get_group_end(const std::string& group) { return group + '\xFF'; }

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

// Where an entry has its large value: in its own table, or in a value file of format 1.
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

// The hash of a live entry's key, or one of the three values below.
using Sample = std::uint32_t;
inline constexpr Sample overwritten_sample = 0;  // Also that of an entry that is a deletion.
inline constexpr Sample deleted_sample = 1;
inline constexpr Sample merged_sample = 2;  // No slice has the entry any more.

inline Sample get_live_sample(std::uint64_t key_hash) {
  return std::max(static_cast<Sample>(key_hash), merged_sample + 1);
}
inline Sample get_live_sample(std::string_view key) { return get_live_sample(hash_bytes(key)); }

// One immutable sorted file.
struct TableInfo {
  FileNumber file = 0;
  std::uint64_t file_bytes = 0;
  BlockHandle root;
  std::vector<ValueFileUsage> value_files;  // Only tables of format 1 have any.
  std::vector<Sample> samples;              // At equal distances, to estimate the garbage.
  // Of the records of every other one of those. A newer entry of any cell overwrites it.
  std::vector<Sample> record_samples;

  // With its part of the value files.
  [[nodiscard]] std::uint64_t count_bytes() const {
    std::uint64_t byte_count = file_bytes;
    for (const ValueFileUsage& values : value_files) {
      byte_count += values.used_bytes;
    }
    return byte_count;
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.file, self.file_bytes, self.root, self.value_files, self.samples,
          self.record_samples);
  }
};

// The entries of a table from first_key up to but excluding end_key.
struct SliceInfo {
  RunNumber run = 0;
  FileNumber file = 0;
  std::string first_key;
  std::string end_key;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.run, self.file, self.first_key, self.end_key);
  }
};

// The keys from first_key up to but excluding end_key, in consecutive runs of one group.
struct Region {
  std::string group;
  RunNumber first_run = 0;
  RunNumber last_run = UINT64_MAX;
  std::string first_key;
  std::string end_key;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.group, self.first_run, self.last_run, self.first_key, self.end_key);
  }
};

// The deleted parts of a group that several replicas have shared. Reads skip their entries, and
// merges drop them.
struct DeletedHashes {
  std::string group;
  std::vector<HashRange> ranges;  // In a CatalogEdit, none if the whole group is deleted.
  FileNumber end_file = 0;        // Merges have dropped the entries from the tables from here on.

  [[nodiscard]] bool has_key(std::string_view key) const {
    if (ranges.empty()) [[likely]] {
      return false;
    }
    return std::ranges::any_of(ranges, [hash = get_stored_hash(key)](const HashRange& range) {
      return range.has_hash(hash);
    });
  }
  bool operator==(const DeletedHashes&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.group, self.ranges, self.end_file);
  }
};

// One atomic change of the store, or its whole state.
struct CatalogEdit {
  std::uint64_t sequence = 0;
  FileNumber next_file = 1;
  std::uint32_t highest_generation = max_format_2_generation;
  std::vector<Region> removed_regions;
  std::vector<TableInfo> tables;  // New ones, and those whose samples have changed.
  std::vector<SliceInfo> added_slices;
  std::vector<DeletedHashes> deleted_hashes;  // Each replaces that of its group.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.sequence, self.next_file, self.highest_generation, self.removed_regions, self.tables,
          self.added_slices);
    visit.visit_added_if(!self.deleted_hashes.empty(), self.deleted_hashes);
  }
};

}  // namespace tandemkv

#pragma once

// docs/backup.md describes the formats.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_range.h"
#include "common/types.h"

namespace tandemkv {

inline constexpr std::string_view backup_magic = "TandemKV backup ";
inline constexpr std::string_view backup_version = "3\n";
// Of a backup with BackupSummary::is_time_imprecise.
inline constexpr std::string_view imprecise_backup_version = "4\n";
// Of a backup with BackupSummary::split_hashes.
inline constexpr std::string_view split_backup_version = "5\n";

struct BackupSummary {
  std::string cluster_name;
  std::uint64_t creation_time_ms = 0;  // Unix time.
  std::uint64_t record_count = 0;
  std::uint64_t operation_count = 0;
  ClusterId cluster_id = ClusterId::None;       // None in format version 1.
  std::vector<std::string> strong_only_fields;  // Empty in format version 1.
  bool is_time_imprecise = false;     // creation_time_ms is only a lower bound of the cluster time.
  std::vector<KeyHash> split_hashes;  // As in ShardTable, at the cut.

  [[nodiscard]] std::string_view get_format_version() const {
    if (!split_hashes.empty()) {
      return split_backup_version;
    }
    return is_time_imprecise ? imprecise_backup_version : backup_version;
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_name, self.creation_time_ms, self.record_count, self.operation_count);
    visit.visit_added(self.cluster_id);
    visit.visit_added(self.strong_only_fields);
    visit.visit_added_if(self.is_time_imprecise || !self.split_hashes.empty(),
                         self.is_time_imprecise);
    visit.visit_added_if(!self.split_hashes.empty(), self.split_hashes);
  }
};

// One of the files among which the shards of a backup are divided.
struct BackupPart {
  std::uint32_t number = 1;  // From 1 to count.
  std::uint32_t count = 1;

  [[nodiscard]] bool has_shard(ShardId shard) const {
    return to_integer(shard) % count + 1 == number;
  }
  static void visit_fields(auto& self, auto& visit) { visit(self.number, self.count); }
};

// A Zstandard frame with encoded operations. The blocks of a shard are in key order.
struct BackupBlock {
  ShardId shard{};
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::uint64_t checksum = 0;
  std::string first_key;
  std::string last_key;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.offset, self.size, self.checksum, self.first_key, self.last_key);
  }
};

// Follows the last block.
struct BackupIndex {
  std::string backup_id;          // The same in all parts.
  std::uint32_t shard_count = 0;  // Of the founding shards.
  BackupPart part;
  std::vector<BackupBlock> blocks;
  BackupSummary summary;  // Its counts are those of this part.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.backup_id, self.shard_count, self.part, self.blocks, self.summary);
  }
};

// Follows the index, and in formats 1 and 2 precedes each block.
struct SizeAndChecksum {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
};

}  // namespace tandemkv

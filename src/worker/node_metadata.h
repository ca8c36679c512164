#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_range.h"
#include "common/time_correction.h"
#include "common/types.h"
#include "tandemkv/status.h"
#include "wal/wal_format.h"

namespace tandemkv {

// Covers the store's values and the WAL's records.
inline constexpr std::uint32_t data_format_version = 8;
// Has no cluster id. A node upgrades such a directory when it opens it.
inline constexpr std::uint32_t legacy_data_format_version = 2;

struct LogEnd {
  std::uint32_t generation = 0;  // A snapshot starts another one, and skips entries.
  LogIndex last_index = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.generation, self.last_index); }
};

// W2: the later entries of each log follow boundary in the WAL.
struct WalIndexEntry {
  WalBoundary boundary;
  std::vector<LogEnd> log_ends;  // By shard.
  std::int64_t time_ms = 0;      // No WalTime before boundary is later. NodeMetadata encodes it.

  // A shard that a later split has created has an empty log.
  [[nodiscard]] LogEnd get_log_end(ShardId shard) const {
    return to_integer(shard) < log_ends.size() ? log_ends[to_integer(shard)] : LogEnd();
  }
  static void visit_fields(auto& self, auto& visit) { visit(self.boundary, self.log_ends); }
};

// The value of node_metadata_key.
struct NodeMetadata {
  std::uint32_t version = data_format_version;
  std::string cluster_name;
  NodeId node = NodeId::None;
  std::uint32_t shard_count = 0;
  std::uint64_t placement_hash = 0;
  std::string wal_cursor;
  std::vector<WalIndexEntry> wal_index;  // It may start before wal_cursor.
  // With replica_count = 1: the WAL was durable up to here. No leader would notice a shorter one.
  WalPosition min_wal_end;
  std::vector<std::string> founder_hosts;  // From which placement_hash was computed.
  std::vector<KeyHash>
      split_hashes;  // As in ShardTable. It names every shard of the store and the WAL.
  std::vector<TimeCorrection> time_corrections;  // As in WalTimeCorrections.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.cluster_name, self.node, self.shard_count, self.placement_hash,
          self.wal_cursor);
    visit.visit_added(self.wal_index);
    for (auto& entry : self.wal_index) {
      visit.visit_added(entry.time_ms);
    }
    visit.visit_added(self.min_wal_end.segment);
    visit.visit_added(self.min_wal_end.offset);
    visit.visit_added(self.founder_hosts);
    visit.visit_added_if(!self.split_hashes.empty() || !self.time_corrections.empty(),
                         self.split_hashes);
    visit.visit_added_if(!self.time_corrections.empty(), self.time_corrections);
  }
};

// Returns 0 unless bytes are a NodeMetadata.
std::size_t count_stored_splits(std::string_view bytes);

// Fails unless bytes are the metadata of the node in expected, in a format that this program reads.
// Gives expected the stored version, placement_hash, splits and all that concerns the WAL.
Status check_metadata(std::string_view bytes, NodeMetadata& expected);

}  // namespace tandemkv

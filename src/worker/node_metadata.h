#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Covers the store's values and the WAL's records.
inline constexpr std::uint32_t data_format_version = 3;
// Has no cluster id. A node upgrades such a directory when it opens it.
inline constexpr std::uint32_t legacy_data_format_version = 2;

// The value of node_metadata_key. Writing it completes a checkpoint.
struct NodeMetadata {
  std::uint32_t version = data_format_version;
  std::string cluster_name;
  NodeId node = NodeId::None;
  std::uint32_t shard_count = 0;
  std::uint64_t placement_hash = 0;
  std::string wal_cursor;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.cluster_name, self.node, self.shard_count, self.placement_hash,
          self.wal_cursor);
  }
};

// Fails unless bytes are the metadata of the node in expected, in a format that this program reads.
// Gives expected the stored version and WAL cursor.
Status check_metadata(std::string_view bytes, NodeMetadata& expected);

}  // namespace tandemkv

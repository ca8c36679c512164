#pragma once

// Messages between the state machines of a shard. Any may be lost, duplicated or reordered.

#include <string_view>

#include "common/types.h"
#include "wire/messages.h"

namespace tandemkv {

struct SnapshotChunk {
  static constexpr MessageType type = MessageType::SnapshotChunk;
  ShardId shard{};
  Term term = Term::None;
  std::uint64_t transfer_id = 0;  // Increases within a term.
  std::uint64_t sequence = 0;     // From 1.
  std::string_view pairs;         // StorePairs whose keys lack the generation prefix.
  std::string_view metadata;      // The ShardMetadata. Empty except in the last chunk.
  // The last index that any cell may reflect. Read from the last chunk only.
  LogIndex newest_cell_index = 0;
  bool is_urgent = false;  // The shard cannot commit until this transfer ends.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.transfer_id, self.sequence, self.pairs, self.metadata,
          self.newest_cell_index, self.is_urgent);
  }
};

struct SnapshotReply {
  static constexpr MessageType type = MessageType::SnapshotReply;
  ShardId shard{};
  Term term = Term::None;
  std::uint64_t transfer_id = 0;
  std::uint64_t sequence = 0;  // The last chunk that was taken; 0 if the transfer is unknown.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.transfer_id, self.sequence);
  }
};

// S4: a witness has held a record for a long time.
struct StaleRecord {
  static constexpr MessageType type = MessageType::StaleRecord;
  ShardId shard{};
  Term term = Term::None;
  RequestId id;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.term, self.id); }
};

}  // namespace tandemkv

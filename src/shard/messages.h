#pragma once

// Messages between the state machines of a shard. Any may be lost, duplicated or reordered.

#include <string_view>

#include "common/disk_budget.h"
#include "common/types.h"
#include "wire/messages.h"

namespace tandemkv {

struct SnapshotChunk {
  static constexpr MessageType type = MessageType::SnapshotChunk;
  ShardId shard{};
  Term term = Term::None;
  std::uint64_t transfer_id = 0;  // Increases within a term.
  std::uint64_t sequence = 0;     // From 1. 0 is an offer, which has no pairs (W4).
  std::string_view pairs;         // StorePairs whose keys lack the generation prefix.
  std::string_view metadata;      // The ShardMetadata. Empty except in the last chunk.
  // The last index that any cell may reflect. Read from the last chunk only.
  LogIndex newest_cell_index = 0;
  bool is_urgent = false;         // The shard cannot commit until this transfer ends.
  std::uint64_t total_bytes = 0;  // An estimate of the disk space of the whole snapshot.
  bool is_optional = false;
  bool may_discard_cells = false;  // A majority of the voters has the shard without the receiver.
  bool has_hash_mismatch = false;  // RaftState::has_unlogged_mismatch of the sender.
  LogIndex confirmed_index = 0;    // CellIntegrity::get_confirmed_index of the sender.

  [[nodiscard]] SnapshotPriority get_priority() const {
    return is_urgent     ? SnapshotPriority::Urgent
           : is_optional ? SnapshotPriority::Optional
                         : SnapshotPriority::Normal;
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.transfer_id, self.sequence, self.pairs, self.metadata,
          self.newest_cell_index, self.is_urgent);
    visit.visit_added(self.total_bytes, self.is_optional, self.may_discard_cells);
    visit.visit_added(self.has_hash_mismatch);
    visit.visit_added_if(self.confirmed_index != 0, self.confirmed_index);
  }
};

struct SnapshotReply {
  static constexpr MessageType type = MessageType::SnapshotReply;
  ShardId shard{};
  Term term = Term::None;
  std::uint64_t transfer_id = 0;
  std::uint64_t sequence = 0;  // The last chunk that was taken; 0 if the transfer is unknown.
  bool lacks_space = false;    // For the total_bytes of an offer or a first chunk.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.transfer_id, self.sequence);
    visit.visit_added(self.lacks_space);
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

// Z3: the shard has subscribers. See LogRetention.
struct RetentionNotice {
  static constexpr MessageType type = MessageType::RetentionNotice;
  ShardId shard{};
  std::uint32_t duration_ms = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.duration_ms); }
};

}  // namespace tandemkv

#pragma once

// Messages between nodes, and records of the WAL. A link's Hello names the sender and its boot id.
// Any message may be lost, duplicated or reordered.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/cell_condition.h"
#include "common/quorum.h"
#include "common/types.h"
#include "wire/messages.h"

namespace tandemkv {

struct Heartbeat {
  static constexpr MessageType type = MessageType::Heartbeat;
  bool hears_receiver = false;  // Frames of the receiver reach the sender.
  bool needs_link = false;
  bool is_stopping = false;
  bool requests_reply = false;    // X3: a request waits for a new sample of the receiver's clocks.
  Epoch epoch = Epoch::None;      // The highest that the sender has seen in any shard.
  std::int64_t send_time_us = 0;  // On the sender's monotonic clock.
  // The receiver's last send_time_us plus the time since it arrived. 0 unless hears_receiver.
  std::int64_t echo_time_us = 0;
  // X1: the Unix time by the sender's wall clock, and its steady time.
  std::int64_t wall_time_us = 0;
  std::int64_t steady_time_us = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.hears_receiver, self.needs_link, self.is_stopping, self.requests_reply, self.epoch,
          self.send_time_us, self.echo_time_us, self.wall_time_us, self.steady_time_us);
  }
};

// Consecutive entries of one term. Each is a LEB128 size and an encoded Entry.
struct EntryRun {
  Position previous;
  Term term = Term::None;
  std::string_view entries;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.previous, self.term, self.entries);
  }
};

struct Append {
  static constexpr MessageType type = MessageType::Append;
  ShardId shard{};
  Term term = Term::None;
  Epoch epoch = Epoch::None;  // E2: proposed; persisted even if the entries do not match.
  LogIndex commit_index = 0;
  LogIndex replicated_index = 0;  // Every member holds the log up to here.
  LogIndex view_index = 0;        // Of the last view entry in the leader's log.
  bool needs_reply = true;
  EntryRun run;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.epoch, self.commit_index, self.replicated_index,
          self.view_index, self.needs_reply, self.run);
  }
};

// Sent once everything that it reports is durable. A leader also sends it to itself.
struct AppendReply {
  static constexpr MessageType type = MessageType::AppendReply;
  ShardId shard{};
  Term term = Term::None;
  Epoch epoch = Epoch::None;
  Trust trust = Trust::Excluded;
  // The last matching index; after a mismatch, the index that the leader should try next.
  LogIndex index = 0;
  LogIndex mismatch_index = 0;  // The Append's previous index if it did not match, or else 0.
  LogIndex view_index = 0;      // The Append's, which shows that this reply follows that view.
  CellCondition condition = CellCondition::Intact;  // Of a follower.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.epoch, self.trust, self.index, self.mismatch_index,
          self.view_index, self.condition);
  }
};

struct VoteRequest {
  static constexpr MessageType type = MessageType::VoteRequest;
  ShardId shard{};
  Term term = Term::None;  // For a pre-vote, the term that the sender would enter.
  bool is_pre_vote = false;
  bool is_eligible = true;  // False if the sender only looks for a leader.
  Position last_entry;
  Position view;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.is_pre_vote, self.is_eligible, self.last_entry, self.view);
  }
};

struct VoteReply {
  static constexpr MessageType type = MessageType::VoteReply;
  ShardId shard{};
  Term term = Term::None;  // The voter's, or the request's for a granted pre-vote.
  bool is_pre_vote = false;
  bool is_granted = false;
  BootId candidate_boot_id = BootId::None;  // F1.
  Trust trust = Trust::Excluded;
  Epoch epoch = Epoch::None;
  // F1: the encoded ClientRequests in the voter's witness that are stamped with the request's view.
  std::vector<std::string_view> witness_records;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.is_pre_vote, self.is_granted, self.candidate_boot_id,
          self.trust, self.epoch, self.witness_records);
  }
};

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

enum class SignalKind : std::uint8_t {
  ReportTerm = 2,  // From a candidate whose vote requests wait for its disk.
  Campaign = 3,    // The leader has drained its log and hands over to the receiver.
  Resign = 4,      // The sender no longer leads term.
  Retire = 5,      // The committed view at (term, index) does not list the receiver.
  Erase = 6,       // To itself, once its exclusion is durable.
};

struct ShardSignal {
  static constexpr MessageType type = MessageType::ShardSignal;
  ShardId shard{};
  Term term = Term::None;
  SignalKind kind = SignalKind::ReportTerm;
  LogIndex index = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.kind, self.index);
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

// V7: a committed prefix that a member has stored. If its log is ever shorter, its disk is old.
struct StoredIndex {
  NodeId node = NodeId::None;
  LogIndex index = 0;

  bool operator==(const StoredIndex&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.node, self.index); }
};

// From a leader. It stays true in later terms, so it names none.
struct StoredIndexes {
  static constexpr MessageType type = MessageType::StoredIndexes;
  ShardId shard{};
  std::vector<StoredIndex> members;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.members); }
};

enum class WalRecordType : std::uint8_t { HardState = 1, Entries = 2, Witness = 3, Checkpoint = 4 };

// What a replica has promised.
struct HardState {
  static constexpr WalRecordType type = WalRecordType::HardState;
  ShardId shard{};
  Term term = Term::None;
  NodeId voted_node = NodeId::None;
  BootId voted_boot_id = BootId::None;
  Epoch epoch = Epoch::None;
  bool is_excluded = true;                 // V3.
  BootId verified_boot_id = BootId::None;  // V1: verified while this is the current boot id.
  bool is_damaged = false;  // V3: the exclusion is due to a corrupt or old disk, not an empty one.
  Position removal_view;    // V5: the latest committed view for which the replica was retired.
  std::vector<StoredIndex> stored_indexes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.voted_node, self.voted_boot_id, self.epoch, self.is_excluded,
          self.verified_boot_id, self.is_damaged, self.removal_view);
    visit.visit_added(self.stored_indexes);
  }
};

// Recovery treats it like an Append: it skips matching entries and truncates at a mismatch.
struct WalEntries {
  static constexpr WalRecordType type = WalRecordType::Entries;
  ShardId shard{};
  LogIndex commit_index = 0;
  EntryRun run;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.commit_index, self.run);
  }
};

// Marks the start of a checkpoint, and has no effect. Every other record starts with its shard.
struct WalCheckpoint {
  static constexpr WalRecordType type = WalRecordType::Checkpoint;

  static void visit_fields(auto& /*self*/, auto& /*visit*/) {}
};

struct WalWitness {
  static constexpr WalRecordType type = WalRecordType::Witness;
  ShardId shard{};
  std::string_view request;  // An encoded ClientRequest.

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.request); }
};

}  // namespace tandemkv

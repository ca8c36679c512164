#pragma once

// Messages between the members of a Raft group. A link's Hello names the sender and its boot id.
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
  std::uint64_t sequence = 0;  // B7: unless it is 0, a StreamReply may stand for the reply.
  EntryRun run;
  bool is_awaited = true;         // If false, no request waits for the reply, so it may come later.
  std::string_view pending_view;  // V10: the entry at view_index, until it has committed.
  // V10: for a receiver that lacks that entry, its boot id if the committed view has the same.
  BootId view_boot_id = BootId::None;
  bool has_hash_mismatch = false;  // RaftState::has_unlogged_mismatch of the sender.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.epoch, self.commit_index, self.replicated_index,
          self.view_index, self.needs_reply, self.sequence, self.run);
    visit.visit_added(self.is_awaited);
    const bool has_view_boot_id = self.view_boot_id != BootId::None || self.has_hash_mismatch;
    visit.visit_added_if(!self.pending_view.empty() || has_view_boot_id, self.pending_view);
    visit.visit_added_if(has_view_boot_id, self.view_boot_id);
    visit.visit_added_if(self.has_hash_mismatch, self.has_hash_mismatch);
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
  LogIndex bad_index = 0;  // L4: the Append's entries from this one on were refused, or else 0.

  bool operator==(const AppendReply&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.epoch, self.trust, self.index, self.mismatch_index,
          self.view_index, self.condition);
    visit.visit_added_if(self.bad_index != 0, self.bad_index);
  }
};

// The reply of a verified, intact follower whose log matches append up to last_index.
inline AppendReply make_plain_reply(const Append& append, LogIndex last_index) {
  return {.shard = append.shard,
          .term = append.term,
          .epoch = append.epoch,
          .trust = Trust::Verified,
          .index = last_index,
          .view_index = append.view_index};
}

// B7: stands for the plain replies to the Appends with consecutive sequences, of any shards.
struct StreamReply {
  static constexpr MessageType type = MessageType::StreamReply;
  std::uint64_t first_sequence = 0;
  std::uint32_t count = 0;

  static void visit_fields(auto& self, auto& visit) { visit(self.first_sequence, self.count); }
};

struct VoteRequest {
  static constexpr MessageType type = MessageType::VoteRequest;
  ShardId shard{};
  Term term = Term::None;  // For a pre-vote, the term that the sender would enter.
  bool is_pre_vote = false;
  bool is_eligible = true;  // False if the sender only looks for a leader.
  Position last_entry;
  Position view;
  std::vector<NodeId> voters;           // V8: those of the sender's last view.
  BootId voter_boot_id = BootId::None;  // V10: the receiver's, according to that view.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.is_pre_vote, self.is_eligible, self.last_entry, self.view,
          self.voters);
    visit.visit_added(self.voter_boot_id);
  }
};

struct VoteReply {
  static constexpr MessageType type = MessageType::VoteReply;
  ShardId shard{};
  Term term = Term::None;  // The voter's, or the request's for a granted pre-vote.
  bool is_pre_vote = false;
  bool is_granted = false;
  BootId candidate_boot_id = BootId::None;  // F1: the vote is void after its restart.
  Trust trust = Trust::Excluded;
  Epoch epoch = Epoch::None;
  // F1: the encoded ClientRequests in the voter's witness that are stamped with the request's view.
  std::vector<std::string_view> witness_records;
  // V10: the candidate's, according to an announced view that the candidate's log lacks.
  BootId announced_boot_id = BootId::None;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.is_pre_vote, self.is_granted, self.candidate_boot_id,
          self.trust, self.epoch, self.witness_records);
    visit.visit_added(self.announced_boot_id);
  }
};

// F4: from a voter, to a candidate that lacks the last entries of the current term.
struct MissingEntries {
  static constexpr MessageType type = MessageType::MissingEntries;
  ShardId shard{};
  EntryRun run;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.run); }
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

}  // namespace tandemkv

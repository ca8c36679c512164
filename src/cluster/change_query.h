#pragma once

// The arguments and the reply of the admin commands "read_changes" (Y1 to Y6) and "read_log" (CB6).

#include <cstdint>
#include <string>
#include <vector>

#include "common/types.h"
#include "raft/messages.h"
#include "wire/log_anchor.h"
#include "wire/subscriptions.h"

namespace tandemkv {

struct ChangeFilter {
  std::string key_prefix;
  bool is_whole_key = false;
  std::int64_t start_time_ms = 0;
  // CB6: the page has LoggedRuns. It is not encoded: the admin command "read_log" sets it.
  bool reads_entries = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.key_prefix, self.is_whole_key, self.start_time_ms);
  }
};

struct ChangeCursor {
  ShardId shard{};
  LogIndex next_index = 0;  // 0 until a node has found the entries from start_time_ms on.
  std::string hint;         // Where the node that returned it continues. Others ignore it.
  // The remaining fields are encoded by the struct that has the cursor.
  LogAnchor anchor;  // L3: the entry before next_index. Unset in a cursor of release 0.3.
  Term confirmed_term = Term::None;  // Y6: a quorum has confirmed its leader to this reader.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.next_index, self.hint);
  }
};

struct ChangeQuery {
  ChangeFilter filter;
  std::vector<ChangeCursor> cursors;

  static void visit_fields(auto& self, auto& visit) { visit(self.filter, self.cursors); }
};

// The remaining fields of a query's cursors. They are an argument of their own, since a node of
// release 0.3 accepts no added field in the query.
struct ChangeQueryExtension {
  ChangeQuery& query;

  static void visit_fields(auto& self, auto& visit) {
    for (ChangeCursor& cursor : self.query.cursors) {
      visit.visit_added(cursor.anchor, cursor.confirmed_term);
    }
  }
};

enum class WriteSource : std::uint8_t { Causal, Strong, Expiry };

// What one committed entry did to one record.
struct LoggedWrite {
  ShardId shard{};
  LogIndex index = 0;
  std::int64_t time_ms = 0;  // When the node wrote it to its WAL. 0 if release 0.2.0 did.
  WriteSource source = WriteSource::Causal;
  TransactionId transaction;  // The same for all records of a request. Unset for an expiry.
  std::string_view key;
  std::vector<ChangeView> changes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.index, self.time_ms, self.source, self.transaction, self.key,
          self.changes);
  }
};

// Consecutive committed entries of one term, with their checksums (L4).
struct LoggedRun {
  ShardId shard{};
  EntryRun run;

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.run); }
};

// Entries that a replica does not have. Its history continues at end_index.
struct HistoryGap {
  LogIndex first_index = 0;
  LogIndex end_index = 0;  // 0: there is no gap.
  std::int64_t end_time_ms = 0;
  LogAnchor anchor;  // The entry before end_index. Encoded by the ChangePage.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.first_index, self.end_index, self.end_time_ms);
  }
};

struct ShardProgress {
  ChangeCursor cursor;  // It stops before a gap.
  HistoryGap gap;
  NodeId leader = NodeId::None;  // The sender only if it serves and is confirmed (Y6).
  LogIndex commit_index = 0;
  LogIndex last_index = 0;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cursor, self.gap, self.leader, self.commit_index, self.last_index);
  }
};

// Y5. Of a shard that the sender leads.
struct LeaderProgress {
  ShardId shard{};
  Term term = Term::None;
  LogIndex first_lock_index = 0;  // Of the undecided prepares that change a selected key, or 0.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.first_lock_index);
  }
};

// SP8. A committed split of a shard of the page, whose child may have selected keys.
struct ChildHistory {
  ShardId parent{};
  ShardId child{};
  LogIndex index = 0;  // Of the split entry. The child's own entries follow it.

  static void visit_fields(auto& self, auto& visit) { visit(self.parent, self.child, self.index); }
};

struct ChangePage {
  // Those of the query of which the node has a replica, except for those of the last two lists.
  std::vector<ShardProgress> shards;
  std::string_view writes;  // Encoded LoggedWrites or LoggedRuns, in the order of each shard's log.
  std::vector<LeaderProgress> leaders;
  // Y3: the replica may have the next entries, but cannot give them now.
  std::vector<ShardId> withheld_shards;
  std::vector<ShardId> replaced_shards;  // L3: the committed log contradicts the cursor.
  std::vector<ChildHistory> children;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shards, self.writes, self.leaders);
    visit.visit_added(self.withheld_shards, self.replaced_shards);
    for (auto& progress : self.shards) {
      visit.visit_added(progress.cursor.anchor, progress.gap.anchor);
    }
    visit.visit_added_if(!self.children.empty(), self.children);
  }
};

}  // namespace tandemkv

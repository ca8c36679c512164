#pragma once

// The format of a log entry. Its position is not part of it.

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/check.h"
#include "common/hash_range.h"
#include "common/shard_role.h"
#include "common/time_correction.h"
#include "common/types.h"
#include "data/effects.h"
#include "raft/entry_checksum.h"
#include "raft/view.h"
#include "wire/codec.h"

namespace tandemkv {

// The comments name the contents of Entry::detail. No kind exceeds entry_kind_mask.
enum class EntryKind : std::uint8_t {
  // These have a request id.
  CausalWrite = 1,
  StrongWrite = 2,  // StrongWriteDetail.
  Prepare = 3,      // PrepareDetail. Only a failure can have effects (I7).
  Cancel = 4,
  // These have none.
  Decision = 5,            // DecisionDetail. It has the prepared effects, or those of I7.
  DiscardResults = 6,      // A vector of the deciders' RequestIds.
  ExpireRecord = 7,        // Empty, or continued_removal_detail.
  ExpireClients = 8,       // ClientExpiryDetail.
  View = view_entry_kind,  // View.
  Marker = 10,             // An operator's label. Replicas can freeze their state at this entry.
  FeatureLevel = 11,       // Only releases before 0.4.0 append it. It changes no record.
  SettingsVersion = 19,    // That of the stored settings (R13). Needs cluster version 5.
  Fence = 20,              // Empty (R11).
  TermLeader = 22,         // TermLeader.
  HashMismatch = 24,       // HashMismatch, which replaces the previous one (D4).
  UnreplayedRequest = 25,  // UnreplayedRequest. The later entry with its id releases it (D7).
  AssignDeadlines = 26,    // Empty (X8).
  Split = 27,              // SplitDetail (SP3).
  Cut = 28,                // CutDetail (CB3).
  SetRole = 29,            // RoleDetail (CB12).
};

// X4: an earlier entry has begun the record's removal.
inline constexpr std::string_view continued_removal_detail = "\x01";

struct Entry {
  EntryKind kind = EntryKind::CausalWrite;
  RequestId id;
  std::uint64_t watermark = 0;
  ErrorCode outcome = ErrorCode::Ok;
  std::string_view result;
  std::string_view detail;
  std::string_view effects;  // Encoded Effects. It is the suffix of the encoded entry.

  [[nodiscard]] bool has_request() const { return kind <= EntryKind::Cancel; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind);
    // Only Raft adds the checksum and verifies it.
    if constexpr (std::is_same_v<decltype(visit), Decoder&>) {
      if (to_integer(self.kind) > entry_kind_mask) {
        self.kind = static_cast<EntryKind>(to_integer(self.kind) & entry_kind_mask);
        visit.skip_bytes(entry_checksum_bytes);
      }
    }
    if (self.has_request()) {
      visit(self.id, self.watermark, self.outcome, self.result);
    }
    visit(self.detail, self.effects);
  }
};

struct StrongWriteDetail {
  Epoch epoch = Epoch::None;  // The request's, in a replay entry (E3).
  std::vector<ShardId> participants;
  std::string_view shared_outcome;  // I5.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.epoch, self.participants);
    visit.visit_added_if(!self.shared_outcome.empty(), self.shared_outcome);
  }
};

struct ClientExpiryDetail {
  LogIndex idle_index = 0;  // Clients with no later entry expire.
  std::vector<ClientId> closed_clients;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.idle_index);
    visit.visit_added(self.closed_clients);
  }
};

struct SplitDetail {
  HashRange child_range;
  Epoch epoch = Epoch::None;  // The child's first leader takes a higher one (E3).
  // All splits of the cluster, as in ShardTable, and this one last. So its position is the child's
  // id.
  std::vector<KeyHash> split_hashes;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.child_range, self.epoch, self.split_hashes);
  }
};

// The entry closes the cuts from first_epoch to last_epoch: each has the shard's log before it.
struct CutDetail {
  Epoch first_epoch = Epoch::None;
  Epoch last_epoch = Epoch::None;
  HashRange hashes;          // Those that the shard owns at the entry.
  std::int64_t time_ms = 0;  // An upper bound of the cluster time, or an estimate if imprecise.
  bool is_time_precise = false;
  LogIndex oldest_open_index = 0;  // Of any lock or kept result, or else of the entry.
  bool is_fenced = false;          // CB14: no later entry has a new request's write.
  FenceLabel fence;
  TimeCorrection correction;  // X11: of the times of this leader's earlier cuts, or empty.

  static void visit_fields(auto& self, auto& visit) {
    constexpr std::uint8_t precision_flag = 1;
    constexpr std::uint8_t correction_flag = 2;
    auto flags = static_cast<std::uint8_t>((self.is_time_precise ? precision_flag : 0) |
                                           (self.correction.end_ms != 0 ? correction_flag : 0));
    visit(self.first_epoch, self.last_epoch, self.hashes, self.time_ms, flags);
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(self)>>) {
      self.is_time_precise = (flags & precision_flag) != 0;
      self.correction = {};
    }
    if ((flags & correction_flag) != 0) {
      visit(self.correction);
    }
    visit(self.oldest_open_index);
    visit_with_fence_label(visit, self.is_fenced, self.fence);
  }
};

struct DecisionDetail {
  TransactionId transaction;
  bool discards_vote = false;  // T4: the abort of a prepare whose result is kept.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.transaction);
    visit.visit_added_if(self.discards_vote, self.discards_vote);
  }
};

struct PrepareDetail {
  TransactionId transaction;
  std::string_view operations;  // The footprint to lock.
  std::string_view prepared_effects;
  // These two are as in Lock.
  std::vector<TransactionId> other_parts;
  bool collects_outcomes = false;
  Epoch epoch = Epoch::None;        // The request's, in a replay entry with other_parts (T6).
  std::string_view shared_outcome;  // I5.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.transaction, self.operations, self.prepared_effects);
    visit.visit_added_if(!self.other_parts.empty() || self.collects_outcomes, self.other_parts,
                         self.collects_outcomes, self.epoch, self.shared_outcome);
  }
};

}  // namespace tandemkv

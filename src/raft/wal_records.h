#pragma once

#include <forward_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "raft/legacy_entries.h"
#include "raft/messages.h"
#include "raft/view.h"
#include "wire/frame.h"

namespace tandemkv {

enum class WalRecordType : std::uint8_t {
  HardState = 1,
  LegacyEntries = 2,  // The WalEntries of releases up to 0.4.0, whose first may lack checksums.
  Witness = 3,
  Checkpoint = 4,
  Entries = 5,
};

// What a replica has promised.
struct HardState {
  static constexpr WalRecordType type = WalRecordType::HardState;
  ShardId shard{};
  Term term = Term::None;
  NodeId voted_node = NodeId::None;
  BootId voted_boot_id = BootId::None;
  Epoch epoch = Epoch::None;
  bool is_excluded = true;                 // V3: the disk may lack acknowledged entries.
  BootId verified_boot_id = BootId::None;  // V1: verified while this is the current boot id.
  bool is_damaged = false;  // V3: the exclusion is due to a corrupt or old disk, not an empty one.
  Position removal_view;    // V5: the latest committed view for which the replica was retired.
  std::vector<StoredIndex> stored_indexes;
  std::uint32_t store_generation = 0;  // V11: the store has durably reached this generation.
  // V4: only the runtime marker has caused the exclusion, so an operator can vouch for the replica.
  bool is_exclusion_revocable = false;
  View announced_view;  // V10: the latest that a leader has announced before the log had it.
  // V10: marker_lifetime under the program that last verified the replica. A release whose marker
  // never expires has stored 0 or an odd number here.
  std::uint64_t marker_lifetime_s = 0;
  // D3: one more than the generation whose cells are diverged, or 0. The store may lack that.
  std::uint64_t diverged_generation_number = 0;
  // L4: the end of the log before a bad entry was discarded, until the replica is verified again.
  Position lost_position;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.voted_node, self.voted_boot_id, self.epoch, self.is_excluded,
          self.verified_boot_id, self.is_damaged, self.removal_view);
    visit.visit_added(self.stored_indexes);
    visit.visit_added(self.store_generation);
    visit.visit_added(self.is_exclusion_revocable);
    visit.visit_added(self.announced_view);
    visit.visit_added(self.marker_lifetime_s);
    visit.visit_added_if(self.diverged_generation_number != 0 || self.lost_position.is_set(),
                         self.diverged_generation_number);
    visit.visit_added_if(self.lost_position.is_set(), self.lost_position);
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

// Returns nothing for a frame of another type. The result points into payload or buffers.
inline std::optional<WalEntries> decode_wal_entries(std::string_view payload,
                                                    std::forward_list<std::string>& buffers) {
  const auto type = get_frame_type<WalRecordType>(payload);
  if (type != WalRecordType::Entries && type != WalRecordType::LegacyEntries) {
    return std::nullopt;
  }
  auto record = decode_trusted<WalEntries>(payload.substr(1));
  if (type == WalRecordType::LegacyEntries) {
    convert_legacy_run(record.shard, record.run, buffers.emplace_front());
  }
  return record;
}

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

#pragma once

// How a node divides its disk, and when it counts as full. journal/storage/disk-space.md has the
// reasons.

#include <array>
#include <cstdint>

namespace tandemkv {

enum class DiskCondition : std::uint8_t {
  Ample,
  Low,       // The store reclaims space early.
  Full,      // Of the node's own data. What is free is needed for deletions and compactions.
  Occupied,  // Has the same effects, but its cause is other files, a quota or a lack of inodes.
};
inline constexpr std::array disk_condition_names = {"ample", "low", "full", "occupied"};

// What a node tells its peers.
struct DiskState {
  DiskCondition condition = DiskCondition::Ample;
  std::uint64_t max_pending_bytes = UINT32_MAX;  // Per leader.
  bool lacks_outcome_space = false;              // W3: for idempotency keys. Heartbeat encodes it.

  [[nodiscard]] bool is_full() const { return condition >= DiskCondition::Full; }
  // Of entries that a full disk can still take.
  [[nodiscard]] std::uint64_t get_max_catch_up_bytes() const { return 3 * max_pending_bytes; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.condition, self.max_pending_bytes);
  }
};

// W4: decides how much free space a snapshot must leave.
enum class SnapshotPriority : std::uint8_t {
  Optional,  // A move, or the replacement of a suspended replica. The disk must stay ample.
  Normal,    // The disk must not become full.
  Urgent,    // The shard cannot commit without it.
};

// One measurement of a node's file system, and the limits that follow from it.
struct DiskBudget {
  std::uint64_t free_bytes = std::uint64_t{1} << 50;  // With the reserve file.
  std::uint64_t own_bytes = 0;                        // The WAL and the store.
  std::uint64_t other_bytes = 0;
  bool is_exhausted = false;  // Writes depend on the reserve file.

  // The limits are multiples of this share of the space that the node can use.
  [[nodiscard]] std::uint64_t get_unit_bytes() const;
  [[nodiscard]] DiskCondition get_condition() const;
  // What the node can add before it is full.
  [[nodiscard]] std::uint64_t get_spare_bytes() const;
  // What snapshots of priority may add. Negative by the amount that is lacking.
  [[nodiscard]] std::int64_t get_snapshot_bytes(SnapshotPriority priority) const;
  // W4: a backup or scrub that began at initial_budget must release the files that it pins.
  [[nodiscard]] bool needs_pinned_space(const DiskBudget& initial_budget) const;
  // Little is left even for deletions, so the store's writes wait for its compactions.
  [[nodiscard]] bool is_critical() const { return free_bytes < 3 * get_unit_bytes(); }

  // Enough for a compaction, and for the checkpoint of wal_bytes, which precedes any deletion.
  [[nodiscard]] std::uint64_t get_max_reserve_file_bytes(std::uint64_t wal_bytes) const;
  // The part of that which leaves enough space for the node's other writes.
  [[nodiscard]] std::uint64_t get_reserve_file_bytes(std::uint64_t wal_bytes) const;
  // Caps checkpoint_wal_bytes and the pending entries.
  [[nodiscard]] std::uint64_t get_max_wal_bytes() const;
  // Caps retained_wal_bytes and history_bytes. retained_bytes is the present amount.
  [[nodiscard]] std::uint64_t get_max_retained_bytes(std::uint64_t retained_bytes) const;
  // Of the input of one compaction, and so of its temporary space.
  [[nodiscard]] std::uint64_t get_max_compaction_bytes() const;
};

}  // namespace tandemkv

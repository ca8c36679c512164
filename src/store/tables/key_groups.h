#pragma once

// One immutable state of the store: the sorted runs of each key group.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "store/table_format.h"

namespace tandemkv {

// Its files exist while there is a reference to it. Its samples and slice_count change, and need
// StoreCatalog::lock_changes.
struct Table : TableInfo {
  explicit Table(const TableInfo& info) : TableInfo(info) { set_samples(info); }
  void set_samples(const TableInfo& info);

  bool is_metadata = false;
  std::size_t slice_count = 0;                            // In the current state.
  std::array<double, merged_sample + 1> sample_shares{};  // Of each value that is not a hash.
  double scattered_share = 0;                   // Of the records with cells in newer runs.
  std::atomic<std::size_t> snapshot_count = 0;  // Of the slices in snapshots.
};

struct Slice : SliceInfo {
  std::shared_ptr<Table> table;
};

struct Run {
  RunNumber number = 0;
  std::vector<Slice> slices;     // Disjoint, in key order, and at least one.
  std::uint64_t byte_count = 0;  // Of the whole tables of those.

  // Returns the slices that overlap the keys from first_key up to but excluding end_key.
  [[nodiscard]] std::span<const Slice> find_slices(std::string_view first_key,
                                                   std::string_view end_key) const;
};

using RunSpan = std::span<const std::shared_ptr<const Run>>;

struct KeyGroup {
  std::string prefix;
  std::vector<std::shared_ptr<const Run>> runs;  // The oldest first, and at least one.
  DeletedHashes deleted_hashes;

  [[nodiscard]] RunSpan find_runs(RunNumber first_run, RunNumber last_run) const;
  // Returns a region that has all of its entries.
  [[nodiscard]] Region get_region() const;
};

using GroupList = std::vector<std::shared_ptr<const KeyGroup>>;  // In key order.

// Returns the group of key, or else the first one after it.
GroupList::const_iterator seek_group(const GroupList& groups, std::string_view key);
// Returns null if the group of key has no entries.
const KeyGroup* find_group(const GroupList& groups, std::string_view key);

std::uint64_t count_run_bytes(RunSpan runs);
std::uint64_t count_store_bytes(const GroupList& groups);

// These two replace the group and the runs that they change, and update Table::slice_count. The
// first appends the tables that have lost their last slice to retired_tables.
void remove_region(GroupList& groups, const Region& region,
                   std::vector<std::shared_ptr<Table>>& retired_tables);
// Precondition: the slices are in key order, and in one gap of their run.
void add_slices(GroupList& groups, std::span<const Slice> slices_of_one_run);
// Has no effect if the group has no entries.
void set_deleted_hashes(GroupList& groups, const DeletedHashes& hashes);

}  // namespace tandemkv

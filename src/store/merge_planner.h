#pragma once

// Chooses the tables that the record store merges next. journal/table-store.md has the reasons.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "common/disk_budget.h"
#include "store/table_format.h"

namespace tandemkv {

// A load reads at most this many tables, unless merges fail.
inline constexpr std::size_t max_table_count = 16;

// The bytes of each value file to which tables refer.
using ValueUsageMap = absl::flat_hash_map<FileNumber, std::uint64_t>;

struct MergePlan {
  std::shared_ptr<const Partition> partition;
  // The tables from this index on are merged. With 0, deletions are dropped too.
  std::size_t first_table = 0;
  absl::flat_hash_set<FileNumber> sparse_files;  // Their values are copied to a new value file.
  std::uint64_t split_bytes = UINT64_MAX;        // The size at which a new partition starts.
  std::uint64_t input_bytes = 0;
  bool is_urgent = false;  // It precedes any batch.
};

// Returns nothing if no merge is due, or none of those fits on the disk.
std::optional<MergePlan> plan_merge(const PartitionList& partitions, const ValueUsageMap& usage,
                                    const DiskBudget& disk);

}  // namespace tandemkv

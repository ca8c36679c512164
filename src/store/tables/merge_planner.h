#pragma once

// Chooses what the record store merges next. journal/storage/sorted-runs.md has the reasons.

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/disk_budget.h"
#include "store/tables/key_groups.h"
#include "store/tables/store_sizes.h"

namespace tandemkv {

// This many runs of one size are merged. With twice as many, the pressure is 1.
inline constexpr std::size_t min_tier_run_count = 8;

// The merge of a tier frees a table of each run at once, which is up to this part of the store.
inline constexpr std::uint64_t store_bytes_per_spare_byte = 32;

enum class MergeKind : std::uint8_t {
  Tier,     // Merges runs of similar size, to bound their number.
  Sweep,    // Merges all runs of a group, to remove garbage.
  Cleanup,  // A sweep of particular key ranges, which leaves the position of that round alone.
  Rewrite,  // A sweep of all keys, however little garbage they have.
};

// A merge moves the entries of a region to its first run. It proceeds in steps of one table.
struct MergePlan {
  MergeKind kind = MergeKind::Tier;
  std::shared_ptr<const KeyGroup> group;
  Region region;
  // 0 if the merge has just become due. From 1 on, batches must not outrun the merges.
  double pressure = 0;
  std::uint64_t live_bytes = 0;  // An estimate for the region.
};

// Returns the size at which a new table ends.
std::uint64_t get_table_bytes(const GroupList& groups, const StoreSizes& sizes,
                              const DiskBudget& disk);

// Consecutive runs of one group.
struct Tier {
  RunNumber first_run = 0;
  RunNumber last_run = 0;
  double pressure = 0;
};

struct GroupProgress {
  std::vector<Tier> unfinished_tiers;  // The oldest first.
  std::string sweep_key;               // Where the last step of a sweep has ended.
  std::string cleanup_key;
  RunNumber first_mergeable_run = 0;
  RunNumber first_run_after_damage = 0;  // Also while merges try the earlier runs again.
};

// Its state is not stored: after a restart, it plans unfinished merges anew.
class MergePlanner {
 public:
  explicit MergePlanner(const StoreSizes& sizes) : sizes_(sizes) {}

  // Returns nothing if no merge is due, or none of those fits on the disk. spare_bytes is the size
  // of the spare files.
  [[nodiscard]] std::optional<MergePlan> plan_merge(const GroupList& groups, const DiskBudget& disk,
                                                    std::uint64_t spare_bytes) const;
  // Call once a step has merged plan.region up to end_key.
  void record_step(const MergePlan& plan, const std::string& end_key);
  // Excludes the runs up to the last of plan, one of which is unreadable, from all merges.
  void record_damage(const MergePlan& plan);
  // Ends those exclusions, since the errors may have been transient.
  void retry_damaged_runs();
  // From now on, it also plans to merge all runs of each of groups, from its first key to its last.
  void start_rewrite(const GroupList& groups);
  // Call between steps. Returns false once no group is left.
  bool advance_rewrite(const GroupList& groups);
  void forget_group(const std::string& prefix) { progress_.erase(prefix); }

 private:
  const StoreSizes sizes_;
  std::map<std::string, GroupProgress> progress_;
  std::vector<std::string> unrewritten_groups_;  // Without the one that is being rewritten.
  std::optional<Region> rewrite_;  // What remains of that. Its last_run was the last at the start.
};

}  // namespace tandemkv

#include "store/merge_planner.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "common/config.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr double min_garbage_bytes = mebibyte;
// Whoever deletes records expects the space sooner than that of overwritten values.
constexpr double max_deleted_share = 0.2;

// Estimated bytes.
struct SpaceEstimate {
  double total = 0;
  double garbage = 0;
  double deleted = 0;      // The part of garbage that deletions have caused.
  double reclaimable = 0;  // The part of garbage that a full merge removes.
  double input = 0;        // What a full merge reads,
  double output = 0;       // and writes.

  [[nodiscard]] double get_live() const { return total - garbage; }
};

double get_max_garbage_share(const DiskBudget& disk) {
  const DiskCondition condition = disk.get_condition();
  if (condition == DiskCondition::Ample) {
    // On a disk that is more than half full, garbage would take a large part of the free space.
    return disk.free_bytes < disk.own_bytes ? 0.15 : 0.3;
  }
  return condition == DiskCondition::Low ? 0.05 : 0.02;
}

// A full disk takes no additions, and a partition that has not been split yet may be its only way
// to free space.
std::uint64_t get_max_output_bytes(const DiskBudget& disk) {
  return std::max(disk.get_max_compaction_bytes(),
                  disk.get_spare_bytes() == 0 ? disk.free_bytes / 2 : 0);
}

double get_ratio(std::uint64_t part, std::uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(std::max<std::uint64_t>(whole, 1));
}

class MergePlanner {
 public:
  MergePlanner(const PartitionList& partitions, const ValueUsageMap& usage, const DiskBudget& disk)
      : partitions_(partitions),
        usage_(usage),
        max_garbage_share_(get_max_garbage_share(disk)),
        max_output_bytes_(get_max_output_bytes(disk)) {
    for (const auto& partition : partitions) {
      const SpaceEstimate& space = estimates_.emplace_back(estimate_space(*partition));
      total_bytes_ += space.total;
      garbage_bytes_ += partition->unmergeable_count == 0 ? space.garbage : 0;
    }
    // A merge has to fit in what a full disk leaves free, and in the reserve file.
    max_partition_bytes_ =
        std::min(std::clamp(total_bytes_ / 48, 16.0 * mebibyte, 128.0 * mebibyte),
                 static_cast<double>(disk.get_unit_bytes()) / 1.5);
  }

  [[nodiscard]] std::optional<MergePlan> plan_merge() const {
    std::optional<MergePlan> plan = plan_table_reduction();
    return plan ? plan : plan_full_merge();
  }

 private:
  [[nodiscard]] double get_garbage_share(const ValueFileUsage& values) const {
    return 1 - get_ratio(usage_.at(values.file), values.file_bytes);
  }
  [[nodiscard]] bool is_sparse(const TableInfo& table, const ValueFileUsage& values) const {
    return get_garbage_share(values) >= max_garbage_share_ ||
           get_ratio(table.deleted_sample_count, table.sample_count) >= max_deleted_share;
  }

  [[nodiscard]] SpaceEstimate estimate_space(const Partition& partition) const {
    SpaceEstimate space;
    for (const TableInfo& table : partition.tables) {
      auto used_bytes = static_cast<double>(table.file_bytes);
      double copied_bytes = used_bytes;
      for (const ValueFileUsage& values : table.value_files) {
        const auto value_bytes = static_cast<double>(values.used_bytes);
        // The tables that refer to a value file share its garbage.
        const double unused_bytes = value_bytes / (1 - get_garbage_share(values)) - value_bytes;
        used_bytes += value_bytes;
        space.total += unused_bytes;
        space.garbage += unused_bytes;
        copied_bytes += is_sparse(table, values) ? value_bytes : 0;
        space.reclaimable += is_sparse(table, values) ? unused_bytes : 0;
      }
      const double live_share = get_ratio(table.live_samples.size(), table.sample_count);
      space.total += used_bytes;
      space.garbage += used_bytes * (1 - live_share);
      space.reclaimable += used_bytes * (1 - live_share);
      space.deleted += used_bytes * get_ratio(table.deleted_sample_count, table.sample_count);
      space.input += copied_bytes;
      space.output += copied_bytes * live_share;
    }
    return space;
  }

  // Merges the newest tables of the partition that has most.
  [[nodiscard]] std::optional<MergePlan> plan_table_reduction() const {
    std::optional<MergePlan> plan;
    std::size_t highest_count = 0;
    for (std::size_t index = 0; index < partitions_.size(); ++index) {
      const Partition& partition = *partitions_[index];
      const std::size_t count = partition.tables.size() - partition.unmergeable_count;
      // All partitions gain tables at one rate, and should not be merged in one checkpoint.
      if (count < 8 + hash_bytes(partition.first_key) % 4 || count <= highest_count) {
        continue;
      }
      std::size_t first_table = partition.tables.size();
      std::uint64_t input_bytes = 0;
      while (first_table > partition.unmergeable_count &&
             (first_table + 3 > partition.tables.size() ||
              partition.tables[first_table - 1].file_bytes <= input_bytes) &&
             input_bytes + partition.tables[first_table - 1].file_bytes <= max_output_bytes_) {
        input_bytes += partition.tables[--first_table].file_bytes;
      }
      if (first_table + 2 <= partition.tables.size()) {
        highest_count = count;
        plan = first_table == 0 && fits_on_disk(estimates_[index])
                   ? make_full_merge(index)
                   : MergePlan{partitions_[index], first_table, {}, UINT64_MAX, input_bytes};
        plan->is_urgent = count >= max_table_count;
      }
    }
    return plan;
  }

  // Of the partitions that need one, chooses that which frees most per byte.
  [[nodiscard]] std::optional<MergePlan> plan_full_merge() const {
    const bool has_excess_garbage =
        garbage_bytes_ > std::max(total_bytes_ * max_garbage_share_, min_garbage_bytes);
    std::optional<std::size_t> best_index;
    double best_yield = -1;
    for (std::size_t index = 0; index < partitions_.size(); ++index) {
      const SpaceEstimate& space = estimates_[index];
      const Partition& partition = *partitions_[index];
      const bool is_due =
          (has_excess_garbage && space.reclaimable > space.input * max_garbage_share_ / 2) ||
          space.reclaimable > std::max(space.total / 5 * 3, min_garbage_bytes) ||
          space.deleted > std::max(space.total * max_deleted_share, min_garbage_bytes / 16) ||
          (space.get_live() > max_partition_bytes_ && partition.tables.size() > 1);
      if (const double yield = space.reclaimable / space.input;
          is_due && yield > best_yield && partition.unmergeable_count == 0 && fits_on_disk(space)) {
        best_index = index;
        best_yield = yield;
      }
    }
    return best_index ? std::optional(make_full_merge(*best_index)) : std::nullopt;
  }

  [[nodiscard]] bool fits_on_disk(const SpaceEstimate& space) const {
    return space.output <= static_cast<double>(max_output_bytes_);
  }

  [[nodiscard]] MergePlan make_full_merge(std::size_t index) const {
    const SpaceEstimate& space = estimates_[index];
    MergePlan plan{.partition = partitions_[index],
                   .input_bytes = static_cast<std::uint64_t>(space.input)};
    for (const TableInfo& table : plan.partition->tables) {
      for (const ValueFileUsage& values : table.value_files) {
        if (is_sparse(table, values)) {
          plan.sparse_files.insert(values.file);
        }
      }
    }
    // Splitting a little early saves a merge that does nothing else.
    if (space.get_live() > 0.75 * max_partition_bytes_) {
      plan.split_bytes = static_cast<std::uint64_t>(max_partition_bytes_ / 2);
    }
    return plan;
  }

  const PartitionList& partitions_;
  const ValueUsageMap& usage_;
  const double max_garbage_share_;
  const std::uint64_t max_output_bytes_;
  std::vector<SpaceEstimate> estimates_;
  double total_bytes_ = 0;
  double garbage_bytes_ = 0;
  double max_partition_bytes_ = 0;
};

}  // namespace

std::optional<MergePlan> plan_merge(const PartitionList& partitions, const ValueUsageMap& usage,
                                    const DiskBudget& disk) {
  return MergePlanner(partitions, usage, disk).plan_merge();
}

}  // namespace tandemkv

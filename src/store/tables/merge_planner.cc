#include "store/tables/merge_planner.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>
#include <utility>

#include "common/yield_point.h"

namespace tandemkv {
namespace {

// Whoever deletes records expects the space sooner than that of overwritten values.
constexpr double max_deleted_share = 0.2;
// Nor may garbage collect in one key range, such as the expiry index, whose scans it would slow.
constexpr double max_local_garbage_share = 0.75;
constexpr double cleanup_pressure = 0.5;
constexpr double conversion_pressure = 0.1;
// Without any pressure, a group is swept once loads of this share of it need a second read.
constexpr double max_scattered_share = 0.1;
// Sweeps for garbage start at this part of its highest share.
constexpr double pressure_start_share = 0.9;
// A sweep skips the keys that have less than this part of their group's share of garbage.
constexpr double min_relative_garbage = 0.75;
// Beyond this many runs, a group merges even those of dissimilar sizes.
constexpr std::size_t max_relaxed_run_count = 32;
// Keeps a started merge of a tier ahead of others with about the same pressure.
constexpr double unfinished_tier_preference = 0.25;
// Its runs no longer count as a tier, so by itself it does not hold up batches until it ends.
constexpr double max_unfinished_tier_pressure = 0.9;

// Estimated bytes.
struct SpaceEstimate {
  double total = 0;
  double garbage = 0;
  double deleted = 0;     // The part of garbage that deletions have caused.
  double merged = 0;      // The part of garbage that is outside all slices.
  double in_values = 0;   // The part of total that is in value files.
  double unfiltered = 0;  // The part of total that may have entries of deleted hashes.
  double pinned = 0;      // The part of total that snapshots keep.
  double scattered = 0;   // The part of total whose records have cells in newer runs.

  [[nodiscard]] double get_live() const { return total - garbage; }
  void add_part(const SpaceEstimate& other, std::size_t divisor = 1) {
    const double share = 1 / static_cast<double>(divisor);
    total += share * other.total;
    garbage += share * other.garbage;
    deleted += share * other.deleted;
    merged += share * other.merged;
    in_values += share * other.in_values;
    unfiltered += share * other.unfiltered;
    pinned += share * other.pinned;
    scattered += share * other.scattered;
  }
  // Merging a table of a snapshot frees nothing, and copies its live entries.
  void exclude_pinned() {
    total -= pinned;
    garbage = std::max(garbage - pinned, 0.0);
    deleted = std::min(deleted, garbage);
  }
};

// The slices of a table get equal parts of it.
SpaceEstimate estimate_space(const KeyGroup& group, std::span<const Slice> slices) {
  SpaceEstimate space;
  yield_if_due(slices.size());
  for (const Slice& slice : slices) {
    const Table& table = *slice.table;
    const auto total = static_cast<double>(table.count_bytes());
    const auto count_bytes = [&](Sample sample) { return total * table.sample_shares[sample]; };
    const double deleted = count_bytes(deleted_sample);
    const double merged = count_bytes(merged_sample);
    space.add_part({total, count_bytes(overwritten_sample) + deleted + merged, deleted, merged,
                    total - static_cast<double>(table.file_bytes),
                    table.file < group.deleted_hashes.end_file ? total : 0,
                    table.snapshot_count > 0 ? total : 0, total * table.scattered_share},
                   table.slice_count);
  }
  return space;
}

double get_max_garbage_share(const DiskBudget& disk) {
  const DiskCondition condition = disk.get_condition();
  if (condition == DiskCondition::Ample) {
    // On a disk that is more than half full, garbage would take a large part of the free space.
    return disk.free_bytes < disk.own_bytes ? 0.15 : 0.31;
  }
  return condition == DiskCondition::Low ? 0.05 : 0.02;
}

// A full disk takes no additions, and tables from the time when it had space may be large.
double get_max_temporary_bytes(const DiskBudget& disk) {
  return static_cast<double>(std::max(disk.get_max_compaction_bytes(),
                                      disk.get_spare_bytes() == 0 ? disk.free_bytes / 2 : 0));
}

// Counts the first slice_count slices of each run.
double estimate_live_bytes(const KeyGroup& group, const Region& region, std::size_t slice_count) {
  double byte_count = 0;
  for (const auto& run : group.find_runs(region.first_run, region.last_run)) {
    const std::span<const Slice> slices = run->find_slices(region.first_key, region.end_key);
    byte_count +=
        estimate_space(group, slices.first(std::min(slices.size(), slice_count))).get_live();
  }
  return byte_count;
}

// A key range between two table boundaries of a group's largest run.
struct Interval {
  std::string_view first_key;
  SpaceEstimate space;
};

std::size_t find_interval(std::span<const Interval> intervals, std::string_view key) {
  return std::ranges::upper_bound(intervals.subspan(1), key, {}, &Interval::first_key) -
         intervals.begin() - 1;
}

// A slice of another run is assumed to have equal parts in the intervals that it overlaps.
std::vector<Interval> list_intervals(const KeyGroup& group) {
  std::vector<Interval> intervals;
  for (const Slice& slice : (*std::ranges::max_element(group.runs, {}, &Run::byte_count))->slices) {
    intervals.push_back({intervals.empty() ? group.prefix : slice.first_key});
  }
  for (const auto& run : group.runs) {
    for (const Slice& slice : run->slices) {
      yield_if_due();
      const auto later = std::span(intervals).subspan(find_interval(intervals, slice.first_key));
      const std::span overlapped(
          later.begin(), std::ranges::lower_bound(later, std::string_view(slice.end_key), {},
                                                  &Interval::first_key));
      const SpaceEstimate space = estimate_space(group, {&slice, 1});
      for (Interval& interval : overlapped) {
        interval.space.add_part(space, overlapped.size());
      }
    }
  }
  return intervals;
}

class GroupPlanner {
 public:
  GroupPlanner(const StoreSizes& sizes, const std::shared_ptr<const KeyGroup>& group,
               GroupProgress progress, double max_temporary_bytes)
      : sizes_(&sizes),
        group_(group),
        max_temporary_bytes_(max_temporary_bytes),
        progress_(std::move(progress)) {
    for (const auto& run : group->runs) {
      const SpaceEstimate space = estimate_space(*group, run->slices);
      run_bytes_.push_back(space.total - space.merged);
      space_.add_part(space);
    }
    space_.exclude_pinned();
  }

  [[nodiscard]] const SpaceEstimate& get_space() const { return space_; }
  [[nodiscard]] bool can_sweep() const {
    return group_->runs.front()->number >= progress_.first_mergeable_run;
  }

  // Passes each due merge of a tier from first_run on to offer_plan, with its preference.
  void plan_tiers(const auto& offer_plan, RunNumber first_run) const {
    const double count_pressure =
        2 * static_cast<double>(group_->runs.size()) / max_relaxed_run_count - 2;
    RunNumber first_free_run = std::max(progress_.first_mergeable_run, first_run);
    for (const Tier& tier : progress_.unfinished_tiers) {
      if (auto plan =
              tier.first_run >= first_run ? plan_tier(tier, count_pressure) : std::nullopt) {
        offer_plan(std::move(plan), unfinished_tier_preference);
        first_free_run = tier.last_run + 1;
      }
    }
    if (const Tier tier = find_widest_tier(first_free_run);
        std::max(tier.pressure, count_pressure) >= 0) {
      offer_plan(plan_tier(tier, count_pressure), 0);
    }
  }

  // Starts a merge of all runs which, unlike a sweep, continues to its end.
  [[nodiscard]] std::optional<MergePlan> plan_full_merge(double pressure) const {
    const Tier all_runs{group_->runs.front()->number, group_->runs.back()->number, pressure};
    const bool has_started = std::ranges::any_of(progress_.unfinished_tiers, [&](const Tier& tier) {
      return tier.first_run <= all_runs.first_run && plan_tier(tier, 0);
    });
    return can_sweep() && !has_started ? plan_tier(all_runs, 0) : std::nullopt;
  }

  [[nodiscard]] std::optional<MergePlan> plan_rewrite(const std::string& first_key) const {
    Region region = group_->get_region();
    region.first_key = first_key;
    return can_sweep() && first_key < region.end_key
               ? make_plan(MergeKind::Rewrite, std::move(region), cleanup_pressure)
               : std::nullopt;
  }

  // Continues with the next intervals whose SpaceEstimate is_due. Going round in key order lets
  // them collect twice the mean share of garbage, and frees the newer runs' tables one by one.
  [[nodiscard]] std::optional<MergePlan> plan_sweep(MergeKind kind, double pressure,
                                                    const auto& is_due) const {
    Region region = group_->get_region();
    const std::string& last_key =
        kind == MergeKind::Sweep ? progress_.sweep_key : progress_.cleanup_key;
    const std::string& sweep_key = last_key < region.end_key ? last_key : group_->prefix;
    const std::vector<Interval> intervals = list_intervals(*group_);
    const auto current =
        intervals.begin() + static_cast<std::ptrdiff_t>(find_interval(intervals, sweep_key));
    auto first = std::ranges::find_if(current, intervals.end(), is_due, &Interval::space);
    if (first == intervals.end()) {
      first = std::ranges::find_if(intervals, is_due, &Interval::space);
    }
    if (first == intervals.end() || !can_sweep()) {
      return std::nullopt;
    }
    region.first_key = first == current ? std::max<std::string_view>(sweep_key, first->first_key)
                                        : first->first_key;
    if (const auto end = std::ranges::find_if_not(first, intervals.end(), is_due, &Interval::space);
        end != intervals.end()) {
      region.end_key = end->first_key;
    }
    return make_plan(kind, std::move(region), pressure);
  }

 private:
  [[nodiscard]] std::optional<MergePlan> make_plan(MergeKind kind, Region region,
                                                   double pressure) const {
    // A merge may copy one table of each run before it frees any.
    if (estimate_live_bytes(*group_, region, 1) > max_temporary_bytes_) {
      return std::nullopt;
    }
    return MergePlan{kind, group_, std::move(region), pressure};
  }

  // Finds the consecutive runs whose total size is the highest multiple of the largest one's.
  [[nodiscard]] Tier find_widest_tier(RunNumber first_run) const {
    const RunSpan runs = group_->find_runs(first_run, UINT64_MAX);
    Tier widest{.pressure = -1};
    if (group_->runs.size() < min_tier_run_count) {
      return widest;
    }
    const auto run_bytes = std::span(run_bytes_).last(runs.size());
    for (std::size_t first = 0; first < runs.size(); ++first) {
      double total_bytes = 0;
      double max_bytes = 0;
      double temporary_bytes = 0;
      for (std::size_t last = first; last < runs.size(); ++last) {
        // Runs below the size of a block are all alike to a reader.
        const double bytes =
            std::max(run_bytes[last], static_cast<double>(sizes_->max_block_bytes));
        total_bytes += bytes;
        max_bytes = std::max(max_bytes, bytes);
        temporary_bytes += static_cast<double>(runs[last]->slices.front().table->count_bytes());
        if (const double pressure = total_bytes / max_bytes / min_tier_run_count - 1;
            last > first && pressure > widest.pressure && temporary_bytes <= max_temporary_bytes_) {
          widest = {runs[first]->number, runs[last]->number, pressure};
        }
      }
    }
    return widest;
  }

  // Returns nothing once only the first run is left.
  [[nodiscard]] std::optional<MergePlan> plan_tier(const Tier& tier, double min_pressure) const {
    const RunSpan newer_runs = group_->find_runs(tier.first_run + 1, tier.last_run);
    if (newer_runs.empty()) {
      return std::nullopt;
    }
    Region region{group_->prefix, tier.first_run, tier.last_run,
                  newer_runs.front()->slices.front().first_key};
    const auto cover_slices = [&](std::span<const Slice> slices) {
      if (!slices.empty()) {
        region.first_key = std::min(region.first_key, slices.front().first_key);
        region.end_key = std::max(region.end_key, slices.back().end_key);
      }
    };
    for (const auto& run : newer_runs) {
      cover_slices(run->slices);
    }
    for (const auto& run : group_->find_runs(tier.first_run, tier.first_run)) {
      cover_slices(run->find_slices(region.first_key, region.end_key));
    }
    return make_plan(MergeKind::Tier, std::move(region), std::max(tier.pressure, min_pressure));
  }

  const StoreSizes* sizes_;
  std::shared_ptr<const KeyGroup> group_;
  double max_temporary_bytes_;
  GroupProgress progress_;
  SpaceEstimate space_;
  std::vector<double> run_bytes_;  // Within the slices.
};

// Less than min_scattered_bytes of a group are likely to stay in the page cache.
std::optional<MergePlan> plan_sweep_for_loads(std::span<const GroupPlanner> planners,
                                              double min_scattered_bytes) {
  const auto get_share = [&](const GroupPlanner& planner) {
    const SpaceEstimate& space = planner.get_space();
    return planner.can_sweep() && space.pinned == 0 && space.scattered > min_scattered_bytes
               ? space.scattered / space.total
               : 0;
  };
  const auto planner = std::ranges::max_element(planners, {}, get_share);
  if (planner == planners.end() || get_share(*planner) <= max_scattered_share) {
    return std::nullopt;
  }
  return planner->plan_sweep(MergeKind::Sweep, 0, [](const SpaceEstimate& space) {
    return space.scattered > space.total * max_scattered_share / 2;
  });
}

}  // namespace

// The parts of tables that merges have passed stay small beside the store, and the temporary bytes
// of a merge fit in what a full disk leaves free. Equal sizes let tables overwrite spare files.
std::uint64_t get_table_bytes(const GroupList& groups, const StoreSizes& sizes,
                              const DiskBudget& disk) {
  return std::bit_floor(
      std::min(std::clamp<std::uint64_t>(count_store_bytes(groups) / 256, sizes.min_table_bytes,
                                         sizes.max_table_bytes),
               disk.get_unit_bytes() / 16));
}

std::optional<MergePlan> MergePlanner::plan_merge(const GroupList& groups, const DiskBudget& disk,
                                                  std::uint64_t spare_bytes) const {
  std::optional<MergePlan> best_plan;
  double best_priority = 0;
  double max_pressure = 0;
  const auto offer_plan = [&](std::optional<MergePlan> plan, double preference) {
    const bool is_offered = plan.has_value();
    max_pressure = std::max(max_pressure, plan ? plan->pressure : 0);
    if (plan && (!best_plan || plan->pressure + preference > best_priority)) {
      best_priority = plan->pressure + preference;
      best_plan = std::move(plan);
    }
    return is_offered;
  };
  const auto min_garbage_bytes = static_cast<double>(sizes_.min_garbage_bytes);
  const auto has_deletions = [&](const SpaceEstimate& space) {
    return space.deleted > std::max(space.total * max_deleted_share, min_garbage_bytes / 16);
  };
  const auto min_local_garbage_bytes = static_cast<double>(sizes_.max_table_bytes);
  const auto needs_cleanup = [&](const SpaceEstimate& space) {
    return has_deletions(space) ||
           space.garbage - space.merged >
               std::max(space.total * max_local_garbage_share, min_garbage_bytes);
  };
  std::vector<GroupPlanner> planners;
  planners.reserve(groups.size());
  double total_bytes = 0;
  double garbage_bytes = 0;
  for (const auto& group : groups) {
    const auto progress = progress_.find(group->prefix);
    const GroupPlanner& planner = planners.emplace_back(
        sizes_, group, progress != progress_.end() ? progress->second : GroupProgress(),
        get_max_temporary_bytes(disk));
    const SpaceEstimate& space = planner.get_space();
    total_bytes += space.total;
    garbage_bytes += planner.can_sweep() ? space.garbage : 0;
    // The merge of a tier could copy a deleted name into a table that also has keys which the
    // rewrite has passed. That file would outlast the rewrite.
    const bool is_rewritten = rewrite_ && rewrite_->group == group->prefix;
    planner.plan_tiers(offer_plan, is_rewritten ? rewrite_->last_run + 1 : 0);
    if (is_rewritten) {
      offer_plan(planner.plan_rewrite(rewrite_->first_key), 0);
    } else if (has_deletions(space)) {
      // It starts before any sweep can lower that share.
      offer_plan(planner.plan_full_merge(cleanup_pressure), INFINITY);
    }
    if (space.deleted > min_garbage_bytes / 16 || space.garbage > min_local_garbage_bytes) {
      offer_plan(planner.plan_sweep(MergeKind::Cleanup, cleanup_pressure, needs_cleanup), 0);
    }
    // The samples do not tell which entries those are, so all older tables are merged.
    if (space.unfiltered > 0 && space.pinned == 0) {
      offer_plan(planner.plan_sweep(MergeKind::Cleanup, cleanup_pressure,
                                    [](const auto& part) { return part.unfiltered > 0; }),
                 0);
    }
    if (space.in_values > 0 && space.pinned == 0 && max_pressure < conversion_pressure) {
      offer_plan(planner.plan_sweep(MergeKind::Cleanup, conversion_pressure,
                                    [](const auto& part) { return part.in_values > 0; }),
                 0);
    }
  }
  // Merged parts of tables and spare files turn into each other, so their sum is steadier. Any more
  // spare files than this are about to be deleted.
  const double kept_bytes =
      std::min(static_cast<double>(spare_bytes), total_bytes / store_bytes_per_spare_byte);
  total_bytes += kept_bytes;
  garbage_bytes += kept_bytes;
  const double max_garbage_bytes = total_bytes * get_max_garbage_share(disk);
  if (garbage_bytes > std::max(max_garbage_bytes * pressure_start_share, min_garbage_bytes)) {
    const double pressure =
        (garbage_bytes - max_garbage_bytes * pressure_start_share) /
        std::max(max_garbage_bytes * (1 - pressure_start_share), min_garbage_bytes);
    std::ranges::stable_sort(planners, std::greater(), [&](const GroupPlanner& planner) {
      return planner.get_space().garbage / (planner.get_space().total + min_garbage_bytes);
    });
    for (const GroupPlanner& planner : planners) {
      const double min_share = std::max(
          min_relative_garbage * planner.get_space().garbage / (planner.get_space().total + 1),
          get_max_garbage_share(disk) / 2);
      const auto has_garbage = [&](const SpaceEstimate& space) {
        return space.garbage > space.total * min_share;
      };
      if (planner.get_space().garbage == 0 ||
          offer_plan(planner.plan_sweep(MergeKind::Sweep, pressure, has_garbage), 0)) {
        break;
      }
    }
  }
  // It frees nothing, and on a full disk the batches with deletions wait for every merge.
  if (!best_plan && disk.get_spare_bytes() > 0) {
    best_plan = plan_sweep_for_loads(planners, min_local_garbage_bytes);
  }
  if (best_plan) {
    best_plan->pressure = max_pressure;
    best_plan->live_bytes = static_cast<std::uint64_t>(
        std::max(estimate_live_bytes(*best_plan->group, best_plan->region, SIZE_MAX), 0.0));
  }
  return best_plan;
}

void MergePlanner::record_step(const MergePlan& plan, const std::string& end_key) {
  const Region& region = plan.region;
  if (plan.kind == MergeKind::Rewrite) {
    rewrite_->first_key = end_key < region.end_key ? end_key : get_group_end(region.group);
    return;
  }
  GroupProgress& progress = progress_[region.group];
  if (plan.kind != MergeKind::Tier) {
    (plan.kind == MergeKind::Sweep ? progress.sweep_key : progress.cleanup_key) =
        end_key < plan.group->get_region().end_key ? end_key : "";
    return;
  }
  std::vector<Tier>& tiers = progress.unfinished_tiers;
  // One that overlaps another merge did not fit on the disk.
  std::erase_if(tiers, [&](const Tier& tier) {
    const bool is_same = tier.first_run == region.first_run && tier.last_run == region.last_run;
    return plan.group->find_runs(tier.first_run + 1, tier.last_run).empty() ||
           (!is_same && tier.first_run <= region.last_run && region.first_run <= tier.last_run);
  });
  if (const auto tier = std::ranges::lower_bound(tiers, region.first_run, {}, &Tier::first_run);
      tier == tiers.end() || tier->first_run != region.first_run) {
    tiers.insert(tier, {region.first_run, region.last_run,
                        std::min(plan.pressure, max_unfinished_tier_pressure)});
  }
}

void MergePlanner::start_rewrite(const GroupList& groups) {
  rewrite_.reset();
  unrewritten_groups_.clear();
  for (const auto& group : groups) {
    unrewritten_groups_.push_back(group->prefix);
  }
}

bool MergePlanner::advance_rewrite(const GroupList& groups) {
  if (rewrite_) {
    const KeyGroup* const group = find_group(groups, rewrite_->group);
    if (group == nullptr || rewrite_->first_key >= group->get_region().end_key) {
      rewrite_.reset();
    }
  }
  for (; !rewrite_ && !unrewritten_groups_.empty(); unrewritten_groups_.pop_back()) {
    if (const KeyGroup* const group = find_group(groups, unrewritten_groups_.back())) {
      rewrite_ = group->get_region();
    }
  }
  return rewrite_.has_value();
}

void MergePlanner::record_damage(const MergePlan& plan) {
  GroupProgress& progress = progress_[plan.region.group];
  // A failed retry excludes no further run, or their number would grow with every retry.
  const RunNumber run = plan.region.first_run < progress.first_run_after_damage
                            ? progress.first_run_after_damage
                            : plan.region.last_run + 1;
  progress = {.first_mergeable_run = run, .first_run_after_damage = run};
}

void MergePlanner::retry_damaged_runs() {
  for (auto& [prefix, progress] : progress_) {
    progress.first_mergeable_run = 0;
  }
}

}  // namespace tandemkv

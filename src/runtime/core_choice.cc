#include "runtime/core_choice.h"

#include <algorithm>

namespace tandemkv {
namespace {

constexpr double max_loop_wait_share = 0.05;
// Without a free core to move to. An unpinned loop competes with all background threads.
constexpr double max_pinned_wait_share = 0.25;
constexpr double min_free_share = 0.5;
// The WAL and the store need up to half as much CPU time as the loops.
constexpr std::size_t cores_per_background_core = 3;
// Of the loop and the WAL's thread together. Sharing a core gained nothing at 0.8, and it saves up
// to a seventh of their time, which must not reverse the choice.
constexpr double max_run_share_to_join = 0.6;
constexpr double max_run_share_to_stay = 0.7;
// The loop waits while its node's other threads run on its core, and for the context switches.
constexpr double loop_wait_per_sibling_run_time = 1.5;
constexpr double min_crowded_run_share = 0.5;
constexpr double min_wal_free_share = 0.1;
// A late checkpoint gets a third of a busy loop's core (SliceBudget), and then needs the others
// too.
constexpr double max_store_share_to_join = 0.15;
constexpr double max_store_share_to_stay = 0.25;
// A saturated loop needs the store's time too.
constexpr double max_loop_share_to_separate = 0.85;
constexpr double max_separate_core_share = 0.98;

std::optional<unsigned> choose_loop_core(const MachineSample& sample) {
  const double wait_share =
      sample.loop_wait_share - loop_wait_per_sibling_run_time * sample.sibling_run_share;
  // A disk with one queue interrupts the last core, which the loop does not see as a wait. So the
  // loop takes the lowest free core, and has the last one only while no other is free.
  const bool should_move =
      wait_share > max_loop_wait_share ||
      (sample.may_leave_last_core && sample.loop_core == sample.cores.back().core);
  if (sample.loop_core && (sample.is_loop_core_new || !should_move)) {
    return sample.loop_core;
  }
  for (const CoreSample& core : sample.cores) {
    if (!core.is_claimed && core.core != sample.loop_core && core.free_share >= min_free_share) {
      return sample.loop_core && sample.defers_move ? sample.loop_core : core.core;
    }
  }
  return wait_share <= max_pinned_wait_share ? sample.loop_core : std::nullopt;
}

// The kernel lets a store thread delay the WAL's thread and the disk's workers until its next tick.
// So those find no idle core, and the WAL's thread preempts the loop instead.
bool can_separate_wal_from_store(const MachineSample& sample, std::size_t spare_core_count) {
  const bool is_separate = sample.separates_wal_from_store;
  const auto is_free = [&](const CoreSample& core) {
    return !core.is_claimed && core.core != sample.loop_core &&
           core.free_share >= min_wal_free_share;
  };
  return spare_core_count > 0 && sample.wal_run_share > 0 &&
         std::ranges::any_of(sample.cores, is_free) &&
         may_share_core(sample.wal_run_share * static_cast<double>(sample.node_count) /
                            static_cast<double>(spare_core_count),
                        is_separate) &&
         sample.store_run_share <=
             (is_separate ? max_store_share_to_stay : max_store_share_to_join) &&
         (is_separate ? sample.loop_run_share + sample.store_run_share <= max_separate_core_share
                      : sample.loop_run_share <= max_loop_share_to_separate);
}

}  // namespace

bool may_share_core(double run_share, bool is_sharing) {
  return run_share <= (is_sharing ? max_run_share_to_stay : max_run_share_to_join);
}

CoreChoice choose_cores(const MachineSample& sample) {
  CoreChoice pinned{.loop_core = choose_loop_core(sample)};
  pinned.is_wal_on_loop_core =
      pinned.loop_core && sample.wal_run_share > 0 &&
      may_share_core(sample.loop_run_share + sample.wal_run_share, sample.is_wal_on_loop_core);
  CoreChoice unpinned;
  for (const CoreSample& core : sample.cores) {
    unpinned.background_cores.push_back(core.core);
    if (!core.is_claimed && core.core != pinned.loop_core) {
      pinned.background_cores.push_back(core.core);
    }
  }
  const std::size_t core_count = sample.cores.size();
  const std::size_t background_count = std::min(
      pinned.background_cores.size(), core_count - std::min(core_count, sample.node_count));
  if (cores_per_background_core * background_count >= core_count) {
    return pinned;
  }
  if (!pinned.loop_core || sample.node_count > core_count) {
    return unpinned;
  }
  pinned.is_core_crowded = background_count == 0 &&
                           sample.loop_run_share + sample.wal_run_share >= min_crowded_run_share;
  pinned.separates_wal_from_store =
      !pinned.is_wal_on_loop_core && can_separate_wal_from_store(sample, background_count);
  pinned.background_cores.insert(
      std::ranges::lower_bound(pinned.background_cores, *pinned.loop_core), *pinned.loop_core);
  return pinned;
}

}  // namespace tandemkv

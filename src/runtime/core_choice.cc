#include "runtime/core_choice.h"

namespace tandemkv {
namespace {

constexpr double max_loop_wait_share = 0.05;
// Without a free core to move to. An unpinned loop competes with all background threads.
constexpr double max_pinned_wait_share = 0.25;
constexpr double min_free_share = 0.5;
// The WAL and the store need up to half as much CPU time as the loops.
constexpr std::size_t cores_per_background_core = 3;

std::optional<unsigned> choose_loop_core(const MachineSample& sample) {
  if (sample.loop_core &&
      (sample.is_loop_core_new || sample.loop_wait_share <= max_loop_wait_share)) {
    return sample.loop_core;
  }
  // The lowest, since a disk with one queue interrupts the last core.
  for (const CoreSample& core : sample.cores) {
    if (!core.is_claimed && core.core != sample.loop_core && core.free_share >= min_free_share) {
      return core.core;
    }
  }
  return sample.loop_wait_share <= max_pinned_wait_share ? sample.loop_core : std::nullopt;
}

}  // namespace

CoreChoice choose_cores(const MachineSample& sample) {
  CoreChoice pinned{.loop_core = choose_loop_core(sample)};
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
  return cores_per_background_core * background_count >= core_count ? pinned : unpinned;
}

}  // namespace tandemkv

#include "common/disk_budget.h"

#include <algorithm>

#include "common/config.h"

namespace tandemkv {
namespace {

// One unit each for a compaction and for the WAL with its checkpoint, and two for the reserve file.
constexpr std::uint64_t full_unit_count = 4;
constexpr std::uint64_t reserve_unit_count = 2;
constexpr std::uint64_t low_unit_count = 7;
constexpr std::uint64_t retention_unit_count = 9;

std::uint64_t subtract_saturated(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

std::uint64_t DiskBudget::get_unit_bytes() const {
  return std::clamp<std::uint64_t>((free_bytes + own_bytes) / 32, 4 * mebibyte, 16384 * mebibyte);
}

std::uint64_t DiskBudget::get_spare_bytes() const {
  return is_exhausted ? 0 : subtract_saturated(free_bytes, full_unit_count * get_unit_bytes());
}

std::int64_t DiskBudget::get_snapshot_bytes(SnapshotPriority priority) const {
  constexpr std::array unit_counts{low_unit_count, full_unit_count, reserve_unit_count};
  return static_cast<std::int64_t>(is_exhausted ? 0 : free_bytes) -
         static_cast<std::int64_t>(unit_counts.at(to_integer(priority)) * get_unit_bytes());
}

// It may use half of what was spare, so that even a full cluster can be backed up.
bool DiskBudget::needs_pinned_space(const DiskBudget& initial_budget) const {
  const std::uint64_t spare_bytes = initial_budget.get_spare_bytes();
  return free_bytes < low_unit_count * get_unit_bytes() &&
         free_bytes + (spare_bytes > 0 ? spare_bytes / 2 : get_unit_bytes()) <
             initial_budget.free_bytes;
}

DiskCondition DiskBudget::get_condition() const {
  if (get_spare_bytes() == 0) {
    const bool has_free_units = free_bytes > full_unit_count * get_unit_bytes();
    return has_free_units || 3 * other_bytes > own_bytes + free_bytes ? DiskCondition::Occupied
                                                                      : DiskCondition::Full;
  }
  return free_bytes < low_unit_count * get_unit_bytes() ? DiskCondition::Low : DiskCondition::Ample;
}

std::uint64_t DiskBudget::get_reserve_file_bytes(std::uint64_t wal_bytes) const {
  return get_max_reserve_file_bytes(std::min(wal_bytes, get_spare_bytes() / 2));
}

std::uint64_t DiskBudget::get_max_reserve_file_bytes(std::uint64_t wal_bytes) const {
  return std::clamp<std::uint64_t>(own_bytes / 20, 4 * mebibyte, 4096 * mebibyte) +
         std::min<std::uint64_t>(wal_bytes, 1024 * mebibyte);
}

std::uint64_t DiskBudget::get_max_wal_bytes() const {
  return std::max({std::min(get_unit_bytes(), free_bytes / 4) / 3, get_spare_bytes() / 12,
                   std::uint64_t{256 * kibibyte}});
}

std::uint64_t DiskBudget::get_max_retained_bytes(std::uint64_t retained_bytes) const {
  return subtract_saturated(free_bytes + retained_bytes, retention_unit_count * get_unit_bytes()) /
         2;
}

std::uint64_t DiskBudget::get_max_compaction_bytes() const {
  return std::max(std::min(get_unit_bytes(), free_bytes / 2), get_spare_bytes() / 3);
}

}  // namespace tandemkv

#include "shard/state/shared_generations.h"

#include <algorithm>

#include "store/store_keys.h"

namespace tandemkv {
namespace {

std::vector<HashRange> list_unused_hashes(const std::map<ShardId, HashRange>& parts) {
  std::vector<HashRange> used_ranges;
  for (const auto& [shard, hashes] : parts) {
    used_ranges.push_back(hashes);
  }
  std::ranges::sort(used_ranges);
  std::vector<HashRange> unused_ranges;
  std::uint64_t next_hash = 0;
  for (const HashRange& range : used_ranges) {
    if (next_hash < range.first) {
      unused_ranges.push_back({static_cast<KeyHash>(next_hash), range.first - 1});
    }
    next_hash = std::uint64_t{range.last} + 1;
  }
  if (next_hash <= UINT32_MAX) {
    unused_ranges.push_back({static_cast<KeyHash>(next_hash), UINT32_MAX});
  }
  return unused_ranges;
}

}  // namespace

void SharedGenerations::set_cells(ShardId shard, const SharedCells& cells) {
  for (auto& [prefix, parts] : parts_) {
    parts.erase(shard);
  }
  if (cells.is_set()) {
    parts_[cells.generation_prefix][shard] = cells.hashes;
  }
}

double SharedGenerations::get_share(ShardId shard, const ShardTable& table) const {
  const auto count_hashes = [&](ShardId owner) {
    return table.has_shard(owner) ? static_cast<double>(table.get_range(owner).get_size()) : 0;
  };
  for (const auto& [prefix, parts] : parts_) {
    if (parts.contains(shard)) {
      double total_count = 0;
      for (const auto& [owner, hashes] : parts) {
        total_count += count_hashes(owner);
      }
      return count_hashes(shard) / total_count;
    }
  }
  return 1;
}

std::vector<KeyRange> SharedGenerations::list_stale_ranges(ShardId shard,
                                                           std::uint32_t end_generation) const {
  std::vector<KeyRange> ranges;
  KeyRange own_range{get_generation_prefix(shard, 0), get_generation_prefix(shard, end_generation)};
  for (const auto& [prefix, parts] : parts_) {
    const KeyRange shared_range = get_prefix_range(prefix);
    if (own_range.begin <= prefix && prefix < own_range.end) {
      ranges.push_back({std::exchange(own_range.begin, shared_range.end), prefix});
    }
    for (const HashRange& hashes : list_unused_hashes(parts)) {
      ranges.push_back({shared_range.begin, shared_range.end, hashes});
    }
  }
  if (own_range.begin <= own_range.end) {
    ranges.push_back(std::move(own_range));
  }
  return ranges;
}

}  // namespace tandemkv

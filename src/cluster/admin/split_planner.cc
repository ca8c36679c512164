#include "cluster/admin/split_planner.h"

#include <algorithm>

namespace tandemkv {

KeyHash choose_split_hash(HashRange range, std::vector<KeyHash> samples) {
  std::uint64_t hash = range.first + range.get_size() / 2;
  std::ranges::sort(samples);
  std::size_t max_smaller_count = 0;
  for (std::size_t index = 1; index < samples.size() && samples.size() >= min_split_sample_count;
       ++index) {
    if (const std::size_t count = std::min(index, samples.size() - index);
        samples[index - 1] != samples[index] && count > max_smaller_count) {
      max_smaller_count = count;
      hash = (std::uint64_t{samples[index - 1]} + samples[index] + 1) / 2;
    }
  }
  const std::uint64_t margin = std::min<std::uint64_t>(min_shard_hash_count, range.get_size() / 2);
  return static_cast<KeyHash>(
      std::clamp(hash, range.first + margin, range.first + range.get_size() - margin));
}

std::optional<ShardId> choose_widest_shard(const ClusterMap& map) {
  const ShardTable table = map.make_shard_table();
  const std::vector<ShardId> shards = table.list_data_shards();
  std::uint64_t max_size = 0;
  for (const ShardId shard : shards) {
    max_size = std::max(max_size, table.get_range(shard).get_size());
  }
  // Rounding leaves equal shards a few hashes apart.
  const auto shard = std::ranges::find_if(shards, [&](ShardId id) {
    return table.get_range(id).get_size() >= max_size - max_size / 100 && map.is_stationary(id);
  });
  return shard != shards.end() ? std::optional(*shard) : std::nullopt;
}

}  // namespace tandemkv

#include "common/shard_table.h"

#include <algorithm>

#include "common/check.h"

namespace tandemkv {

ShardTable::ShardTable(std::uint32_t founding_count) : founding_count_(founding_count) {
  CHECK_INVARIANT(founding_count > 0, "founding_count={} is not positive", founding_count);
  // The lowest hash for which get_founding_shard returns shard.
  const auto get_first_hash = [&](std::uint64_t shard) {
    return ((shard << 32) + founding_count - 1) / founding_count;
  };
  for (std::uint32_t shard = 0; shard < founding_count; ++shard) {
    const HashRange range{static_cast<KeyHash>(get_first_hash(shard)),
                          static_cast<KeyHash>(get_first_hash(shard + 1) - 1)};
    starts_.push_back({range.first, ShardId{shard}});
    initial_ranges_.push_back(range);
  }
  initial_ranges_.emplace_back();  // Of the metadata shard.
  index_buckets();
}

void ShardTable::index_buckets() {
  std::uint32_t index = 0;
  for (std::uint64_t bucket = 0; bucket < bucket_starts_.size(); ++bucket) {
    while (index + 1 < starts_.size() && starts_[index + 1].first_hash <= bucket << bucket_shift) {
      ++index;
    }
    bucket_starts_[bucket] = index;
  }
}

std::vector<ShardId> ShardTable::list_data_shards() const {
  std::vector<ShardId> shards;
  for (ShardId shard{}; has_shard(shard); shard = get_successor(shard)) {
    if (has_data_shard(shard)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

std::optional<ShardId> ShardTable::find_prefix_shard(std::string_view key_prefix) const {
  return find_key_tag(key_prefix).empty() ? std::nullopt : std::optional(get_key_shard(key_prefix));
}

std::vector<ShardId> ShardTable::list_prefix_shards(std::string_view key_prefix) const {
  const std::optional<ShardId> shard = find_prefix_shard(key_prefix);
  return shard ? std::vector{*shard} : list_data_shards();
}

std::size_t ShardTable::find_start_index(KeyHash hash) const {
  const std::size_t bucket = hash >> bucket_shift;
  std::size_t index = bucket_starts_[bucket];
  // At least one step, so that most buckets take the same branches.
  std::size_t count = bucket_starts_[bucket + 1] - index + 1;
  do {
    const std::size_t half = count / 2;
    index += starts_[index + half].first_hash <= hash ? half : 0;
    count -= half;
  } while (count > 1);
  return index;
}

HashRange ShardTable::get_range(ShardId shard) const {
  CHECK_INVARIANT(has_data_shard(shard), "shard={} is no data shard", shard);
  const KeyHash first_hash = initial_ranges_[to_integer(shard)].first;
  const std::size_t next_index = find_start_index(first_hash) + 1;
  return {first_hash,
          next_index < starts_.size() ? starts_[next_index].first_hash - 1 : UINT32_MAX};
}

std::optional<ShardId> ShardTable::find_next_shard(ShardId shard) const {
  const KeyHash last_hash = get_range(shard).last;
  return last_hash == UINT32_MAX ? std::nullopt : std::optional(get_hash_shard(last_hash + 1));
}

ShardId ShardTable::get_earlier_shard(KeyHash hash, std::size_t split_count) const {
  ShardId shard = get_hash_shard(hash);
  while (to_integer(shard) > founding_count_ + split_count) {
    shard = get_parent(shard);
  }
  return shard;
}

std::vector<ShardId> ShardTable::list_descendants(ShardId shard) const {
  const HashRange range = get_initial_range(shard);
  std::vector<ShardId> shards;
  for (std::size_t index = find_start_index(range.first);
       index < starts_.size() && starts_[index].first_hash <= range.last; ++index) {
    shards.push_back(starts_[index].shard);
  }
  std::ranges::sort(shards);
  return shards;
}

std::vector<std::string> ShardTable::make_key_per_shard() const {
  // Without a split, the metadata shard is last and needs no item.
  std::vector<std::string> keys(split_hashes_.empty() ? founding_count_ : get_id_count());
  for (std::uint64_t number = 0, found_count = 0; found_count < starts_.size(); ++number) {
    const std::string tag = '{' + std::to_string(number) + '}';
    if (std::string& key = keys[to_integer(get_key_shard(tag))]; key.empty()) {
      key = tag;
      ++found_count;
    }
  }
  return keys;
}

bool ShardTable::add_splits(const std::vector<KeyHash>& split_hashes) {
  for (std::size_t index = 0; index < split_hashes.size(); ++index) {
    if (index < split_hashes_.size() ? split_hashes_[index] != split_hashes[index]
                                     : !add_split(split_hashes[index])) {
      return false;
    }
  }
  return true;
}

std::optional<ShardId> ShardTable::add_split(KeyHash first_hash) {
  const std::size_t index = find_start_index(first_hash);
  if (starts_[index].first_hash == first_hash) {
    return std::nullopt;
  }
  const ShardId child{get_id_count()};
  initial_ranges_.push_back({first_hash, get_range(starts_[index].shard).last});
  parents_.push_back(starts_[index].shard);
  starts_.insert(starts_.begin() + static_cast<std::ptrdiff_t>(index) + 1, {first_hash, child});
  split_hashes_.push_back(first_hash);
  index_buckets();
  return child;
}

}  // namespace tandemkv

#pragma once

// Assigns each key to a shard, by contiguous ranges of the keys' hashes.
//
// The N founding shards have the ids 0 to N - 1 and equal ranges, and the metadata shard has the id
// N. A split gives the upper hashes of one shard to a child with the next unused id. Splits happen
// one at a time, so of two tables of a cluster, one has a prefix of the other's splits.
// journal/operations/shard-split.md has the design.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash_range.h"
#include "common/keys.h"
#include "common/types.h"

namespace tandemkv {

class ShardTable {
 public:
  // Precondition: founding_count > 0.
  explicit ShardTable(std::uint32_t founding_count);

  [[nodiscard]] ShardId get_metadata_shard() const { return ShardId{founding_count_}; }
  [[nodiscard]] std::uint32_t get_data_shard_count() const {
    return static_cast<std::uint32_t>(starts_.size());
  }
  // The size of an array that is indexed by shard. It includes the metadata shard.
  [[nodiscard]] std::uint32_t get_id_count() const { return get_data_shard_count() + 1; }
  [[nodiscard]] bool has_shard(ShardId shard) const { return to_integer(shard) < get_id_count(); }
  [[nodiscard]] bool has_data_shard(ShardId shard) const {
    return has_shard(shard) && shard != get_metadata_shard();
  }
  // In ascending order of their ids.
  [[nodiscard]] std::vector<ShardId> list_data_shards() const;

  [[nodiscard]] ShardId get_hash_shard(KeyHash hash) const {
    return split_hashes_.empty() ? get_founding_shard(hash, founding_count_)
                                 : starts_[find_start_index(hash)].shard;
  }
  [[nodiscard]] ShardId get_key_shard(std::string_view key) const {
    return get_hash_shard(get_key_hash(key));
  }
  // Returns the shard of all keys that start with key_prefix, if it has a complete {tag}.
  [[nodiscard]] std::optional<ShardId> find_prefix_shard(std::string_view key_prefix) const;
  // Returns the shards that can have a key with key_prefix, in ascending order of their ids.
  [[nodiscard]] std::vector<ShardId> list_prefix_shards(std::string_view key_prefix) const;

  // Precondition of these two: has_data_shard(shard).
  [[nodiscard]] HashRange get_range(ShardId shard) const;
  // Returns the shard whose range follows that of shard.
  [[nodiscard]] std::optional<ShardId> find_next_shard(ShardId shard) const;
  // Returns the shard from which shard was split. Precondition: it is a child.
  [[nodiscard]] ShardId get_parent(ShardId shard) const {
    return parents_.at(get_split_number(shard) - 1);
  }
  // Counts the splits up to the one that created shard. The precondition is the same.
  [[nodiscard]] std::size_t get_split_number(ShardId shard) const {
    return to_integer(shard) - founding_count_;
  }
  [[nodiscard]] ShardId get_child(std::uint32_t split_number) const {
    return ShardId{founding_count_ + split_number};
  }
  [[nodiscard]] bool is_child(ShardId shard) const { return shard > get_metadata_shard(); }
  // The shard of hash in the table that had only the first split_count splits.
  [[nodiscard]] ShardId get_earlier_shard(KeyHash hash, std::size_t split_count) const;
  // Returns shard, or its ancestor that no split has created.
  [[nodiscard]] ShardId get_founder(ShardId shard) const {
    return get_earlier_shard(get_initial_range(shard).first, 0);
  }
  // Returns shard, and all that have received hashes from it, in ascending order of their ids.
  [[nodiscard]] std::vector<ShardId> list_descendants(ShardId shard) const;
  // The range of shard at its creation. Precondition: has_shard(shard).
  [[nodiscard]] HashRange get_initial_range(ShardId shard) const {
    return initial_ranges_[to_integer(shard)];
  }
  // True if key was in shard at its creation, so that a client with an earlier table may send it
  // there. The metadata shard takes any key. Precondition: has_shard(shard).
  [[nodiscard]] bool may_route_key(ShardId shard, std::string_view key) const {
    return initial_ranges_[to_integer(shard)].has_hash(get_key_hash(key));
  }

  // Returns one key of each data shard, indexed by shard. Each is a key tag, such as "{12}".
  [[nodiscard]] std::vector<std::string> make_key_per_shard() const;

  // The first hash of each child, in ascending order of their ids.
  [[nodiscard]] const std::vector<KeyHash>& get_split_hashes() const { return split_hashes_; }
  [[nodiscard]] std::size_t get_split_count() const { return split_hashes_.size(); }
  // Takes the further splits of another table. Returns false if that is of another cluster.
  bool add_splits(const std::vector<KeyHash>& split_hashes);
  // Gives the hashes from first_hash to the end of its shard to a child, and returns that. Returns
  // nothing, and has no effect, if a shard starts at first_hash.
  std::optional<ShardId> add_split(KeyHash first_hash);

 private:
  struct RangeStart {
    KeyHash first_hash = 0;
    ShardId shard{};
  };

  static constexpr int bucket_bits = 8;
  static constexpr int bucket_shift = 32 - bucket_bits;

  [[nodiscard]] std::size_t find_start_index(KeyHash hash) const;
  void index_buckets();

  std::uint32_t founding_count_;
  std::vector<KeyHash> split_hashes_;
  std::vector<ShardId> parents_;    // In the same order.
  std::vector<RangeStart> starts_;  // Sorted by first_hash. The first is 0.
  // By the upper bits of a hash: the index in starts_ of the lowest such hash. One more item has
  // the last index. A search of all of starts_ would mispredict several branches for each key.
  std::array<std::uint32_t, (1 << bucket_bits) + 1> bucket_starts_{};
  std::vector<HashRange> initial_ranges_;  // By shard.
};

}  // namespace tandemkv

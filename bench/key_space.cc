#include "bench/key_space.h"

#include <fmt/format.h>

#include <stdexcept>

#include "common/keys.h"
#include "common/shard_table.h"
#include "wire/idempotency_record.h"

namespace tandemkv::bench {
namespace {

// Equal for two persistent sets exactly if one can stand in for the other.
std::uint64_t hash_definition(const Workload& workload, const RecordSet& set) {
  std::uint64_t hash = set.record_count;
  if (workload.reserved_shard) {
    hash = combine_hashes(hash, *workload.reserved_shard);
  }
  if (workload.holds_players(&set - workload.record_sets.data())) {
    hash = combine_hashes(hash, workload.initial_item_count);
  }
  Random random(0);
  for (const FieldSpec& field : set.fields) {
    if (field.initial_size || field.initial_integer != 0) {
      hash = combine_hashes(hash + field.initial_integer, hash_bytes(field.name));
    }
    for (int sample_index = 0; field.initial_size && sample_index < 1000; ++sample_index) {
      hash = combine_hashes(hash, field.initial_size->draw_size(random));
    }
  }
  return hash;
}

}  // namespace

KeySpace::KeySpace(const Workload& workload, std::string_view run_id, std::uint32_t shard_count)
    : workload_(workload),
      shard_count_(shard_count),
      run_hash_(static_cast<std::uint32_t>(hash_bytes(run_id))),
      probe_keys_(ShardTable(shard_count).make_key_per_shard()) {
  for (const RecordSet& set : workload.record_sets) {
    key_prefixes_.push_back(
        set.is_persistent
            ? fmt::format("{:08x}:{}:", hash_definition(workload, set) >> 32, set.name)
            : fmt::format("{}:{}:", run_id, set.name));
  }
  if (workload.reserved_shard && (shard_count < 2 || *workload.reserved_shard >= shard_count)) {
    throw std::runtime_error(
        fmt::format("reserved_shard={} must be one of at least 2 shards, but shard_count={}",
                    *workload.reserved_shard, shard_count));
  }
}

std::uint32_t KeySpace::get_shard(std::string_view key) const {
  return to_integer(get_key_shard(key, shard_count_));
}

bool KeySpace::is_on_reserved_shard(std::size_t set_index, std::uint64_t record_index) const {
  if (set_index == player_set_index) {
    for (const Group& group : workload_.groups) {
      if (workload_.owns_sessions(group) &&
          record_index < group.first_session + group.session_count) {
        return group.is_on_reserved_shard;
      }
    }
  }
  return workload_.record_sets[set_index].is_on_reserved_shard;
}

std::uint32_t KeySpace::make_key(std::size_t set_index, std::uint64_t record_index,
                                 std::string& key) const {
  const fmt::format_int digits(record_index);
  key.assign(key_prefixes_[set_index]).append(digits.data(), digits.size());
  if (workload_.reserved_shard && is_on_reserved_shard(set_index, record_index)) {
    key += probe_keys_[*workload_.reserved_shard];
    return *workload_.reserved_shard;
  }
  std::uint32_t shard = get_shard(key);
  while (shard == workload_.reserved_shard) {
    key += '+';
    shard = get_shard(key);
  }
  return shard;
}

RecordReference KeySpace::get_account(std::uint64_t ordinal) const {
  // A prime above every record_count, so that distinct ordinals give distinct accounts.
  constexpr std::uint64_t stride = 2'654'435'761;
  const std::size_t set_index = workload_.account_set_index.value();
  return {set_index,
          (run_hash_ + ordinal * stride) % workload_.record_sets[set_index].record_count};
}

std::string KeySpace::make_idempotency_key(std::uint64_t number) const {
  std::string key = std::to_string(number);
  while (workload_.reserved_shard &&
         get_shard(make_idempotency_record_key(key)) == *workload_.reserved_shard) {
    key += '+';
  }
  return key;
}

std::string KeySpace::make_drop_item_field(std::size_t set_index,
                                           std::uint64_t record_index) const {
  // Accounts keep the items of earlier runs.
  return workload_.account_set_index
             ? fmt::format("{}d{}.{}.{:x}", item_prefix, set_index, record_index, run_hash_)
             : fmt::format("{}d{}.{}", item_prefix, set_index, record_index);
}

std::string make_initial_item_field(std::uint64_t player_index, std::uint64_t item_index) {
  return fmt::format("{}{}.{}", item_prefix, player_index, item_index);
}

}  // namespace tandemkv::bench

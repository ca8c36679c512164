#include "store/pair_hash.h"

#include <algorithm>

#include "common/keys.h"
#include "store/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

// record_prefix is the start of a store key, up to the cell name.
std::uint32_t get_prefix_bucket(std::string_view record_prefix) {
  record_prefix.remove_prefix(std::min(record_prefix.size(), generation_prefix_bytes));
  return hash_bytes(record_prefix) % record_bucket_count;
}

}  // namespace

std::uint32_t get_record_bucket(std::string_view record_key) {
  std::string record_prefix;
  append_record_prefix(record_prefix, get_generation_prefix({}, 0), record_key);
  return get_prefix_bucket(record_prefix);
}

void PairHash::add_pairs(std::string_view pairs) {
  constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    const std::string_view store_key = pair.key;
    pair.key.remove_prefix(std::min(pair.key.size(), generation_prefix_bytes));
    const bool is_cell = pair.key.starts_with(cell_section);
    const std::uint64_t pair_hash = hash_bytes(pair.key) * multiplier + hash_bytes(pair.value);
    const auto add_pair = [&](std::uint64_t& hash) {
      hash = hash * multiplier * multiplier + pair_hash;
    };
    add_pair(is_cell ? cell_hash : index_hash);
    if (is_cell && !bucket_hashes.empty()) {
      add_pair(
          bucket_hashes[get_prefix_bucket(store_key.substr(0, get_record_prefix_size(store_key)))]);
    }
    cell_count += is_cell ? 1 : 0;
  }
}

std::uint64_t hash_chunk(std::string_view pairs, std::string_view next_key) {
  PairHash hash;
  hash.add_pairs(pairs);
  return hash_bytes(encode_to_string(hash.cell_hash, hash.index_hash, next_key));
}

}  // namespace tandemkv

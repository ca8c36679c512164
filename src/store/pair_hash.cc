#include "store/pair_hash.h"

#include <algorithm>

#include "common/keys.h"
#include "store/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {

void PairHash::add_pairs(std::string_view pairs) {
  constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    pair.key.remove_prefix(std::min(pair.key.size(), generation_prefix_bytes));
    const bool is_cell = pair.key.starts_with(cell_section);
    std::uint64_t& hash = is_cell ? cell_hash : index_hash;
    hash = hash * multiplier + hash_bytes(pair.key);
    hash = hash * multiplier + hash_bytes(pair.value);
    cell_count += is_cell ? 1 : 0;
  }
}

std::uint64_t hash_chunk(std::string_view pairs, std::string_view next_key) {
  PairHash hash;
  hash.add_pairs(pairs);
  return hash_bytes(encode_to_string(hash.cell_hash, hash.index_hash, next_key));
}

}  // namespace tandemkv

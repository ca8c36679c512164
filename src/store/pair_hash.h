#pragma once

#include <cstdint>
#include <string_view>

namespace tandemkv {

// The hashes of one generation's pairs. They depend neither on the generation nor on the chunks.
struct PairHash {
  // pairs are encoded StorePairs, in key order over all calls.
  void add_pairs(std::string_view pairs);

  std::uint64_t cell_hash = 0;
  std::uint64_t cell_count = 0;
  std::uint64_t index_hash = 0;  // Of all pairs that are not cells.
};

// The hash of the result of one scan of cells. next_key lacks its generation prefix.
std::uint64_t hash_chunk(std::string_view pairs, std::string_view next_key);

}  // namespace tandemkv

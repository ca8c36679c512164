#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace tandemkv {

// D4: a hash of the key assigns each record to one bucket.
inline constexpr std::uint32_t record_bucket_count = 1024;
std::uint32_t get_record_bucket(std::string_view record_key);

// The hashes of one generation's pairs. They depend neither on the generation nor on the chunks.
struct PairHash {
  // pairs are encoded StorePairs, in key order over all calls.
  void add_pairs(std::string_view pairs);

  std::uint64_t cell_hash = 0;
  std::uint64_t cell_count = 0;
  std::uint64_t index_hash = 0;              // Of all pairs that are not cells.
  std::vector<std::uint64_t> bucket_hashes;  // Of the cells. Empty, or record_bucket_count items.
};

// The hash of the result of one scan of cells. next_key lacks its generation prefix.
std::uint64_t hash_chunk(std::string_view pairs, std::string_view next_key);

}  // namespace tandemkv

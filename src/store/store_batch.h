#pragma once

#include <string_view>
#include <vector>

#include "store/record_store.h"

namespace tandemkv {

// Decodes StoreBatch::pairs and returns the last pair of each key, in key order. The result points
// into encoded_pairs.
std::vector<StorePair> sort_pairs(std::string_view encoded_pairs);

// Appends pairs to output, with the first removed_size bytes of each key replaced by prefix.
void copy_pairs(std::string_view pairs, std::size_t removed_size, std::string_view prefix,
                ByteBuffer& output);

}  // namespace tandemkv

#pragma once

#include <string_view>
#include <vector>

#include "storage/record_store.h"

namespace tandemkv {

// Decodes StoreBatch::pairs and returns the last pair of each key, in key order. The result points
// into encoded_pairs.
std::vector<StorePair> sort_pairs(std::string_view encoded_pairs);

}  // namespace tandemkv

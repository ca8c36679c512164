#pragma once

#include <cstdint>

#include "common/hash_range.h"
#include "common/types.h"

namespace tandemkv {

// One split entry of a parent's log. The changes of the keys in range are in that log up to index,
// and in the child's from there on.
struct SplitRecord {
  std::uint32_t number =
      0;  // From 1, among all splits. The child's id exceeds the metadata shard's by it.
  LogIndex index = 0;
  HashRange range;

  static void visit_fields(auto& self, auto& visit) { visit(self.number, self.index, self.range); }
};

}  // namespace tandemkv

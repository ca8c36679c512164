#include "store/record_store.h"

#include <algorithm>

#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {

std::uint32_t RecordStore::allocate_generation(std::uint32_t previous_generation) {
  if (IS_MUTATED("V6_reuse_generation")) {
    return previous_generation + 1;
  }
  highest_generation_ =
      std::max({highest_generation_, previous_generation, max_format_2_generation}) + 1;
  CHECK_INVARIANT(highest_generation_ != 0, "no generation follows {}", UINT32_MAX);
  return highest_generation_;
}

}  // namespace tandemkv

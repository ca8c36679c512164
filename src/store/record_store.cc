#include "store/record_store.h"

#include <algorithm>

#include "common/check.h"

namespace tandemkv {

std::uint32_t RecordStore::allocate_generation(std::uint32_t previous_generation) {
  highest_generation_ =
      std::max({highest_generation_, previous_generation, max_format_2_generation}) + 1;
  CHECK_INVARIANT(highest_generation_ != 0, "no generation follows {}", UINT32_MAX);
  return highest_generation_;
}

std::vector<std::uint64_t> RecordStore::list_running_loads() const {
  std::vector<std::uint64_t> ids(std::min<std::size_t>(pending_loads_.size(), load_concurrency));
  std::copy_n(pending_loads_.begin(), ids.size(), ids.begin());
  return ids;
}

}  // namespace tandemkv

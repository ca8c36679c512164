#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

namespace tandemkv {

// The witness_time_ms and the encoded request of each voter's record of one request.
using WitnessCopies = std::vector<std::pair<std::int64_t, std::string_view>>;

// X5: returns the request at whose time a replay runs. If a leader of release 0.2 has completed it,
// threshold copies precede its records' deadlines. Precondition: there are that many copies.
inline std::string_view select_replay_copy(WitnessCopies copies, std::size_t threshold) {
  std::ranges::sort(copies);
  return copies[threshold - 1].second;
}

}  // namespace tandemkv

#pragma once

// A WAL of an earlier release can hold the only copy of an acknowledged write in a witness record.
// These keep the replay of such records right.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "wire/messages.h"

namespace tandemkv {

// The witness_time_ms and the encoded request of each voter's record of one request.
using WitnessCopies = std::vector<std::pair<std::int64_t, std::string_view>>;

// X5: returns the request at whose time a replay runs. If a leader of release 0.2 has completed it,
// threshold copies precede its records' deadlines. Precondition: there are that many copies.
std::string_view select_replay_copy(WitnessCopies copies, std::size_t threshold);

// T9: returns the ids of those of one voter's records that change a key which another one changes.
// Only a witness of release 0.3.0 or earlier holds a prepare and such a mutation. The latter may
// have completed, so the prepare's lock must not exclude it. Two requests that reach the replay
// threshold without a common voter are both incomplete (S3).
std::set<RequestId> find_overlapping_ids(
    const std::vector<std::string>& witness_records,
    const std::function<bool(const ClientRequest&)>& is_ignored);

}  // namespace tandemkv

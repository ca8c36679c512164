#pragma once

// A session has one request in flight, so pipelined reads gain only by sharing a request. For
// writes, see merged_writes.h.

#include <cstddef>
#include <deque>

#include "gateway/plan.h"

namespace tandemkv::gateway {

// Returns the number of first plans that run as one request. Precondition: the first submits a
// request.
std::size_t select_merge(const std::deque<Plan>& plans);

}  // namespace tandemkv::gateway

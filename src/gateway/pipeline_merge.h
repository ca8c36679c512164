#pragma once

// A session has one request in flight, so pipelined commands gain only by sharing a request.
// journal/gateway-pipelines.md has the measurements behind this policy.

#include <cstddef>
#include <deque>

#include "gateway/plan.h"

namespace tandemkv::gateway {

struct MergePolicy {
  bool permits_transaction = true;
};

struct Merge {
  std::size_t plan_count = 1;
  bool is_transaction = false;  // Several plans, on several shards.
};

// Selects the first plans that run as one request. Precondition: the first submits a request.
Merge select_merge(const std::deque<Plan>& plans, MergePolicy policy);

}  // namespace tandemkv::gateway

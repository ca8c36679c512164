#pragma once

// SP8: a causal read of keys that a split has separated, without locks. The first round reads the
// versions of its records (G1), and the second the values, on the condition that no version has
// changed. Every write that the second shows then precedes that round, and so do its causes.

#include <vector>

#include "client/request_plan.h"

namespace tandemkv {

// Returns the parts of the first round. Their results are numbered consecutively.
std::vector<RequestPart> plan_version_reads(const RequestPlan& plan);

// Returns the parts of the second round. versions is the reply to the first.
std::vector<RequestPart> plan_validated_reads(const RequestPlan& plan, const Reply& versions);

// part is one of the second round.
bool has_version_changed(const RequestPart& part, const CallResult& result);

}  // namespace tandemkv

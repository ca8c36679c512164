#pragma once

#include "gateway/command.h"

namespace tandemkv::gateway {

// The reply to PUBLISH counts a gateway's subscribers, so the results that an idempotency key
// stores do not determine it. This stores the counts of plan's publications in that key's record,
// unless another send has, and gives each publication its stored count. No send may be answered
// before its callback succeeds. plan must live until then.
void store_receiver_counts(const Environment& environment, SessionId session, RequestNumber number,
                           const Plan& plan, std::function<void(const Status&)> callback);

}  // namespace tandemkv::gateway

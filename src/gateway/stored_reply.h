#pragma once

// Idempotency keys of procedures. A repeat of one would have other operations, so instead of their
// outcome (I1), the records of its first key and of its result key hold the encoded reply.

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// Whether an idempotency key of plan holds the outcome of an earlier send. It needs no procedure.
Task<bool> has_stored_outcome(ProcedureContext& context, const Plan& plan);

// Returns the reply for plan if one of its idempotency keys is used.
Task<std::optional<std::string>> find_stored_reply(ProcedureContext& context, const Plan& plan);

// Returns the operations that require the keys of plan to be unused, and store reply.
Request make_claim(const Plan& plan, std::string_view reply, bool has_failed);

}  // namespace tandemkv::gateway

#pragma once

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// Executes the request of plan, which writes a key with a blocked pop, in order with those pops.
Task<Reply> run_ordered_write(ProcedureContext& context, const Plan& plan);
// Delays the reply to a write until the pops that it has unblocked are served.
Task<> finish_ordered_write(ProcedureContext& context);

}  // namespace tandemkv::gateway

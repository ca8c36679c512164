#pragma once

#include "gateway/procedure.h"

namespace tandemkv::gateway {

// Tries the keys that WaitingPop selects, until the pop has an item or its timeout ends.
Task<std::string> run_blocking_pop(ProcedureContext& context, const Plan& plan);

}  // namespace tandemkv::gateway

#pragma once

#include <string>
#include <string_view>

#include "gateway/command.h"

namespace tandemkv::gateway {

// Makes command fail with DUPLICATE if a command with the same idempotency_key and first_key was
// applied. Call it before adding any other operation.
void add_idempotency_check(Command& command, std::string_view idempotency_key,
                           std::string_view first_key);

// Returns a read that fails with ConditionFailed if an idempotency key of plan was applied.
Request make_duplicate_check(const Plan& plan);
// Returns the index of a condition of plan whose failure is reported as DUPLICATE.
// Precondition: plan has an idempotency key.
std::size_t find_duplicate_condition(const Plan& plan);

}  // namespace tandemkv::gateway

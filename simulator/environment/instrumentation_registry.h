#pragma once

#include <span>
#include <string_view>

#include "common/instrumentation.h"
#include "tandemkv/status.h"

namespace tandemkv::simulator {

// The arguments of every COVER_BRANCH and the names in simulator/mutations/, sorted. The build
// collects them from the sources, so that a branch that never ran is known too.
std::span<const char* const> get_branch_names();
std::span<const char* const> get_mutation_names();

// Breaks the named rule in every later simulation of this process.
Status enable_mutation(std::string_view name);

}  // namespace tandemkv::simulator

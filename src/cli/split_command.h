#pragma once

#include "cli/command.h"

namespace tandemkv {

// Adds `split` to the family of shard commands.
void add_split_command(CLI::App& family);

}  // namespace tandemkv

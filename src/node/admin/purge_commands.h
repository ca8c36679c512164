#pragma once

#include "node/admin/admin_command.h"
#include "node/node.h"

namespace tandemkv {

// Adds the requests of `tandemkv purge`, which docs/operations.md lists.
void add_purge_commands(Node& node, AdminHandlers& handlers);

}  // namespace tandemkv

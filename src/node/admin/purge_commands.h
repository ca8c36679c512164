#pragma once

#include "node/admin/admin_command.h"
#include "node/node.h"

namespace tandemkv {

// Adds the requests of `tandemkv purge`, which README.md in this directory lists.
void add_purge_commands(Node& node, AdminHandlers& handlers);

}  // namespace tandemkv

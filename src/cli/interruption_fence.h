#pragma once

#include <functional>

#include "cli/command.h"

namespace tandemkv {

// Runs action, which writes through open_tool_client, and must have closed those clients when it
// returns. If SIGINT, SIGTERM, SIGHUP or SIGPIPE ends it, or its result is Indeterminate, all
// shards are fenced (R10) before the process exits. So no request in transit undoes a later write.
Status run_with_final_fence(const ConnectionOptions& connection,
                            const std::function<Status()>& action);

}  // namespace tandemkv

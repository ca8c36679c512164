#pragma once

#include <string>

#include "node/node.h"
#include "server/process_monitor.h"

namespace tandemkv {

// Returns the Prometheus text format. docs/monitoring.md lists the metrics. None contains user
// data.
std::string format_metrics(const Node& node, const Wal& wal, const ProcessMonitor& monitor);

}  // namespace tandemkv

#pragma once

#include <string>

#include "net/credentials.h"
#include "node/node.h"
#include "server/process_monitor.h"

namespace tandemkv {

// Returns the Prometheus text format. docs/monitoring.md lists the metrics. None contains user
// data.
std::string format_metrics(const Node& node, const Wal& wal, const ProcessMonitor& monitor,
                           const Security& security);

}  // namespace tandemkv

#pragma once

#include <string>

#include "net/credentials.h"
#include "net/tcp_transport.h"
#include "node/node.h"
#include "server/process_monitor.h"

namespace tandemkv {

// Returns the Prometheus text format. docs/monitoring.md lists the metrics. None contains user
// data.
std::string format_metrics(const Node& node, const Wal& wal, const ProcessMonitor& monitor,
                           const Security& security, const TcpTransport& transport);

}  // namespace tandemkv

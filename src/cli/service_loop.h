#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cli/command.h"
#include "cluster/admin/admin_client.h"
#include "common/metric_list.h"

namespace tandemkv {

// A command whose threads run until a signal ends the process, which has no state to save.
struct ServiceHooks {
  std::function<Status()> start_threads;
  std::function<void(MetricList&)> add_metrics;
  std::function<std::optional<Status>()> find_result;  // Nothing while the service runs.
};

void add_metrics_address_option(CLI::App& command, std::string& address);
// Serves /metrics and /health, unless metrics_address is empty.
Status run_service(AdminClient& admin, const std::string& metrics_address,
                   const ServiceHooks& hooks);

}  // namespace tandemkv

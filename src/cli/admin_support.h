#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "cli/command.h"
#include "cluster/admin/admin_client.h"

namespace tandemkv {

using AdminAction = std::function<Status(AdminClient&, const ConnectionOptions&)>;

// N4. A command that neither reads records nor changes a cluster works without cluster_id.
enum class IdRequirement : std::uint8_t { Required, Optional };

Status run_admin_action(const ConnectionOptions& options, const AdminAction& action,
                        IdRequirement id_requirement = IdRequirement::Required);

// Adds a subcommand with the connection options, whose action gets an AdminClient.
CLI::App& add_admin_command(CLI::App& parent, const std::string& name,
                            const std::string& description, AdminAction action,
                            IdRequirement id_requirement = IdRequirement::Required);

// Prints progress to stderr: a line if it differs from the last, and at most one per second.
class ProgressPrinter {
 public:
  void operator()(std::string_view line);

 private:
  std::string last_line_;
  std::chrono::steady_clock::time_point next_time_;
};

}  // namespace tandemkv

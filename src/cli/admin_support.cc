#include "cli/admin_support.h"

#include "cluster/discovery/cluster_locator.h"
#include "common/check.h"

namespace tandemkv {

Status run_admin_action(const ConnectionOptions& options, const AdminAction& action,
                        IdRequirement id_requirement) {
  const auto locate_as = [&](Role role) {
    return locate_cluster(options.config_path,
                          {.role = role,
                           .credentials_directory = options.credentials_directory,
                           .load_file = load_config,
                           .needs_cluster_id = false});
  };
  Result<LocatedCluster> cluster = locate_as(Role::Operator);
  // A support machine has only a reader's credentials. The nodes refuse what those do not permit.
  if (cluster.get_status().code == ErrorCode::Unauthorized &&
      options.credentials_directory.empty()) {
    if (Result<LocatedCluster> reader = locate_as(Role::Reader); reader.is_ok()) {
      cluster = std::move(reader);
    }
  }
  if (!cluster.is_ok()) {
    return cluster.get_status();
  }
  AdminClient admin(std::move(cluster->config), std::move(cluster->security));
  if (id_requirement == IdRequirement::Required && admin.get_config().cluster_id.empty() &&
      !is_awaiting_cluster_id(admin.fetch_identities())) {
    return make_missing_id_error(options.config_path);
  }
  return action(admin, options);
}

CLI::App& add_admin_command(CLI::App& parent, const std::string& name,
                            const std::string& description, AdminAction action,
                            IdRequirement id_requirement) {
  auto options = std::make_shared<ConnectionOptions>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_connection_options(command, *options);
  set_action(command, [options, action = std::move(action), id_requirement] {
    return run_admin_action(*options, action, id_requirement);
  });
  return command;
}

void ProgressPrinter::operator()(std::string_view line) {
  const auto time = std::chrono::steady_clock::now();
  if (time >= next_time_ && line != last_line_) {
    print_diagnostic("{}\n", line);
    last_line_ = line;
    next_time_ = time + std::chrono::seconds(1);
  }
}

}  // namespace tandemkv

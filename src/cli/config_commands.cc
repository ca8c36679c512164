#include "cli/admin_support.h"
#include "cluster/admin/map_client.h"
#include "cluster/admin/settings_client.h"
#include "common/check.h"

namespace tandemkv {
namespace {

Status print_settings(AdminClient& admin, const std::string& name) {
  const Result<std::string> key = name.empty() ? name : resolve_stored_key(name);
  const Result<ClusterMap> map = key.is_ok() ? MapClient(admin).fetch_map() : key.get_status();
  if (!map.is_ok()) {
    return map.get_status();
  }
  const std::string prefix = key->empty() ? "" : *key + '=';
  for (const std::string& assignment : map->settings.assignments) {
    if (assignment.starts_with(prefix)) {
      fmt::print("{}\n", assignment.substr(prefix.size()));
    }
  }
  return {};
}

Status set_settings(AdminClient& admin, const std::vector<std::string>& changes) {
  const Result<std::vector<NodeId>> silent_nodes = set_stored_settings(admin, changes);
  if (silent_nodes.is_ok() && !silent_nodes->empty()) {
    fmt::print("Node {} does not answer, and gets the change from its peers.\n",
               fmt::join(*silent_nodes, ", "));
  }
  return silent_nodes.get_status();
}

Status compare_settings(AdminClient& admin) {
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  const std::vector<std::string> differences =
      describe_differences(map->settings, admin.get_config());
  for (const std::string& difference : differences) {
    fmt::print("{}\n", difference);
  }
  return differences.empty()
             ? Status{}
             : make_error(ErrorCode::ConditionFailed,
                          "{} keys differ; nodes use the cluster's values", differences.size());
}

void add_config_commands(CLI::App& program) {
  CLI::App& family =
      *program.add_subcommand("config", "Read or change the settings that the cluster stores");
  family.require_subcommand(1);
  const auto name = std::make_shared<std::string>();
  add_admin_command(
      family, "get", "Print all stored settings, or the value of one",
      [name](AdminClient& admin, const auto&) { return print_settings(admin, *name); },
      IdRequirement::Optional)
      .add_option("KEY", *name);
  const auto changes = std::make_shared<std::vector<std::string>>();
  add_admin_command(
      family, "set", "Change stored settings on all nodes, without a restart",
      [changes](AdminClient& admin, const auto&) { return set_settings(admin, *changes); })
      .add_option("ASSIGNMENT", *changes, "KEY=VALUE, such as failure_timeout=1s")
      ->required();
  require_config_file(add_admin_command(
      family, "diff", "Show where the file differs from the stored settings",
      [](AdminClient& admin, const auto&) { return compare_settings(admin); },
      IdRequirement::Optional));
}

const CommandFamily config_family(add_config_commands);

}  // namespace
}  // namespace tandemkv

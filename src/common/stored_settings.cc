#include "common/stored_settings.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <array>

#include "common/check.h"
#include "common/config_file.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr std::array<std::string_view, 10> stored_keys = {
    "strong_only_fields",       "settings.tick_interval",       "settings.heartbeat_interval",
    "settings.failure_timeout", "settings.leader_return_delay", "settings.lock_timeout",
    "settings.client_expiry",   "settings.repair_delay",        "settings.max_moves_per_node",
    "settings.cut_interval"};

std::string get_key(const std::string& assignment) {
  return assignment.substr(0, assignment.find('='));
}

std::string get_value(const std::string& assignment) {
  return assignment.substr(assignment.find('=') + 1);
}

}  // namespace

std::vector<std::string> list_stored_assignments(const ClusterConfig& config) {
  std::vector<std::string> assignments = list_config_assignments(config);
  std::erase_if(assignments, [](const std::string& assignment) {
    return !absl::c_linear_search(stored_keys, get_key(assignment));
  });
  return assignments;
}

void apply_stored_settings(const StoredSettings& settings, ClusterConfig& config) {
  for (const std::string& assignment : settings.assignments) {
    std::ignore = apply_config_assignment(config, assignment);
  }
}

Result<std::string> resolve_stored_key(std::string_view name) {
  std::string key(name);
  absl::StripAsciiWhitespace(&key);
  for (const std::string& candidate : {key, "settings." + key}) {
    if (absl::c_linear_search(stored_keys, candidate)) {
      return candidate;
    }
  }
  return make_error(ErrorCode::InvalidArgument, "the cluster does not store {}; it stores {}",
                    quote_bytes(key), fmt::join(stored_keys, ", "));
}

Status change_stored_settings(StoredSettings& settings, const std::vector<std::string>& changes) {
  // The node only makes the rest of the configuration valid.
  ClusterConfig config{.replica_count = 1, .nodes = {{NodeId{1}, "localhost:1"}}};
  apply_stored_settings(settings, config);
  for (const std::string& change : changes) {
    const Result<std::string> key = resolve_stored_key(get_key(change));
    if (Status status = key.is_ok() ? apply_config_assignment(
                                          config, *key + change.substr(get_key(change).size()))
                                    : key.get_status();
        !status.is_ok()) {
      return status;
    }
  }
  if (Status status = validate_config(config); !status.is_ok()) {
    return status;
  }
  if (std::vector<std::string> assignments = list_stored_assignments(config);
      assignments != settings.assignments) {
    settings = {settings.version + 1, std::move(assignments)};
  }
  return {};
}

std::vector<std::string> describe_differences(const StoredSettings& settings,
                                              const ClusterConfig& file_config) {
  std::vector<std::string> differences;
  for (const std::string& in_file : list_stored_assignments(file_config)) {
    for (const std::string& stored : settings.assignments) {
      if (get_key(stored) == get_key(in_file) && stored != in_file) {
        differences.push_back(fmt::format("{} is {} in the cluster, but {} in the file",
                                          get_key(stored), get_value(stored), get_value(in_file)));
      }
    }
  }
  return differences;
}

}  // namespace tandemkv

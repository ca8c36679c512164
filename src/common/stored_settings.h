#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

// The configuration keys on which all nodes must agree. The cluster map holds their values, and a
// file supplies them only when the cluster is created or upgraded.
struct StoredSettings {
  std::uint64_t version = 0;  // 0 if there are none yet.
  // One for each key, in the form of list_config_assignments.
  std::vector<std::string> assignments;

  bool operator==(const StoredSettings&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.version, self.assignments); }
};

// Returns the values that config has for those keys.
std::vector<std::string> list_stored_assignments(const ClusterConfig& config);
// Skips a key that only a later release knows.
void apply_stored_settings(const StoredSettings& settings, ClusterConfig& config);
// Returns the full name of a stored key, whose prefix "settings." may be omitted.
Result<std::string> resolve_stored_key(std::string_view name);
// Applies KEY=VALUE changes, and advances the version if a value differs. An error changes nothing.
Status change_stored_settings(StoredSettings& settings, const std::vector<std::string>& changes);
// Returns one sentence for each key whose value in file_config is not the stored one.
std::vector<std::string> describe_differences(const StoredSettings& settings,
                                              const ClusterConfig& file_config);

}  // namespace tandemkv

#include "backup/strong_only_fields.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cluster/admin/map_client.h"
#include "cluster/admin/settings_client.h"

namespace tandemkv {

Status add_strong_only_fields(AdminClient& admin, const std::vector<std::string>& fields) {
  if (fields.empty()) {
    return {};
  }
  const Result<ClusterMap> map = MapClient(admin).fetch_map();
  if (!map.is_ok()) {
    return map.get_status();
  }
  ClusterConfig config;
  apply_stored_settings(map->settings, config);
  for (const std::string& field : fields) {
    if (!absl::c_linear_search(config.strong_only_fields, field)) {
      config.strong_only_fields.push_back(field);
    }
  }
  std::vector<std::string> changes = list_stored_assignments(config);
  std::erase_if(changes, [&](const std::string& change) {
    return absl::c_linear_search(map->settings.assignments, change);
  });
  if (!changes.empty()) {
    fmt::print("Setting {}, which adds those of the backup.\n", fmt::join(changes, " "));
  }
  // Without changes it still waits until those of an earlier, failed command are enforced.
  return set_stored_settings(admin, changes).get_status();
}

}  // namespace tandemkv

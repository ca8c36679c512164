#pragma once

// Who may send an admin command, and whether it is logged. A command that is not listed here needs
// operator credentials and is logged.

#include <absl/algorithm/container.h>

#include <array>
#include <string_view>

namespace tandemkv {

// These change nothing, so reader credentials suffice.
inline bool is_status_command(std::string_view command) {
  constexpr std::array names = {"get_identity", "get_map", "process", "read_time", "status"};
  return absl::c_linear_search(names, command);
}

// A backup or export repeats these many times. Its append_markers and release_snapshots stand for
// them in the log, as change_map, throttle and start_purge do for the last seven.
inline bool is_logged_command(std::string_view command) {
  constexpr std::array names = {"hash_snapshots",     "list_snapshots",    "prepare_snapshots",
                                "read_cells",         "read_changes",      "read_log",
                                "release_cells",      "find_snapshots",    "read_transactions",
                                "plan_cut",           "get_command_count", "sync_map",
                                "get_throttle_fence", "prepare_purge",     "continue_purge",
                                "poll_map",           "sample_hashes"};
  // A standby gets set_role many times per second, which logs only a change of the role itself.
  return !is_status_command(command) && command != "set_role" &&
         !absl::c_linear_search(names, command);
}

}  // namespace tandemkv

#include <absl/time/time.h>

#include "cli/admin_support.h"

namespace tandemkv {
namespace {

Status confirm_clock(AdminClient& admin, const ConnectionOptions& /*options*/) {
  Status error{
      ErrorCode::InvalidArgument,
      "the cluster has several nodes, which check each other's clocks; see `tandemkv status`"};
  bool is_confirmed = false;
  for (const auto& [node, reply] : admin.execute_on_all("confirm_clock")) {
    if (!reply.is_ok()) {
      error = reply.get_status();
    } else if (reply->at("confirmed_count") > 0) {
      is_confirmed = true;
      fmt::print("The cluster time is now that of node {}: {}.\n", node,
                 absl::FormatTime("%F %T UTC", absl::FromUnixMillis(reply->at("time_ms")),
                                  absl::UTCTimeZone()));
    }
  }
  return is_confirmed ? Status() : error;
}

void add_clock_command(CLI::App& program) {
  CLI::App& family =
      *program.add_subcommand("clock", "Operate on the clock of a cluster of one node");
  family.require_subcommand(1);
  add_admin_command(family, "confirm",
                    "Declare that the node's clock is correct; records expire by it",
                    confirm_clock);
}

const CommandFamily clock_family(add_clock_command);

}  // namespace
}  // namespace tandemkv

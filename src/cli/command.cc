#include "cli/command.h"

#include <fmt/format.h>

#include <cstdio>
#include <utility>
#include <vector>

#include "cluster/discovery/cluster_locator.h"
#include "common/files.h"

namespace tandemkv {
namespace {

std::vector<CommandFamily::AddCommands>& get_families() {
  static std::vector<CommandFamily::AddCommands> families;
  return families;
}

}  // namespace

CommandFamily::CommandFamily(AddCommands add_commands) { get_families().push_back(add_commands); }

void CommandFamily::add_all_commands(CLI::App& program) {
  for (const AddCommands add_commands : get_families()) {
    add_commands(program);
  }
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status = action();
    if (status.is_ok() && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
      status = make_file_error("the command succeeded, but cannot write to", "standard output");
    }
    if (!status.is_ok()) {
      fmt::print(stderr, "tandemkv: {}: {}\n", get_error_name(status.code), status.message);
      throw CLI::RuntimeError(1);
    }
  });
}

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  command.add_option("--config", options.config_path, "Node addresses, or the configuration file")
      ->type_name("HOST:PORT,...|FILE")
      ->envname("TANDEMKV_CONFIG")
      ->required();
  command
      .add_option("--credentials", options.credentials_directory,
                  "Directory with ca.crt, tls.crt and tls.key (default: from the file)")
      ->type_name("DIR");
}

void require_config_file(CLI::App& command) {
  command.get_option("--config")
      ->description("Cluster configuration file")
      ->type_name("FILE")
      ->check([&command](const std::string& locator) {
        // CLI11 also checks $TANDEMKV_CONFIG for the subcommands that were not selected.
        return command.parsed() && is_address_list(locator)
                   ? "this command needs the configuration file, not addresses"
                   : "";
      });
}

}  // namespace tandemkv

#include <memory>

#include "cli/command.h"
#include "common/config_file.h"
#include "common/logging.h"
#include "common/memory_plan.h"
#include "net/signal_watcher.h"
#include "server/server.h"

namespace tandemkv {
namespace {

struct ServerArguments {
  ConnectionOptions connection;
  ServerOptions server;
};

void add_server_command(CLI::App& program) {
  const auto arguments = std::make_shared<ServerArguments>();
  ServerOptions& server = arguments->server;
  CLI::App* command = program.add_subcommand("server", "Run one node");
  add_connection_options(*command, arguments->connection);
  require_config_file(*command);
  command->add_option("--node-id", server.node_id, "The node's id in the configuration")
      ->required();
  command->add_option("--data-directory", server.data_directory, "Created if it is missing")
      ->type_name("DIR")
      ->required();
  command
      ->add_option("--runtime-directory", server.runtime_directory,
                   "Directory on tmpfs (default: /dev/shm/tandemkv-UID)")
      ->type_name("DIR")
      ->envname("TANDEMKV_RUNTIME_DIRECTORY");
  command
      ->add_option("--listen-address", server.listen_address,
                   "Address to bind (default: the node's address in the configuration)")
      ->type_name("HOST:PORT");
  command->add_option("--loop-core", server.loop_core, "Pin the event loop to this core");
  set_action(*command, [arguments] {
    ignore_nonfatal_signals();
    start_background_logging();
    Result<ClusterConfig> config = load_config(arguments->connection.config_path);
    if (config.is_ok()) {
      if (Status status = fit_to_memory_limit(config->settings, find_memory_limit());
          !status.is_ok()) {
        return status;
      }
    }
    arguments->server.credentials_directory = arguments->connection.credentials_directory;
    return config.is_ok() ? run_server(*config, arguments->server) : config.get_status();
  });
}

const CommandFamily server_family(add_server_command);

}  // namespace
}  // namespace tandemkv

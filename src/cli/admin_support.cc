#include "cli/admin_support.h"

#include "common/check.h"
#include "common/config_file.h"

namespace tandemkv {

CLI::App& add_admin_command(CLI::App& parent, const std::string& name,
                            const std::string& description, AdminAction action) {
  auto options = std::make_shared<ConnectionOptions>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_connection_options(command, *options);
  set_action(command, [options, action = std::move(action)] {
    Result<ClusterConfig> config = load_config(options->config_path);
    if (!config.is_ok()) {
      return config.get_status();
    }
    const auto admin =
        AdminClient::open_cluster(std::move(*config), options->credentials_directory);
    return admin.is_ok() ? action(**admin, *options) : admin.get_status();
  });
  return command;
}

void ProgressPrinter::operator()(std::string_view line) {
  const auto time = std::chrono::steady_clock::now();
  if (time >= next_time_ && line != last_line_) {
    fmt::print(stderr, "{}\n", line);
    last_line_ = line;
    next_time_ = time + std::chrono::seconds(1);
  }
}

}  // namespace tandemkv

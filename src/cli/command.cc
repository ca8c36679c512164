#include "cli/command.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <utility>
#include <vector>

#include "cluster/discovery/cluster_locator.h"
#include "common/files.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

std::vector<CommandFamily::AddCommands>& get_families() {
  static std::vector<CommandFamily::AddCommands> families;
  return families;
}

// Returns an error message, or an empty string.
std::string normalize_integer(std::string& text, bool is_signed) {
  const std::size_t start = is_signed && text.starts_with('-') ? 1 : 0;
  if (text.size() == start || text.find_first_not_of("0123456789", start) != std::string::npos) {
    return fmt::format("expected a decimal integer{}, not {}", is_signed ? "" : " without a sign",
                       quote_bytes(text));
  }
  text.erase(start, std::min(text.find_first_not_of('0', start), text.size() - 1) - start);
  return "";
}

// CLI11 reads an integer with a leading zero as octal.
void require_decimal_integers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (const bool is_signed = type.starts_with("INT");
        is_signed || type.starts_with("UINT") || type.starts_with("ENUM")) {
      option->transform(CLI::Validator(
          [is_signed](std::string& text) { return normalize_integer(text, is_signed); }, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) {
    require_decimal_integers(*subcommand);
  }
}

}  // namespace

CommandFamily::CommandFamily(AddCommands add_commands) { get_families().push_back(add_commands); }

void CommandFamily::add_all_commands(CLI::App& program) {
  for (const AddCommands add_commands : get_families()) {
    add_commands(program);
  }
  require_decimal_integers(program);
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status = action();
    if (status.is_ok() && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
      status = make_file_error("the command succeeded, but cannot write to", "standard output");
    }
    if (!status.is_ok()) {
      print_diagnostic("tandemkv: {}: {}\n", get_error_name(status.code), status.message);
      throw CLI::RuntimeError(1);
    }
  });
}

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  // CLI11 also applies $TANDEMKV_CONFIG to the other subcommands, which may share options.
  const auto set_config_path = [&command, &options](const std::string& locator) {
    if (command.parsed()) {
      options.config_path = locator;
    }
  };
  command
      .add_option_function<std::string>("--config", set_config_path,
                                        "Node addresses, or the configuration file")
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

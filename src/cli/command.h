#pragma once

// Each command family is one file in this directory, which registers itself:
//
//   void add_example_commands(CLI::App& program) {
//     auto options = std::make_shared<ConnectionOptions>();
//     CLI::App* command = program.add_subcommand("example", "Description");
//     add_connection_options(*command, *options);
//     set_action(*command, [options] { return run_example(*options); });
//   }
//   const CommandFamily example_family(add_example_commands);

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <utility>

#include "tandemkv/status.h"

namespace tandemkv {

class CommandFamily {
 public:
  using AddCommands = void (*)(CLI::App& program);

  explicit CommandFamily(AddCommands add_commands);
  static void add_all_commands(CLI::App& program);
};

// Prints to the standard error stream. Unlike fmt::print, it ignores a failure to write.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

// Runs action after parsing. If it or its output fails, prints the cause and exits with status 1.
void set_action(CLI::App& command, std::function<Status()> action);

// Pass credentials_directory to load_security or to ClientOptions.
struct ConnectionOptions {
  std::filesystem::path config_path;  // A locator; see cluster/discovery/cluster_locator.h.
  std::filesystem::path credentials_directory;
};

// Adds --config (required; or $TANDEMKV_CONFIG) and --credentials.
void add_connection_options(CLI::App& command, ConnectionOptions& options);
// Makes --config refuse addresses, for a command that reads what only the file has.
void require_config_file(CLI::App& command);

}  // namespace tandemkv

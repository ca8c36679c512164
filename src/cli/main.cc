#include <fmt/format.h>

#include <exception>

#include "cli/command.h"
#include "net/socket.h"
#include "server/version.h"

int main(int argument_count, char** arguments) try {
  tandemkv::raise_descriptor_limit();
  CLI::App program("TandemKV: a replicated key-value store with causal and strong requests",
                   "tandemkv");
  program.set_version_flag("--version", tandemkv::get_version());
  program.require_subcommand(1);
  tandemkv::CommandFamily::add_all_commands(program);
  CLI11_PARSE(program, argument_count, arguments);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tandemkv: {}\n", error.what());
  return 1;
}

#include <fcntl.h>
#include <unistd.h>

#include <exception>

#include "cli/argument_parser.h"
#include "cli/command.h"
#include "net/socket.h"
#include "server/version.h"

namespace {

// A file or socket would otherwise take the number of a closed standard stream, and get its text.
// The access mode makes each use of such a stream fail as before.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  reserve_standard_descriptors();
  tandemkv::raise_descriptor_limit();
  CLI::App program("TandemKV: a replicated key-value store with causal and strong requests",
                   "tandemkv");
  program.set_version_flag("--version", tandemkv::get_version());
  program.require_subcommand(1);
  tandemkv::CommandFamily::add_all_commands(program);
  try {
    tandemkv::parse_arguments(program, {arguments + 1, arguments + argument_count});
  } catch (const CLI::ParseError& error) {
    return program.exit(error);
  }
  return 0;
} catch (const std::exception& error) {
  tandemkv::print_diagnostic("tandemkv: {}\n", error.what());
  return 1;
}

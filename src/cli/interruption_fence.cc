#include "cli/interruption_fence.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>
#include <vector>

#include "backup/tool_requests.h"
#include "cli/transfer_support.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr std::array ending_signals{SIGHUP, SIGINT, SIGPIPE, SIGTERM};
constexpr const char* signal_variable = "TANDEMKV_INTERRUPTING_SIGNAL";
constexpr std::chrono::seconds fence_timeout{10};

// The arguments of execve, which a signal handler cannot allocate. It is never destroyed.
struct ProgramImage {
  std::vector<std::string> arguments;
  std::vector<char*> argument_pointers;
  std::array<std::string, ending_signals.size()> assignments;  // Of signal_variable.
  std::array<std::vector<char*>, ending_signals.size()> environments;
};
const ProgramImage* program_image = nullptr;

// Ends the process by the default action of signal_number, which may be blocked.
void raise_blocked_signal(int signal_number) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  std::signal(signal_number, SIG_DFL);
  ::raise(signal_number);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

// A running client would repeat the requests that the fence refuses. execve ends all threads at
// once, wherever they wait, and keeps the process that the operator's shell waits for.
void restart_program(int signal_number) {
  for (std::size_t index = 0; index < ending_signals.size(); ++index) {
    if (ending_signals[index] == signal_number) {
      ::execve("/proc/self/exe", program_image->argument_pointers.data(),
               program_image->environments[index].data());
    }
  }
  raise_blocked_signal(signal_number);
}

void install_signal_handlers() {
  static ProgramImage& image = *new ProgramImage;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    image.arguments.push_back(argument);
  }
  for (std::string& argument : image.arguments) {
    image.argument_pointers.push_back(argument.data());
  }
  image.argument_pointers.push_back(nullptr);
  program_image = &image;
  for (std::size_t index = 0; index < ending_signals.size(); ++index) {
    image.assignments[index] = fmt::format("{}={}", signal_variable, ending_signals[index]);
    std::vector<char*>& environment = image.environments[index];
    for (char** item = environ; *item != nullptr; ++item) {
      environment.push_back(*item);
    }
    environment.insert(environment.end(), {image.assignments[index].data(), nullptr});
    struct sigaction action {};
    ::sigaction(ending_signals[index], nullptr, &action);
    if (action.sa_handler != SIG_IGN) {  // As under nohup.
      action.sa_handler = restart_program;
      // The new image inherits this mask, so a second signal or a closed pipe cannot end its fence.
      for (const int signal_number : ending_signals) {
        ::sigaddset(&action.sa_mask, signal_number);
      }
      ::sigaction(ending_signals[index], &action, nullptr);
    }
  }
}

void fence_own_requests(const ConnectionOptions& connection) {
  print_diagnostic("tandemkv: stopping the command's requests that are still in transit\n");
  Result<Client> client = open_tool_client(connection);
  Status status = client.is_ok() ? Status() : client.get_status();
  if (client.is_ok()) {
    std::vector<std::uint32_t> shards;
    for (const ShardId shard : get_shard_table(*client).list_prefix_shards("")) {
      shards.push_back(to_integer(shard));
    }
    status = client->fence_shards(shards, fence_timeout);
  }
  if (!status.is_ok()) {
    print_diagnostic("tandemkv: they can take effect until the command is repeated: {}\n",
                     status.message);
  }
}

}  // namespace

Status run_with_final_fence(const ConnectionOptions& connection,
                            const std::function<Status()>& action) {
  if (const char* const signal_text = std::getenv(signal_variable)) {
    fence_own_requests(connection);
    raise_blocked_signal(static_cast<int>(parse_integer(signal_text).value_or(SIGTERM)));
    return {ErrorCode::Indeterminate, "the command was interrupted"};
  }
  install_signal_handlers();
  Status status = action();
  if (status.code == ErrorCode::Indeterminate) {
    fence_own_requests(connection);
  }
  return status;
}

}  // namespace tandemkv

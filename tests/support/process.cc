#include "tests/support/process.h"

#include <absl/strings/str_replace.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <random>
#include <thread>

#include "common/config.h"
#include "common/files.h"
#include "net/listener.h"
#include "net/socket.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

// The reservation is an abstract socket, which the kernel releases when the process exits.
bool reserve_port(std::uint16_t port) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "tandemkv-test-port-{}", port);
  const int reservation = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (::bind(reservation, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    ::close(reservation);
    return false;
  }
  return open_guarded_listener(fmt::format("127.0.0.1:{}", port), {}).is_ok();
}

}  // namespace

std::string quote_command(const std::vector<std::string>& arguments) {
  std::string command;
  for (const std::string& argument : arguments) {
    command += fmt::format("'{}' ", absl::StrReplaceAll(argument, {{"'", "'\\''"}}));
  }
  return command;
}

ProgramResult run_program(const std::vector<std::string>& arguments) {
  const TemporaryDirectory directory;
  const std::string output_path = directory.get_path() / "output";
  const std::string error_path = directory.get_path() / "error";
  const int status =
      std::system(fmt::format("{} </dev/null >{} 2>{}", quote_command(arguments),
                              quote_command({output_path}), quote_command({error_path}))
                      .c_str());
  return {WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status),
          *read_file(output_path, 1024 * mebibyte), *read_file(error_path, 1024 * mebibyte)};
}

ProgramResult run_tandemkv(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), TANDEMKV_PROGRAM_PATH);
  return run_program(arguments);
}

std::uint16_t reserve_ports(std::size_t port_count) {
  std::random_device device;
  for (int attempt = 0;; ++attempt) {
    CHECK_INVARIANT(attempt < 1000, "found no {} consecutive free ports", port_count);
    const std::uint16_t first_port =
        std::uniform_int_distribution<std::uint16_t>(12000, 30000)(device);
    std::size_t reserved_count = 0;
    while (reserved_count < port_count && reserve_port(first_port + reserved_count)) {
      ++reserved_count;
    }
    if (reserved_count == port_count) {
      return first_port;
    }
  }
}

bool wait_until(const std::function<bool()>& condition, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

}  // namespace tandemkv

#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

namespace tandemkv {

struct ProgramResult {
  int exit_status = -1;  // 128 plus the signal number if a signal ended the program.
  std::string output;
  std::string error_output;
};

// Returns a shell command that passes each of arguments unchanged.
std::string quote_command(const std::vector<std::string>& arguments);
// Waits for the program, which is looked up in PATH. Its standard input is empty.
ProgramResult run_program(const std::vector<std::string>& arguments);
// Runs the tandemkv program of this build.
ProgramResult run_tandemkv(std::vector<std::string> arguments);

// Returns the first of port_count consecutive free loopback ports below the ephemeral range. No
// other call, in any process, returns them until this process exits.
std::uint16_t reserve_ports(std::size_t port_count = 1);

// Polls condition. Returns false if it is still false after timeout.
bool wait_until(const std::function<bool()>& condition,
                std::chrono::milliseconds timeout = std::chrono::seconds(30));

}  // namespace tandemkv

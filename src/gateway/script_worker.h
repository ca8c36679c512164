#pragma once

// Scripts run in child processes, since nothing else can stop a Lua library function that does not
// return. Each message between the gateway and a worker is a RESP array of bulk strings:
//
//   gateway   source, protocol, key count, keys..., arguments...
//   worker    "call", protocol, command...
//   gateway   the encoded reply, or nothing to cancel the script
//   worker    "return", encoded reply | "error", text | "limit", text

#include <cstddef>

namespace tandemkv::gateway {

inline constexpr const char* script_worker_subcommand = "script-worker";

// Gives up all access to the system, and runs scripts for the gateway on standard input, a socket.
[[noreturn]] void run_script_worker(std::size_t max_memory_bytes);

}  // namespace tandemkv::gateway

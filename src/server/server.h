#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

struct ServerOptions {
  NodeId node_id = NodeId::None;
  std::filesystem::path data_directory;
  std::filesystem::path runtime_directory;      // V4. Empty: a directory in /dev/shm.
  std::filesystem::path credentials_directory;  // Empty: the peer credential of the configuration.
  std::string listen_address;                   // Empty: the node's address in the configuration.
  // Pinning the event loop can shorten the causal tail on a busy machine
  // (journal/network/core-pinning.md). It is off by default, since it does harm if another busy
  // thread uses that core.
  std::optional<unsigned> loop_core;
};

// Runs one node until SIGTERM or SIGINT. Call before the process starts any thread.
Status run_server(const ClusterConfig& config, const ServerOptions& options);

}  // namespace tandemkv

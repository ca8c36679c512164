#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Each role has one subdirectory of the credentials directory, with ca.crt, tls.crt and tls.key.
enum class Role : std::uint8_t { Client, Gateway, Operator, Peer };

// A loaded certificate, key and certificate authority. Immutable, so threads may share it.
class TlsContext;

// How a process secures its connections. The default value is plain TCP on loopback.
struct Security {
  std::shared_ptr<const TlsContext> tls_context;  // Null: no TLS.
  bool is_network_trusted = false;                // Permits listening beyond loopback without TLS.
};

// Loads role_directory, or if that is empty, role's subdirectory of config.credentials_directory.
// If both are empty, the result has no TLS.
Result<Security> load_security(const ClusterConfig& config, Role role,
                               const std::filesystem::path& role_directory = {});

}  // namespace tandemkv

#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>

#include "common/config.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Each role has one subdirectory of the credentials directory, with ca.crt, tls.crt and tls.key.
enum class Role : std::uint8_t { Client, Gateway, Operator, Peer };

inline constexpr std::array<std::string_view, 4> role_names = {"client", "gateway", "operator",
                                                               "peer"};

inline std::string_view get_role_name(Role role) { return role_names[to_integer(role)]; }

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

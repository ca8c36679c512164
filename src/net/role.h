#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/types.h"

namespace tandemkv {

// Each role has one subdirectory of the credentials directory, with ca.crt, tls.crt and tls.key.
enum class Role : std::uint8_t { Client, Gateway, Operator, Peer, Reader };

inline constexpr std::array<std::string_view, 5> role_names = {"client", "gateway", "operator",
                                                               "peer", "reader"};

inline std::string_view get_role_name(Role role) { return role_names[to_integer(role)]; }

}  // namespace tandemkv

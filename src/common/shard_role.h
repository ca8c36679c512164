#pragma once

// CB12: what the admin command "set_role" reads and writes.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/hash_range.h"

namespace tandemkv {

// Only a primary serves clients and changes deadlines.
enum class ShardRole : std::uint8_t {
  Primary,
  Standby,  // Its cells follow an archive, and are no consistent state.
  Fenced,   // A former primary, whose standby has been promoted.
};

inline std::string_view get_role_name(ShardRole role) {
  return role == ShardRole::Primary ? "primary" : role == ShardRole::Standby ? "standby" : "fenced";
}

struct RoleDetail {
  ShardRole role = ShardRole::Primary;
  std::string cursor;  // Opaque to the nodes. Each change brings a new one.

  bool operator==(const RoleDetail&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.role, self.cursor); }
};

// The reply. It has committed.
struct RoleState {
  HashRange hashes;
  RoleDetail detail;

  bool operator==(const RoleState&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.hashes, self.detail); }
};

// The payload of the request. Without one, the command only reads.
struct RoleChange {
  RoleState expected_state;
  RoleDetail detail;
  std::string_view effects;  // Encoded Effects, which only a standby takes.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.expected_state, self.detail, self.effects);
  }
};

}  // namespace tandemkv

#pragma once

// CB12: what the admin command "set_role" reads and writes.

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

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

// CB14: all zero unless an archiver has fenced the shard for a fence request, which needs cluster
// version 5. The shard's Cut entries have a copy.
struct FenceLabel {
  std::uint64_t fence_id = 0;  // Random. It stays the same for as long as the shard is fenced.
  // The last fence request that an archiver has applied, and the archive that has it.
  std::uint64_t archive_id = 0;
  std::uint64_t request_number = 0;

  [[nodiscard]] bool has_applied_request(const FenceLabel& request) const {
    return archive_id == request.archive_id && request_number >= request.request_number;
  }
  bool operator==(const FenceLabel&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.fence_id, self.archive_id, self.request_number);
  }
};

// Visits value, which is below 64, and then label if it is set. A bit in value tells which, so an
// encoding without a label is that of release 0.4.0, also inside another one.
template <typename Value>
void visit_with_fence_label(auto& visit, Value& value, auto& label) {
  constexpr std::uint8_t label_flag = 0x40;
  auto flagged_value = static_cast<std::uint8_t>(static_cast<std::uint8_t>(value) |
                                                 (label != FenceLabel() ? label_flag : 0));
  visit(flagged_value);
  if constexpr (!std::is_const_v<Value>) {
    value = static_cast<Value>(flagged_value & ~label_flag);
    label = {};
  }
  if ((flagged_value & label_flag) != 0) {
    visit(label);
  }
}

struct RoleDetail {
  ShardRole role = ShardRole::Primary;
  std::string cursor;  // Opaque to the nodes. Each change brings a new one.
  FenceLabel fence;

  bool operator==(const RoleDetail&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit_with_fence_label(visit, self.role, self.fence);
    visit(self.cursor);
  }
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

#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"

namespace tandemkv {

// The kind of a view entry. Raft reads no other kind of entry.
inline constexpr std::uint8_t view_entry_kind = 9;

struct Member {
  NodeId node = NodeId::None;
  BootId boot_id = BootId::None;
  bool is_voter = true;

  bool operator==(const Member&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit(self.node, self.boot_id, self.is_voter);
  }
};

struct View {
  Position position;  // Unset for the initial placement, which is in no entry.
  Epoch epoch = Epoch::None;
  std::vector<Member> members;

  [[nodiscard]] const Member* find_member(NodeId node) const {
    const auto member = std::find_if(members.begin(), members.end(), [&](const Member& candidate) {
      return candidate.node == node;
    });
    return member == members.end() ? nullptr : &*member;
  }
  [[nodiscard]] bool has_voter(NodeId node) const {
    const Member* member = find_member(node);
    return member != nullptr && member->is_voter;
  }
  [[nodiscard]] std::vector<NodeId> get_voters() const {
    std::vector<NodeId> voters;
    for (const Member& member : members) {
      if (member.is_voter) {
        voters.push_back(member.node);
      }
    }
    return voters;
  }
  [[nodiscard]] std::size_t get_voter_count() const {
    return static_cast<std::size_t>(std::count_if(
        members.begin(), members.end(), [](const Member& member) { return member.is_voter; }));
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.position, self.epoch, self.members);
  }
};

std::string encode_view_entry(const View& view);
View decode_view_entry(std::string_view entry);
// For an entry that comes without its position. Returns nothing if it is bad (L4).
std::optional<View> verify_view_entry(ShardId shard, std::string_view entry);

}  // namespace tandemkv

#pragma once

// The format of a log entry. Its position is not part of it.

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/check.h"
#include "common/types.h"
#include "storage/cell_cache.h"
#include "wire/codec.h"

namespace tandemkv {

// The comments name the contents of Entry::detail.
enum class EntryKind : std::uint8_t {
  // These have a request id.
  CausalWrite = 1,
  StrongWrite = 2,  // StrongWriteDetail.
  Prepare = 3,      // PrepareDetail.
  Cancel = 4,
  // These have none.
  Decision = 5,        // TransactionId. A commit has the prepared effects.
  DiscardResults = 6,  // A vector of the deciders' RequestIds.
  ExpireRecord = 7,
  ExpireClients = 8,  // A LogIndex: clients with no later entry expire.
  View = 9,           // View.
  Marker = 10,        // An operator's label. Replicas can freeze their state at this entry.
};

struct Entry {
  EntryKind kind = EntryKind::CausalWrite;
  RequestId id;
  std::uint64_t watermark = 0;
  ErrorCode outcome = ErrorCode::Ok;
  std::string_view result;
  std::string_view detail;
  std::string_view effects;  // Encoded Effects. It is the suffix of the encoded entry.

  [[nodiscard]] bool has_request() const { return kind <= EntryKind::Cancel; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.kind);
    if (self.has_request()) {
      visit(self.id, self.watermark, self.outcome, self.result);
    }
    visit(self.detail, self.effects);
  }
};

// The new value of one cell. An empty key repeats the previous key; an empty value deletes.
struct Effect {
  std::string_view key;
  std::string_view cell_name;
  std::string_view value;

  static void visit_fields(auto& self, auto& visit) { visit(self.key, self.cell_name, self.value); }
};

struct StrongWriteDetail {
  Epoch epoch = Epoch::None;  // The request's, in a replay entry (E3).
  std::vector<ShardId> participants;

  static void visit_fields(auto& self, auto& visit) { visit(self.epoch, self.participants); }
};

struct PrepareDetail {
  TransactionId transaction;
  std::string_view operations;  // The footprint to lock.
  std::string_view prepared_effects;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.transaction, self.operations, self.prepared_effects);
  }
};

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

// For bytes that a replica encoded and that a checksum or an authenticated link has protected.
template <typename Value>
Value decode_trusted(std::string_view bytes) {
  Value value{};
  CHECK_INVARIANT(decode_fields(bytes, value), "cannot decode {} bytes", bytes.size());
  return value;
}

// Calls visit_effect(effect, is_new_record) for each effect, with its key filled in.
void visit_effects(std::string_view effects, const auto& visit_effect) {
  std::string_view key;
  for (Decoder decoder(effects); !decoder.is_at_end();) {
    Effect effect;
    decoder(effect);
    const bool is_new_record = !effect.key.empty();
    key = effect.key = is_new_record ? effect.key : key;
    CHECK_INVARIANT(decoder.is_ok() && !key.empty(), "{} bytes of effects", effects.size());
    visit_effect(effect, is_new_record);
  }
}

inline void apply_effects(std::string_view effects, CellCache& cache) {
  Record* record = nullptr;
  visit_effects(effects, [&](const Effect& effect, bool is_new_record) {
    record = is_new_record ? &cache.get_record(effect.key) : record;
    cache.write_cell(*record, effect.cell_name, effect.value);
  });
}

}  // namespace tandemkv

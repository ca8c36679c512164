#pragma once

// D3: the messages of a scrub. A leader repeats its request until it has the reply that it needs.

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "common/cell_condition.h"
#include "common/types.h"
#include "shard/integrity/hash_mismatch.h"
#include "wire/codec.h"
#include "wire/messages.h"

namespace tandemkv {

// One comparison of a shard's replicas.
struct ScrubId {
  Term term = Term::None;
  std::uint64_t sequence = 0;

  [[nodiscard]] std::string get_marker_label() const { return "scrub " + encode_to_string(*this); }
  auto operator<=>(const ScrubId&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.term, self.sequence); }
};

struct ScrubRequest {
  static constexpr MessageType type = MessageType::ScrubRequest;
  ShardId shard{};
  ScrubId id;
  bool has_verdict = false;  // Without one, the receiver joins the scrub and reports its stage.
  std::uint64_t agreed_hash = 0;
  std::int64_t verdict_time_ms = 0;
  // Only before cluster version 4: set if the hashes differ and none is agreed.
  HashMismatch hash_mismatch;
  bool has_all_members = false;  // Each member has answered with a hash.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.id, self.has_verdict, self.agreed_hash, self.verdict_time_ms,
          self.hash_mismatch.description);
    visit.visit_added(self.hash_mismatch.agreed_buckets, self.has_all_members);
  }
};

enum class ScrubStage : std::uint8_t {
  Requested = 0,  // The replica has not replied yet.
  AwaitingMarker = 1,
  Hashing = 2,
  Hashed = 3,
  Ended = 4,  // The replica has applied the verdict, or takes no further part.
};

struct ScrubReply {
  static constexpr MessageType type = MessageType::ScrubReply;
  ShardId shard{};
  ScrubId id;
  std::uint64_t job_id = 0;  // Random. It changes if the replica joins the scrub again.
  ScrubStage stage = ScrubStage::Requested;
  CellCondition condition = CellCondition::Intact;
  // These are set in the stage Hashed.
  std::uint64_t hash = 0;
  std::uint64_t cell_count = 0;
  std::vector<std::uint32_t> bucket_hashes;
  bool has_disputed_entries = false;  // As in CellIntegrity.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.id, self.job_id, self.stage, self.condition, self.hash, self.cell_count);
    visit.visit_added(self.bucket_hashes);
    visit.visit_added(self.has_disputed_entries);
  }
};

}  // namespace tandemkv

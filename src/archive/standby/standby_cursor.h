#pragma once

// What a standby stores in RoleDetail::cursor of each of its shards.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/hash_range.h"
#include "common/types.h"
#include "runtime/random_seed.h"
#include "wire/codec.h"

namespace tandemkv {

// A shard passes them in this order.
enum class StandbyStage : std::uint8_t {
  None,
  Claimed,    // It refuses clients, and may not be empty. With a target_number, it is reloaded.
  Loading,    // It has some cells of the cut.
  Following,  // It has the cells of the cut, and possibly some effects from after it.
  Promoting,  // The same, and no applier writes to it any more.
  Final,      // It has exactly the records of the cut, with the effects of its committed locks.
  Promoted,
};

// Each has the guarantees of the earlier ones.
enum class PromotionKind : std::uint8_t {
  Drill,       // The primary continues.
  Failover,    // At the last reachable cut. The primary is fenced, or declared to be down.
  Switchover,  // At a cut that follows the fence, so it has every write of the primary.
};

struct StandbyCursor {
  // The entry of the cut in one of the archive's shards.
  struct Source {
    HashRange hashes;
    LogIndex index = 0;

    static void visit_fields(auto& self, auto& visit) { visit(self.hashes, self.index); }
  };

  std::uint64_t nonce = 0;
  StandbyStage stage = StandbyStage::None;
  // The indexes below are valid only in that archive. Another one of the same cluster can have
  // other entries at them, if the cluster was replaced by its copy (L3).
  std::uint64_t archive_id = 0;
  // These describe the cut, from Loading on, so that its manifest may be pruned once it is loaded.
  std::uint64_t manifest_number = 0;
  std::uint64_t gap_count = 0;
  std::int64_t time_ms = 0;
  std::vector<Source> sources;  // They cover the shard's hashes.
  // In the shard with the first hash, once a promotion has chosen the manifest of its cut.
  std::uint64_t final_number = 0;
  PromotionKind final_kind = PromotionKind::Drill;  // Whose guarantees that cut has.
  // Release 0.4.0 lacks these two, so they follow the others only if one is set.
  std::uint64_t target_number = 0;  // The shard has no effect from after this cut. 0: unknown.
  std::uint64_t fence_digest = 0;   // Of the confirmed fence under which final_number was chosen.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.nonce, self.stage, self.archive_id, self.manifest_number, self.gap_count,
          self.time_ms, self.sources, self.final_number, self.final_kind);
  }
};

// Gives cursor a new nonce, so a change that expects an earlier state has no effect.
inline std::string encode_new_cursor(StandbyCursor& cursor) {
  cursor.nonce = make_random_seed();
  std::string bytes = encode_to_string(cursor);
  if (cursor.target_number != 0 || cursor.fence_digest != 0) {
    bytes += encode_to_string(cursor.target_number) + encode_to_string(cursor.fence_digest);
  }
  return bytes;
}

// Returns nothing if a later release has written it.
inline std::optional<StandbyCursor> decode_standby_cursor(std::string_view bytes) {
  StandbyCursor cursor;
  return bytes.empty() || decode_fields(bytes, cursor) ||
                 decode_fields(bytes, cursor, cursor.target_number, cursor.fence_digest)
             ? std::optional(cursor)
             : std::nullopt;
}

}  // namespace tandemkv

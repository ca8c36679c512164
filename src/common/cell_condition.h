#pragma once

#include <cstdint>

namespace tandemkv {

// What is known of a replica's stored cells, the best first. Its log, votes and witness do not
// depend on them, so this is independent of Trust.
enum class CellCondition : std::uint8_t {
  Intact = 0,
  Unconfirmed = 1,  // D4: from a snapshot that no scrub has compared yet.
  Unreadable = 2,   // D1: a read has failed. Those that succeed are right.
  Diverged = 3,     // D3: they differ from those of the other replicas, so no read is right.
};

constexpr bool is_damaged(CellCondition condition) {
  return condition == CellCondition::Unreadable || condition == CellCondition::Diverged;
}

}  // namespace tandemkv

#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/keys.h"
#include "common/types.h"
#include "wire/operations.h"

namespace tandemkv {

// The records that a transaction has just failed to write because of a lock. Read-only prepares on
// them vote no for a short time, so that overlapping read locks cannot starve the writer's retry.
// Only a leader keeps this state. Safety does not depend on it, since any prepare may vote no.
class WriteIntents {
 public:
  // Records or removes the intents of a prepare or a decider's part.
  void record_outcome(Operations operations, bool has_lock_conflict, Instant now) {
    if (now >= last_deadline_ || deadlines_.size() >= max_intent_count) {
      deadlines_.clear();
    }
    for (const Operation& operation : operations) {
      if (operation.is_mutation() && has_lock_conflict) {
        deadlines_[hash_bytes(operation.key)] = last_deadline_ = now + intent_duration;
      } else if (operation.is_mutation() && !deadlines_.empty()) {
        deadlines_.erase(hash_bytes(operation.key));
      }
    }
  }

  [[nodiscard]] bool blocks_prepare(Operations operations, Instant now) const {
    return now < last_deadline_ && !has_mutation(operations) &&
           std::any_of(operations.begin(), operations.end(), [&](const Operation& operation) {
             const auto intent = deadlines_.find(hash_bytes(operation.key));
             return intent != deadlines_.end() && now < intent->second;
           });
  }

 private:
  // Longer than a client's first few retry delays.
  static constexpr Duration intent_duration = std::chrono::milliseconds(50);
  static constexpr std::size_t max_intent_count = 4096;

  absl::flat_hash_map<std::uint64_t, Instant> deadlines_;  // By the hash of a key.
  Instant last_deadline_;
};

}  // namespace tandemkv

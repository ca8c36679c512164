#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/keys.h"
#include "common/types.h"
#include "wire/operations.h"

namespace tandemkv {

// The records that a transaction intends to write after repeated conflicts. Read-only prepares on
// them vote no for a short time, since overlapping read locks would outlast any wait of the writer.
// Only a leader keeps this state. Safety does not depend on it, since any prepare may vote no.
class WriteIntents {
 public:
  void add_intents(Operations operations, Instant now) {
    if (now >= last_deadline_ || deadlines_.size() >= max_intent_count) {
      deadlines_.clear();
    }
    for (const Operation& operation : operations) {
      if (operation.is_mutation()) {
        deadlines_[hash_bytes(operation.key)] = last_deadline_ = now + intent_duration;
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
  // About the time for read locks to drain. Longer intents starve the readers instead; see
  // journal/transaction-starvation.md.
  static constexpr Duration intent_duration = std::chrono::milliseconds(12);
  static constexpr std::size_t max_intent_count = 4096;

  absl::flat_hash_map<std::uint64_t, Instant> deadlines_;  // By the hash of a key.
  Instant last_deadline_;
};

}  // namespace tandemkv

#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/keys.h"
#include "common/types.h"
#include "wire/messages.h"
#include "wire/operations.h"

namespace tandemkv {

// The records for whose locks requests have just waited. For a short time, two kinds of prepare on
// them vote no. A parallel one would keep a hot record locked, which its retry makes the
// decider. A read-only one would starve a queued writer, since read locks overlap.
// Only a leader keeps this state. Safety does not depend on it, since any prepare may vote no.
class LockIntents {
 public:
  void add_waiter(const ClientRequest& request, Operations operations, Instant now) {
    if (now >= last_deadline_ || intents_.size() >= max_intent_count) {
      intents_.clear();
    }
    const Instant deadline = now + (request.waits_for_lock ? contention_duration : intent_duration);
    last_deadline_ = std::max(last_deadline_, deadline);
    for (const Operation& operation : operations) {
      Intent& intent = intents_[hash_bytes(operation.key)];
      intent.deadline = std::max(intent.deadline, deadline);
      if (request.waits_for_lock && operation.is_mutation()) {
        intent.write_deadline = now + intent_duration;
      }
    }
  }

  [[nodiscard]] bool blocks_prepare(const ClientRequest& prepare, Operations operations,
                                    Instant now) const {
    if (now >= last_deadline_) {
      return false;
    }
    const bool is_read = !has_mutation(operations);
    return std::ranges::any_of(operations, [&](const Operation& operation) {
      const auto item = intents_.find(hash_bytes(operation.key));
      return item != intents_.end() &&
             ((prepare.is_parallel_prepare() && now < item->second.deadline) ||
              (is_read && now < item->second.write_deadline));
    });
  }

 private:
  struct Intent {
    Instant deadline;
    Instant write_deadline;  // Set by a part of a transaction that writes the record.
  };

  // About the time for read locks to drain. Longer intents starve the readers instead; see
  // journal/protocol/transaction-starvation.md.
  static constexpr Duration intent_duration = std::chrono::milliseconds(12);
  // Clients that have not met the contention would otherwise keep locking the record.
  static constexpr Duration contention_duration = std::chrono::seconds(1);
  static constexpr std::size_t max_intent_count = 4096;

  absl::flat_hash_map<std::uint64_t, Intent> intents_;  // By the hash of a key.
  Instant last_deadline_;
};

}  // namespace tandemkv

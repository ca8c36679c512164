#pragma once

#include "shard/request/request_gate.h"

namespace tandemkv {

// X8: gives the idempotency keys of UnassignedKeys their deadlines. The periodic heartbeats confirm
// the time, so it causes no message but its entries.
class KeyDeadlineAssigner {
 public:
  KeyDeadlineAssigner(const ShardEnvironment& environment, Executor& executor,
                      const RequestGate& gate)
      : environment_(environment), executor_(executor), gate_(gate) {}

  // Call once per tick, while the leader may append entries that change records.
  void assign_deadlines();

 private:
  void queue_inherited_keys();
  // Returns false if no further key can be assigned in this tick.
  bool append_assignments(std::int64_t latest_ms);

  const ShardEnvironment& environment_;
  Executor& executor_;
  const RequestGate& gate_;
  std::size_t unvisited_count_ = SIZE_MAX;  // A prefix of the cache's dirty records.
  bool is_loading_ = false;
  RecordPins pins_;  // Of the records that it has loaded, until their assignment.
};

}  // namespace tandemkv

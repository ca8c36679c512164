#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "node/checkpointer.h"
#include "node/node_identity.h"
#include "node/replica_set.h"

namespace tandemkv {

// D1: confines each failed read of the store to what it was for. It also has the store rewritten
// if damage has stopped its compactions, which succeeds once the damaged replicas are rebuilt.
class DamageHandler {
 public:
  DamageHandler(ReplicaHost& host, ReplicaSet& replicas, Checkpointer& checkpointer,
                NodeIdentity& identity);

  // The replica's leader then rebuilds it (D2). Precondition: is_damaged(condition).
  void mark_replica(Replica& replica, CellCondition condition, std::string_view cause);
  void run_timers();

 private:
  void handle_failed_read(std::string_view key, const Status& error);
  [[nodiscard]] LiveKeys list_live_keys() const;

  ReplicaHost& host_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  NodeIdentity& identity_;
  bool is_rewriting_ = false;
  std::uint64_t repair_count_ = 0;  // Of installed snapshots at the last attempt.
  Duration retry_delay_{};
  Instant retry_time_;
};

}  // namespace tandemkv

#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "worker/checkpointer.h"
#include "worker/replica_set.h"
#include "worker/scrub_messages.h"

namespace tandemkv {

// D1: confines each failed read of the store to what it was for.
class DamageHandler {
 public:
  DamageHandler(const ShardEnvironment& environment, ReplicaSet& replicas,
                Checkpointer& checkpointer);

  // The replica's leader then rebuilds it (D2). Precondition: is_damaged(condition).
  void mark_replica(Replica& replica, CellCondition condition, std::string_view cause);
  // D3: its hash is not the agreed one.
  void mark_outvoted_replica(Replica& replica, LogIndex marker_index = 0);
  // hash is that of the replica's present generation at marker_index (D3).
  void apply_verdict(Replica& replica, const ScrubRequest& verdict, std::uint64_t hash,
                     LogIndex marker_index);
  // L4: marks the replicas that have applied an entry which is bad now. Call once per tick.
  void run_timers();
  // Restores a divergence that only the WAL has. Precondition: the store accepts batches.
  static void recover_divergence(Replica& replica);
  // Returns true once after metadata was unreadable. The caller then stores its map again.
  bool take_node_key_damage() { return std::exchange(has_node_key_damage_, false); }

 private:
  // D8: marks replica as diverged, and its descendants that have taken over its cells since index.
  void mark_diverged_cells(Replica& replica, LogIndex index, std::string_view cause);
  void handle_failed_read(std::string_view key, const Status& error);
  void rewrite_metadata();

  const ShardEnvironment& environment_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  bool has_node_key_damage_ = false;
  bool is_rewriting_metadata_ = false;
};

}  // namespace tandemkv

#pragma once

#include <map>

#include "replication/messages.h"
#include "replication/replica_host.h"

namespace tandemkv {

class Replica;

// V3: how the founders of a shard, its initial voters, agree that it does not exist yet.
class Creation {
 public:
  Creation(ReplicaHost& host, Replica& replica) : host_(host), replica_(replica) {}

  // For AskTerm, ReportTerm and ReportDamage.
  void handle_signal(NodeId sender, const ShardSignal& signal);
  // Call on every tick while the replica is in term 0 and is not verified.
  void poll_founders();
  // Call on every tick. Keeps founders that have all left the metadata shard out of term 0.
  void notify_former_founder();

 private:
  [[nodiscard]] bool may_create_shard() const;
  void create_shard_if_empty();

  ReplicaHost& host_;
  Replica& replica_;
  // The founders that have reported term 0 during this boot. True for a damaged disk.
  std::map<NodeId, bool> is_damaged_by_founder_;
  Instant first_poll_time_ = Instant::max();
};

}  // namespace tandemkv

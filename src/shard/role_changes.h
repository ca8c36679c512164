#pragma once

#include <functional>
#include <map>

#include "common/shard_role.h"
#include "shard/request/request_gate.h"

namespace tandemkv {

// CB12: a leader's changes of the shard's role, which also carry a standby's cells.
class RoleChanges {
 public:
  using Callback = std::function<void(const Result<RoleState>&)>;

  RoleChanges(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
              Executor& executor, const RequestGate& gate)
      : environment_(environment), raft_(raft), leader_(leader), executor_(executor), gate_(gate) {}

  // Appends change, unless it is null or expects another state. Passes the resulting state to
  // callback once that has committed, possibly at once.
  void change_role(const RoleChange* change, Callback callback);
  void handle_commit();
  // The term has ended, and the pending changes may still commit.
  void interrupt_changes();

 private:
  struct HeldReply {
    RoleState state;
    Callback callback;
  };

  [[nodiscard]] RoleState get_latest_state() const;
  Status append_change(const RoleChange& change);

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  Executor& executor_;
  const RequestGate& gate_;
  std::multimap<LogIndex, HeldReply> replies_;
};

}  // namespace tandemkv

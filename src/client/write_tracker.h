#pragma once

#include <deque>
#include <vector>

#include "client/compact_deque.h"
#include "client/shard_caller.h"

namespace tandemkv {

// A completed write whose log entry is not known to be committed.
struct UnconfirmedWrite {
  Position position;
  SessionId session = 0;
  RequestNumber number = 0;
  bool is_causal = true;  // Otherwise it completed on the fast path, and cannot be lost.
};

class WriteListener {
 public:
  virtual ~WriteListener() = default;
  virtual void handle_confirmed_write(ShardId shard, const UnconfirmedWrite& write) = 0;
  // numbers is ascending. The session's other writes on the shard are committed.
  virtual void handle_lost_writes(SessionId session, const std::vector<RequestNumber>& numbers) = 0;
};

// Follows each unconfirmed write until it is committed or lost (R4, L1).
class WriteTracker {
 public:
  WriteTracker(ClientContext& context, const ShardRouter& router, ShardCaller& caller,
               WriteListener& listener);

  void follow_splits();
  void add_write(ShardId shard, const UnconfirmedWrite& write);
  // Confirms the writes of commit's term, up to its index.
  void confirm_writes(ShardId shard, Position commit);
  // Decides all writes of a past term, given the position of that term's last entry.
  void resolve_term(ShardId shard, Position last_position);
  // Asks the leader to commit dependency. With an Ok status, it has been confirmed or reported
  // lost.
  void flush_dependency(ShardId shard, Position dependency, Instant deadline,
                        std::function<void(const Status&)> callback);
  // The commit notices of the shard's leader will not arrive.
  void handle_leader_loss(ShardId shard);
  void flush_all_shards();
  [[nodiscard]] std::size_t count_causal_writes() const;

 private:
  struct ShardWrites {
    CompactDeque<UnconfirmedWrite> writes;  // Sorted by position.
    bool is_flushing = false;
    QueuedTimer flush_timer;
  };

  // Removes the writes from first to last, inclusive, after passing each to visit.
  void remove_writes(ShardId shard, Position first, Position last, const auto& visit);
  void flush_oldest_term(ShardId shard);
  void schedule_flush(ShardId shard);

  ClientContext& context_;
  const ShardRouter& router_;
  ShardCaller& caller_;
  WriteListener& listener_;
  std::deque<ShardWrites> shards_;  // A split moves no item.
};

}  // namespace tandemkv

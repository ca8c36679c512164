#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "raft/raft_leader.h"
#include "shard/state/shard_state.h"

namespace tandemkv {

// The connection and the tag of a request.
struct ReplyAddress {
  ConnectionId connection = ConnectionId::None;
  std::uint64_t tag = 0;
};

// Sends a leader's replies, at once or when an entry has committed. It fills in their shard, tag,
// term, epoch and commit index.
class ReplyQueue {
 public:
  ReplyQueue(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
             const ShardState& state)
      : environment_(environment), raft_(raft), leader_(leader), state_(state) {}

  void send_shard_info(ConnectionId connection) const;
  void send_reply(ReplyAddress address, ClientReply reply);
  // Answers a read that waits for no commit. Takes result instead of copying reply.result.
  void send_read_reply(ReplyAddress address, ClientReply reply, ByteBuffer result);
  // Sends once every WAL record so far is durable on this node.
  void send_reply_after_sync(ReplyAddress address, ClientReply reply);
  // The first of these expedites the commit, and the second leaves it to the batch window.
  void send_reply_after_commit(ReplyAddress address, const ClientReply& reply, LogIndex index);
  // has_own_entry: the request has appended the entry at index, so B1 bounds such replies.
  void queue_reply(ReplyAddress address, ClientReply reply, LogIndex index,
                   bool has_own_entry = false);
  // A reply to connection that awaits index waits for later_index instead.
  void postpone_reply(ConnectionId connection, LogIndex index, LogIndex later_index);

  void handle_commit();
  // These two do not use the RaftLeader, which may be destroyed.
  // Tells the client where to send its request instead.
  void redirect_request(ReplyAddress address, ReplyKind kind);
  void interrupt_replies();

  [[nodiscard]] std::size_t get_size() const { return pending_replies_.size(); }
  // The replies that B2 limits. A transaction's own entries must not displace its next read.
  [[nodiscard]] std::size_t count_held_replies() const { return get_size() - own_entry_count_; }

 private:
  struct PendingReply {
    ReplyAddress address;
    ClientReply reply;
    std::string result;      // Empty if result_entry is set.
    SharedRun result_entry;  // R9: a very large result is the end of its write's entry.
    Instant start_time;
    Reservation reservation;
    bool has_own_entry = false;
  };

  void complete_reply(ReplyAddress address, ClientReply& reply) const;

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  const ShardState& state_;
  absl::btree_multimap<LogIndex, PendingReply> pending_replies_;
  std::size_t own_entry_count_ = 0;  // Of pending_replies_.
  ConnectionId last_redirected_connection_ = ConnectionId::None;
};

}  // namespace tandemkv

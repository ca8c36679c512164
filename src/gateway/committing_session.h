#pragma once

#include <cstdint>
#include <vector>

#include "client/client_core.h"
#include "runtime/memory_budget.h"

namespace tandemkv::gateway {

// A session whose replies hold for every connection of every gateway. A Redis client is a pool of
// connections that it replaces silently, so no later report of a loss is certain to reach it, and
// its next command can use any session. It runs one request at a time.
class CommittingSession {
 public:
  CommittingSession(SessionId id, std::uint32_t shard_count, ClientCore& client,
                    MemoryBudget& budget)
      : id_(id), shard_count_(shard_count), client_(client), budget_(budget) {}

  // Calls callback for a causal write once that has committed. RolledBack then means that a
  // failover undid this request.
  void submit_request(Request request, bool has_mutation, ReplyCallback callback);
  // Completes once no indeterminate write is pending.
  void submit_flush(ReplyCallback callback);
  void close_session() { client_.close_session(id_); }

 private:
  void read_shards(const std::vector<Operation>& operations, ReplyCallback callback);
  void commit_write(Reply write_reply, ReplyCallback callback);

  const SessionId id_;
  const std::uint32_t shard_count_;
  ClientCore& client_;
  MemoryBudget& budget_;
  RequestNumber last_request_number_ = 0;
  // A causal write was reported as indeterminate. Its loss would fail a later request.
  bool has_unconfirmed_write_ = false;
};

}  // namespace tandemkv::gateway

#pragma once

#include <functional>
#include <set>
#include <string>

#include "shard/request/request_gate.h"

namespace tandemkv {

// D7: the witness records that a leader cannot replay, since it cannot read their records. A later
// leader replays them, so nothing may observe or change their records, ids and transactions.
class UnreplayedRequests {
 public:
  UnreplayedRequests(const RaftState& raft, RaftLeader& leader, Executor& executor,
                     ReplyQueue& replies, RequestGate& gate)
      : raft_(raft), leader_(leader), executor_(executor), replies_(replies), gate_(gate) {}

  void add_request(const ClientRequest& request, Operations operations);
  [[nodiscard]] std::size_t get_count() const { return ids_.size(); }
  [[nodiscard]] bool has_id(const RequestId& id) const { return ids_.contains(id); }
  // True if one of operations uses a record of these requests.
  [[nodiscard]] bool shares_record(Operations operations) const;

  // Answers attempt itself, or passes it or a copy without a watermark to run_attempt.
  void filter_attempt(Attempt& attempt, const std::function<void(Attempt&)>& run_attempt);

 private:
  [[nodiscard]] bool blocks_attempt(const Attempt& attempt) const;
  [[nodiscard]] bool must_retire_client(const ClientRequest& request) const;
  void retire_client(Attempt& attempt);

  const RaftState& raft_;
  RaftLeader& leader_;
  Executor& executor_;
  ReplyQueue& replies_;
  RequestGate& gate_;
  std::set<RequestId> ids_;
  std::set<ClientId> clients_;
  std::set<TransactionId> transactions_;  // Of the prepares.
  std::set<std::string, std::less<>> keys_;
};

}  // namespace tandemkv

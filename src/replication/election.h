#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "replication/messages.h"
#include "replication/replica_host.h"

namespace tandemkv {

class Replica;

struct Vote {
  NodeId node = NodeId::None;
  Trust trust = Trust::Excluded;
  Epoch epoch = Epoch::None;
  std::vector<std::string> witness_records;
};

// Spreads the shards of a failed node over the others: in each shard the lowest priority goes
// first. The preferred leader has priority 0, and a node that is no voter goes last.
std::uint64_t get_leader_priority(const Replica& replica, NodeId node);

// Pre-votes and votes of one replica, as a candidate and as a voter (F1, V2, V3).
class Election {
 public:
  Election(ReplicaHost& host, Replica& replica) : host_(host), replica_(replica) {}

  void handle_request(NodeId sender, const VoteRequest& request);
  void handle_reply(NodeId sender, const VoteReply& reply);
  // Call while the replica knows no live leader.
  void run_timers();

  // Schedules a campaign after the live voters with a lower priority have had their turn.
  void restart_timer();
  // For a new shard, whose links are not up yet: the preferred leader goes first.
  void schedule_first_campaign();
  // Ends any campaign, and leaves another candidate the time to win.
  void postpone_campaign();
  void stop_campaign();
  // Call after a term or a vote was appended to the WAL. No later election gets this replica's
  // support until the other voters, with disks like its own, have had the time to vote.
  void begin_voting_period();
  // Enters the next term and asks for votes, without a pre-vote.
  void start_election();

  [[nodiscard]] bool is_eligible() const;

 private:
  [[nodiscard]] bool is_in_voting_period();
  void start_pre_vote();
  void handle_pre_vote(NodeId sender, const VoteRequest& request, bool is_log_current);
  void grant_pre_vote(NodeId candidate, Term term);
  void broadcast_request(const VoteRequest& request);
  void send_vote(NodeId candidate, Position view);
  [[nodiscard]] Duration get_backoff(Duration base) const;

  ReplicaHost& host_;
  Replica& replica_;
  bool is_pre_candidate_ = false;  // For the next term.
  bool is_candidate_ = false;      // In the current term.
  Instant campaign_time_;
  std::size_t attempt_count_ = 0;  // Since the replica last knew a leader.
  BatchNumber voting_batch_ = 0;   // Holds the term or the vote. 0 once that is durable.
  Instant voting_start_time_;
  Instant voting_end_time_;
  std::vector<Vote> pre_votes_;
  std::vector<Vote> votes_;
};

}  // namespace tandemkv

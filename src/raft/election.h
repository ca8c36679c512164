#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/raft_state.h"

namespace tandemkv {

// What an election needs of the state machine.
class CandidateState {
 public:
  virtual ~CandidateState() = default;
  // A3: returns true if the replica could lead at once, which then holds until it follows a leader.
  // Otherwise it prepares in the background. Must not call Raft.
  virtual bool prepare_to_lead() = 0;
};

// V8: what the node's cluster map says about a replica.
enum class MapVerdict : std::uint8_t {
  Member,       // Or the source of a move.
  Unconfirmed,  // The map may be as old as the disk.
  Removed,
  RemovedDuringMove,  // The placement does not include all possible voters.
};

// F1: supplies the opaque records that a vote carries to the candidate.
class VoteRecordSource {
 public:
  virtual ~VoteRecordSource() = default;
  // view is the candidate's last. The result is used before the source next changes.
  [[nodiscard]] virtual std::vector<std::string_view> get_vote_records(Position view) const = 0;
};

struct Vote {
  NodeId node = NodeId::None;
  Trust trust = Trust::Excluded;
  Epoch epoch = Epoch::None;
  std::vector<std::string> witness_records;
};

// Pre-votes and votes of one replica, as a candidate and as a voter (F1, V2, V3).
class Election {
 public:
  Election(const RaftEnvironment& environment, RaftState& state, const VoteRecordSource& records,
           CandidateState& candidate)
      : environment_(environment), state_(state), records_(records), candidate_(candidate) {}

  // Precondition: term is later than the replica's, and the replica does not lead.
  void enter_term(Term term);
  // Precondition for these two: the replica has entered the term of a vote request or a refusal.
  void handle_request(NodeId sender, const VoteRequest& request);
  // Returns the votes if they make this replica the leader.
  std::optional<std::vector<Vote>> handle_granted_vote(NodeId sender, const VoteReply& reply);

  // Call while the replica knows no live leader.
  void run_timers();
  // Schedules a campaign after the live voters with a lower priority have had their turn.
  void restart_timer();
  // For a new shard, whose links are not up yet: the preferred leader goes first.
  void schedule_first_campaign();
  void stop_campaign();
  // Enters the next term and asks for votes, without a pre-vote. Returns false, with no effect on
  // the election, while the state machine prepares (A3).
  bool start_election();
  [[nodiscard]] bool is_eligible() const;

  void set_map_verdict(MapVerdict verdict);
  // True if the replica may not vote for a candidate whose view has these voters.
  [[nodiscard]] bool is_suspended_for(const std::vector<NodeId>& voters) const;
  // A suspended replica does not stand for election.
  [[nodiscard]] bool is_suspended() const {
    return map_verdict_ != MapVerdict::Member && is_suspended_for(list_voters());
  }

 private:
  // Ends any campaign, and leaves another candidate the time to win.
  void postpone_campaign();
  // Call after a term or a vote was appended to the WAL. No later election gets this replica's
  // support until the other voters, with disks like its own, have had the time to vote.
  void begin_voting_period();
  [[nodiscard]] bool is_in_voting_period();
  // V8: those of the last view, and the placed nodes that have found this log current.
  [[nodiscard]] std::vector<NodeId> list_voters() const;
  [[nodiscard]] bool is_yielding_to_intact_replicas() const;
  [[nodiscard]] bool is_yielding_to_fitter_replicas() const;
  void start_pre_vote();
  void handle_pre_vote(NodeId sender, const VoteRequest& request, bool is_log_current);
  // F4. Returns true if the candidate will have this replica's whole log.
  bool send_missing_entries(NodeId candidate, const VoteRequest& request);
  void grant_pre_vote(NodeId candidate, const VoteRequest& request);
  void broadcast_request(VoteRequest request);
  void send_vote(NodeId candidate, Position view);
  [[nodiscard]] Duration draw_backoff(Duration base) const;

  const RaftEnvironment& environment_;
  RaftState& state_;
  const VoteRecordSource& records_;
  CandidateState& candidate_;
  bool is_pre_candidate_ = false;  // For the next term.
  bool is_candidate_ = false;      // In the current term.
  MapVerdict map_verdict_ = MapVerdict::Member;
  Instant campaign_time_;
  std::size_t attempt_count_ = 0;  // Since the replica last knew a leader.
  BatchNumber voting_batch_ = 0;   // Holds the term or the vote. 0 once that is durable.
  Instant voting_start_time_;
  Instant voting_end_time_;
  std::vector<Vote> pre_votes_;
  std::vector<Vote> votes_;
  std::map<NodeId, Trust> supporting_non_voters_;  // Since the replica last knew a leader.
};

}  // namespace tandemkv

#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "worker/checkpointer.h"

namespace tandemkv {

// SP2. From a leader: the receiver writes the shard back, and then returns this as a reply.
struct SplitRound {
  static constexpr MessageType type = MessageType::SplitRound;
  ShardId shard{};
  Term term = Term::None;
  std::uint64_t number = 0;
  bool is_reply = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.shard, self.term, self.number, self.is_reply);
  }
};

// The part of a split that concerns a node's replicas and its store. The moved keys are unavailable
// from the split entry until a majority has written the parent back, and has elected the child's
// leader. So the replicas write the parent back beforehand, and afterwards wait for no timer.
class ShardSplitter final : public SplitListener {
 public:
  ShardSplitter(const ShardEnvironment& environment, ReplicaSet& replicas,
                Checkpointer& checkpointer)
      : environment_(environment), replicas_(replicas), checkpointer_(checkpointer) {}

  // SP2. Call in each iteration while replica leads and should split. Returns Conflict, with the
  // reason, unless each member has just written it back.
  Status prepare_split(Replica& replica);
  void handle_message(NodeId sender, const SplitRound& round);
  // SP7: keeps the request until the node has created the child that it names.
  void hold_vote_request(NodeId sender, VoteRequest request);
  // SP6: as prepare_snapshot, for a replica that has moved away after the splits of its shard.
  bool prepare_erasure(ShardId shard);
  // Call in each iteration.
  void run_pending_work();

  void handle_split(ShardId shard) override { parents_.try_emplace(shard); }
  bool prepare_snapshot(ShardId shard, const std::vector<KeyHash>& split_hashes) override;

 private:
  // A leader's rounds.
  struct Preparation {
    SplitRound round;
    std::set<NodeId> awaited_nodes;
    std::size_t round_count = 0;  // Since the members were last ready.
    Instant round_time;           // Its start.
    Instant send_time;
    Instant ready_end_time;
    Instant next_attempt_time;
    Duration backoff{};
  };
  // A member's part in a round.
  struct WriteBack {
    NodeId leader = NodeId::None;
    SplitRound round;
    bool has_started = false;
    bool has_replied = false;
    StoreBatchNumber last_batch = 0;  // 0 until it has been submitted.
    Instant end_time;                 // Until then, the split entry may follow the reply.
  };
  // A parent's state after a split, which waits for the WAL.
  struct Capture {
    ShardMetadata metadata;
    BatchNumber wal_batch = 0;
  };
  struct HeldRequest {
    NodeId sender = NodeId::None;
    BootId boot_id = BootId::None;
    VoteRequest request;
  };

  void send_round();
  // Returns true once the replica has applied every split of its shard.
  bool repeat_lost_splits(Replica& replica);
  // These two return false once nothing remains to do.
  bool continue_write_back();
  bool continue_creation(Replica& parent, std::optional<Capture>& capture);

  const ShardEnvironment& environment_;
  ReplicaSet& replicas_;
  Checkpointer& checkpointer_;
  Preparation preparation_;
  std::optional<WriteBack> write_back_;
  std::map<ShardId, std::optional<Capture>> parents_;  // Those with unstored children.
  std::optional<HeldRequest> held_request_;
  std::size_t followed_split_count_ = 0;
  BatchNumber empty_child_batch_ = 0;  // Has the trust of the last child without a state.
};

}  // namespace tandemkv

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "client/node_links.h"
#include "client/shard_router.h"
#include "common/quorum.h"
#include "wire/messages.h"

namespace tandemkv {

// The distinct voters of one view that have accepted a witness record or answered a probe.
class ReplicaPoll {
 public:
  // Discards all answers. With an unset view, the poll counts nothing.
  void reset_poll(Position view = {}, const std::vector<NodeLink*>& voters = {});
  // Ignores a repeated answer, and one from outside the view.
  void add_answer(const NodeLink& sender, Trust trust);
  // A witness has rejected the record, or cannot be reached. It may still answer.
  void add_rejection() { ++rejection_count_; }

  [[nodiscard]] Position get_view() const { return view_; }
  [[nodiscard]] const auto& get_silent_voters() const { return silent_voters_; }
  [[nodiscard]] bool has_superquorum() const;  // S3.
  [[nodiscard]] bool expects_superquorum() const;
  [[nodiscard]] bool has_quorum() const;  // S5: the leader had not been replaced.

 private:
  Position view_;
  std::size_t voter_count_ = 0;
  std::size_t rejection_count_ = 0;
  absl::InlinedVector<NodeLink*, 6> silent_voters_;
  QuorumCounter counter_;
};

// Decides which strong writes go to the witnesses (S3).
class WitnessPolicy {
 public:
  WitnessPolicy(ClientContext& context, NodeLinks& links) : context_(context), links_(links) {}

  // Also starts to connect to the voters of route.
  bool is_fast_path_possible(const ShardRoute& route, const ClientRequest& request);
  // The leader has hinted that the cells of request are contended.
  void record_contention(const ClientRequest& request);

 private:
  // Fills operations_, unless request is malformed or too large for a witness.
  bool decode_small_request(const ClientRequest& request);

  ClientContext& context_;
  NodeLinks& links_;
  absl::flat_hash_map<std::uint64_t, Instant> hint_deadlines_;  // By key and field.
  std::vector<Operation> operations_;                           // Scratch space.
};

}  // namespace tandemkv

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
  // Ignores a repeated answer, and one from outside the view. time_ms is that of a witness record.
  void add_answer(const NodeLink& sender, Trust trust, std::int64_t time_ms = 0);

  [[nodiscard]] Position get_view() const { return view_; }
  [[nodiscard]] const auto& get_silent_voters() const { return silent_voters_; }
  // S3, X5. Counts only the answers from before deadline_ms, unless that is 0.
  [[nodiscard]] bool has_superquorum(std::int64_t deadline_ms) const;
  [[nodiscard]] bool has_quorum() const;  // S5: the leader had not been replaced.

 private:
  Position view_;
  std::size_t voter_count_ = 0;
  absl::InlinedVector<NodeLink*, 6> silent_voters_;
  absl::InlinedVector<std::int64_t, 6> answer_times_ms_;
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
  ClientContext& context_;
  NodeLinks& links_;
  absl::flat_hash_map<std::uint64_t, Instant> hint_deadlines_;  // By key and field.
  std::vector<Operation> operations_;                           // Scratch space.
};

}  // namespace tandemkv

#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "checker/model.h"
#include "checker/order_graph.h"

namespace tandemkv::checker {

// Derives orders between requests from the versions of a cell and their readers.
//
// A request that observes and writes a cell directly follows its source. Such versions form a
// chain, and two chains never interleave. So if the first write of chain X precedes any write or
// linearizable read of chain Y, then every write and read of X precedes the first write of Y.
class VersionOrder {
 public:
  VersionOrder(Model& model, OrderGraph& graph);

  void add_orders(Index cell);

 private:
  struct VersionState {
    Index predecessor = no_index;
    Index successor = no_index;
    Index witness = no_index;  // The request whose list result shows the predecessor.
    Index chain = no_index;
    Index chain_offset = 0;
    Index join_node = no_index;
    absl::InlinedVector<Index, 2>
        members;  // The writer, and linearizable readers that don't write.
    Timestamp max_latest = Timestamp::min();  // Over the members.
  };
  struct Chain {
    Timestamp head_latest;
    Index head;
    Index tail;
    Index last_member;  // The member of tail with the greatest `earliest`.

    auto operator<=>(const Chain&) const = default;
  };

  VersionState& get_state(Index version) { return states_[state_indexes_[version]]; }
  void add_member(Index version, Index request);
  void add_observation(const Observation& observation);
  void build_chains();
  void order_chains_by_time();
  void add_causal_order(const CausalOrder& order);
  void order_versions(Index before, Index after, OrderReason reason);
  [[nodiscard]] Timestamp get_last_start(const Chain& chain) const;

  Model& model_;
  OrderGraph& graph_;
  Index cell_ = 0;
  std::vector<Index> state_indexes_;  // By version: its index in Cell::versions.
  std::vector<VersionState> states_;
  std::vector<Chain> chains_;
};

}  // namespace tandemkv::checker

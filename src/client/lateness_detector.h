#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/types.h"

namespace tandemkv {

// B2: tells whether the client's own machine delays its replies. An overload begins at the busiest
// nodes, while the others still answer promptly. A starved machine delays the replies of all.
class LatenessDetector {
 public:
  void record_reply(NodeId node, bool is_late) {
    if (!is_late) {
      late_nodes_.clear();
    } else if (!is_client_late() && std::ranges::count(late_nodes_, node) == 0) {
      late_nodes_.push_back(node);
    }
  }
  [[nodiscard]] bool is_client_late() const { return late_nodes_.size() == min_node_count; }

 private:
  // Fewer nodes can well be all the nodes of an overloaded cluster.
  static constexpr std::size_t min_node_count = 8;

  absl::InlinedVector<NodeId, min_node_count> late_nodes_;  // Since the last prompt reply.
};

}  // namespace tandemkv

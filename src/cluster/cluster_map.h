#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/config.h"
#include "common/types.h"

namespace tandemkv {

struct MapNode {
  NodeId id = NodeId::None;
  std::string address;
  std::string zone;

  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.address, self.zone); }
};

// Where replicas should be. Each shard's leader moves its view toward this, one voter at a time.
struct ClusterMap {
  std::uint64_t version = 0;  // 0 for the initial map.
  std::vector<MapNode> nodes;
  // Indexed by shard, the metadata shard last. The first node of each is the preferred leader.
  std::vector<std::vector<NodeId>> placement;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.version, self.nodes, self.placement);
  }
};

// Deterministic. The placement depends only on the counts and on the founders' ids and zones.
ClusterMap make_initial_map(const ClusterConfig& config);

}  // namespace tandemkv

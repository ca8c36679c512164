#pragma once

#include <cstdint>
#include <string>

#include "cluster/cluster_map.h"
#include "wire/messages.h"

namespace tandemkv {

// The answer to a Hello without a target: what a client needs in place of a configuration file.
struct ClusterDescription {
  static constexpr MessageType type = MessageType::ClusterDescription;
  std::string name;
  std::uint32_t shard_count = 0;
  std::uint32_t replica_count = 0;
  bool is_network_trusted = false;
  ClusterMap map;  // With the addresses at which the sender reaches the nodes.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.name, self.shard_count, self.replica_count, self.is_network_trusted, self.map);
  }
};

}  // namespace tandemkv

#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "tandemkv/status.h"

namespace tandemkv {

// A shard is concentrated if one machine or zone holds a majority of its replicas, although the
// nodes of the map, evacuated ones included, would allow a placement without that. The loss of that
// one machine or zone then stops a cluster that was built to survive it.
class FailureDomains {
 public:
  // map must outlive this object.
  explicit FailureDomains(const ClusterMap& map);

  // Names the machine or zone. Returns an empty string unless members are concentrated.
  [[nodiscard]] std::string describe_concentration(const std::vector<NodeId>& members) const;
  // By the placement of the map, the metadata shard included.
  [[nodiscard]] std::size_t count_concentrated_shards() const;

 private:
  const ClusterMap& map_;
  bool can_spread_over_hosts_ = false;
  bool can_spread_over_zones_ = false;
};

// Fails if the undrained nodes of previous_map allow a placement that survives the loss of any one
// machine or zone, and those of map do not, either with or without the lost nodes.
Status check_remaining_tolerance(const ClusterMap& previous_map, const ClusterMap& map);

}  // namespace tandemkv

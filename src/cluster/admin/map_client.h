#pragma once

#include <vector>

#include "cluster/admin/admin_client.h"
#include "cluster/map_change.h"

namespace tandemkv {

// Reads and changes the cluster map through any one node that answers. Each success adds the nodes
// of the map to the addresses of the AdminClient.
class MapClient {
 public:
  explicit MapClient(AdminClient& admin) : admin_(admin) {}

  // Returns one node's copy, which may be slightly old, and is available without a majority.
  // node is the one to ask first.
  Result<ClusterMap> fetch_map(NodeId node = NodeId::None);
  // Chooses the contact anew, which waits for every silent node.
  Result<ClusterMap> fetch_newest_map();
  // Returns the map after the changes.
  Result<ClusterMap> change_map(const std::vector<MapChange>& changes);

 private:
  Result<ClusterMap> request_map(AdminCall call, Duration timeout);
  Result<ClusterMap> request_from_contact(AdminCall& call, Duration timeout);

  AdminClient& admin_;
  NodeId contact_ = NodeId::None;
};

}  // namespace tandemkv

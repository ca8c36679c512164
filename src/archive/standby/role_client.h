#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "cluster/admin/admin_client.h"
#include "cluster/cluster_map.h"
#include "common/shard_role.h"

namespace tandemkv {

// Sends "set_role" to the leaders of shards. Not thread-safe.
class RoleClient {
 public:
  explicit RoleClient(const AdminClient& admin, Duration timeout = std::chrono::seconds(15))
      : admin_(admin.open_sibling()), timeout_(timeout) {}

  [[nodiscard]] AdminClient& get_admin() const { return *admin_; }
  // Takes the newest map of any node.
  Result<ShardTable> fetch_shard_table();
  // Returns Conflict if the shard's hashes are not those of table, which a split has outdated.
  // As of the last fetch_shard_table.
  [[nodiscard]] ClusterVersion get_cluster_version() const { return map_.cluster_version; }
  Result<RoleState> read_role(const ShardTable& table, ShardId shard);
  // Returns Conflict unless the shard still has state. Either way, state becomes the present one.
  // Precondition: no other change has the cursor of detail.
  Status change_role(ShardId shard, RoleState& state, RoleDetail detail,
                     std::string_view effects = {});

 private:
  Status refresh_map();
  // Tries the replicas in turn. A repeated change has no second effect.
  Result<RoleState> call_leader(ShardId shard, std::string payload);
  Result<std::string> call_node(const std::vector<AdminCall>& calls);

  std::unique_ptr<AdminClient> admin_;
  Duration timeout_;
  ClusterMap map_;
  std::map<ShardId, NodeId> leaders_;  // They are tried first.
  std::set<NodeId> silent_nodes_;      // Their last call has timed out, so they are tried last.
};

Status make_role_conflict(ShardId shard);

// CB14: it stays the same across splits, and changes if any shard is unfenced. 0 if a shard has no
// FenceLabel.
std::uint64_t compute_fence_digest(const std::set<std::uint64_t>& fence_ids);

// CB14: gives every shard the role, as far as it has a leader. The result names one that has not.
// request is the fence request that an archiver applies, without a fence_id. Returns the
// digest of the fence.
Result<std::uint64_t> set_cluster_role(RoleClient& client, ShardRole role,
                                       std::optional<FenceLabel> request = {});

}  // namespace tandemkv

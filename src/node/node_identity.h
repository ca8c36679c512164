#pragma once

#include <functional>
#include <optional>

#include "cluster/cluster_creation.h"
#include "common/cluster_id.h"
#include "node/map_follower.h"
#include "store/record_store.h"
#include "wal/group_commit.h"
#include "wire/messages.h"
#include "worker/replica_set.h"

namespace tandemkv {

// The cluster to which a node's disk belongs (N1 to N5). Its id is that of the stored cluster map.
// A node without one is empty: it has a disk id instead, and its replicas do not run.
class NodeIdentity {
 public:
  NodeIdentity(NodeId node_id, RecordStore& store, GroupCommit& group_commit, ReplicaSet& replicas,
               MapFollower& map_follower);

  // Call after recovery. Adds to batch what must be durable before the node listens.
  // An empty node takes new_disk_id unless it has stored one and has lost no state.
  void recover_disk_id(DiskId new_disk_id, bool has_lost_state, StoreBatch& batch);

  [[nodiscard]] ClusterId get_cluster_id() const { return replicas_.get_map().cluster_id; }
  // True once the node has chosen a cluster, which may not be durable yet.
  [[nodiscard]] bool has_chosen_cluster() const {
    return joining_map_ || get_cluster_id() != ClusterId::None;
  }
  [[nodiscard]] bool is_founder_of(const ClusterMap& map) const;
  [[nodiscard]] IdentityReport make_report() const;

  // Stores map, and then follows it. Does nothing if has_chosen_cluster().
  void join_cluster(ClusterMap map);
  // Stores and follows map if it is a later version of the current one.
  void update_map(ClusterMap map);
  // The same for the stored settings alone.
  void update_settings(StoredSettings settings);
  // J1: the same for the cluster version alone. It ignores one that this program lacks.
  void raise_cluster_version(ClusterVersion version);
  // Call after GroupCommit::release_messages.
  void run_pending_work();
  // Replaces an unreadable stored map, unless a newer one is about to be written.
  void rewrite_stored_map();

  // N3: true if hello comes from a node or a client of another cluster.
  [[nodiscard]] bool is_other_cluster(const Hello& hello) const;

 private:
  const NodeId node_id_;
  RecordStore& store_;
  GroupCommit& group_commit_;
  ReplicaSet& replicas_;
  MapFollower& map_follower_;
  DiskId disk_id_ = DiskId::None;
  DiskId start_id_ = DiskId::None;            // This process drew it.
  std::optional<ClusterMap> joining_map_;     // Changes the node's cluster id once it is durable.
  std::optional<BatchNumber> awaited_batch_;  // The WAL batch after which joining_map_ is stored.
};

}  // namespace tandemkv

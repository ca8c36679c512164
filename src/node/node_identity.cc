#include "node/node_identity.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "common/cluster_id.h"
#include "common/instrumentation.h"
#include "migration/legacy_cluster_id.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

void add_map(StoreBatch& batch, const ClusterMap& map) {
  encode_fields(batch.pairs, StorePair{cluster_map_store_key, encode_to_string(map)});
}

}  // namespace

NodeIdentity::NodeIdentity(NodeId node_id, RecordStore& store, GroupCommit& group_commit,
                           ReplicaSet& replicas, MapFollower& map_follower)
    : node_id_(node_id),
      store_(store),
      group_commit_(group_commit),
      replicas_(replicas),
      map_follower_(map_follower) {}

void NodeIdentity::recover_disk_id(DiskId new_disk_id, bool has_lost_state, StoreBatch& batch) {
  if (get_cluster_id() != ClusterId::None) {
    return;
  }
  const std::optional<std::string> stored = store_.read_value(disk_id_store_key);
  start_id_ = new_disk_id;
  disk_id_ = !stored || has_lost_state ? new_disk_id : decode_trusted<DiskId>(*stored);
  encode_fields(batch.pairs, StorePair{disk_id_store_key, encode_to_string(disk_id_)});
}

void NodeIdentity::rewrite_stored_map() {
  if (!joining_map_ && get_cluster_id() != ClusterId::None) {
    StoreBatch batch;
    add_map(batch, replicas_.get_map());
    store_.write_batch(std::move(batch), [] {});
  }
}

bool NodeIdentity::is_founder_of(const ClusterMap& map) const {
  return absl::c_linear_search(map.founding_disks, disk_id_);
}

IdentityReport NodeIdentity::make_report() const {
  return {get_cluster_id(),
          disk_id_,
          hash_placement(replicas_.get_initial_placement()),
          replicas_.get_map().legacy_nodes,
          current_cluster_version,
          start_id_};
}

void NodeIdentity::join_cluster(ClusterMap map) {
  if (has_chosen_cluster()) {
    return;
  }
  Trust trust = Trust::Excluded;
  if (is_founder_of(map)) {
    // After a restart since the creation, the disk may be a copy from before it first joined.
    trust =
        absl::c_linear_search(map.founding_disks, start_id_) ? Trust::Verified : Trust::Unverified;
  }
  joining_map_ = std::move(map);
  awaited_batch_ = 0;
  // The initial voters hold the first election, even if the map has moved the shard since.
  const Placement& placement = replicas_.get_initial_placement();
  for (std::uint32_t shard = 0; shard < placement.size(); ++shard) {
    if (!absl::c_linear_search(placement[shard], node_id_)) {
      continue;
    }
    if (Replica& replica = replicas_.open_replica(ShardId{shard});
        replica.get_term() == Term::None) {
      replica.get_raft().set_initial_trust(trust);
      awaited_batch_ = group_commit_.get_open_batch();
    }
  }
  COVER_BRANCH("N2_cluster_chosen");
}

void NodeIdentity::update_map(ClusterMap map) {
  const ClusterMap& current_map = replicas_.get_map();
  if (joining_map_ || get_cluster_id() == ClusterId::None || map.version <= current_map.version ||
      !map.has_shards_of(replicas_.get_shard_table()) ||
      !map.accepts_node(node_id_, get_cluster_id())) {
    return;
  }
  map.founding_disks = current_map.founding_disks;
  map.cluster_version = std::max(map.cluster_version, current_map.cluster_version);
  if (map.settings.version < current_map.settings.version) {
    map.settings = current_map.settings;
  }
  if (map.cluster_id != get_cluster_id()) {
    COVER_BRANCH("N5_id_received");
    joining_map_ = std::move(map);
    awaited_batch_ = 0;
    run_pending_work();
    return;
  }
  StoreBatch batch;
  add_map(batch, map);
  store_.write_batch(std::move(batch), [] {});
  map_follower_.follow_map(std::move(map));
}

void NodeIdentity::update_settings(StoredSettings settings) {
  // A node without an id gets the settings together with it.
  if (get_cluster_id() > ClusterId::Legacy &&
      settings.version > replicas_.get_map().settings.version) {
    ClusterMap map = replicas_.get_map();
    map.settings = std::move(settings);
    map_follower_.follow_map(std::move(map));
    rewrite_stored_map();
  }
}

void NodeIdentity::raise_cluster_version(ClusterVersion version) {
  if (!joining_map_ && get_cluster_id() != ClusterId::None &&
      version > replicas_.get_map().cluster_version && version <= current_cluster_version) {
    ClusterMap map = replicas_.get_map();
    map.cluster_version = version;
    map_follower_.follow_map(std::move(map));
    rewrite_stored_map();
  }
}

// The disk id goes with the map's arrival, so a founder's trust must be durable before that.
void NodeIdentity::run_pending_work() {
  if (!joining_map_ || !awaited_batch_ || !group_commit_.is_durable(*awaited_batch_)) {
    return;
  }
  awaited_batch_.reset();
  StoreBatch batch;
  add_map(batch, *joining_map_);
  encode_fields(batch.pairs, StorePair{disk_id_store_key, {}});
  store_.write_batch(std::move(batch), [this, map = *joining_map_]() mutable {
    COVER_BRANCH("N2_cluster_joined");
    spdlog::info("node {} now belongs to {}", node_id_, describe_cluster(map.cluster_id));
    disk_id_ = start_id_ = DiskId::None;
    joining_map_.reset();
    map_follower_.follow_map(std::move(map));
  });
}

bool NodeIdentity::is_other_cluster(const Hello& hello) const {
  const ClusterMap& map = replicas_.get_map();
  if (map.cluster_id == ClusterId::None || map.accepts_node(hello.sender, hello.cluster_id) ||
      is_hello_of_upgrade(map, hello)) {
    return false;
  }
  const bool is_link = hello.sender != NodeId::None;
  return is_link || hello.cluster_id != ClusterId::None;
}

}  // namespace tandemkv

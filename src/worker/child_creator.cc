#include "worker/child_creator.h"

#include <utility>
#include <vector>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// SP6. An old copy of a disk repeats the split, and has forgotten what the child has promised
// since. Only the boot that the view names knows that this is its first time.
HardState make_child_hard_state(const Replica& parent, const ChildShard& child,
                                const Member& member) {
  const HardState& parent_state = parent.get_raft_state().get_hard_state();
  HardState state{.shard = child.shard,
                  .term = child.metadata.position.term,
                  .epoch = parent_state.epoch,
                  .is_excluded = parent_state.is_excluded,
                  .verified_boot_id = parent_state.verified_boot_id == member.boot_id
                                          ? member.boot_id
                                          : BootId::None,
                  .is_damaged = parent_state.is_damaged,
                  .store_generation = child.metadata.generation,
                  .marker_lifetime_s = parent_state.marker_lifetime_s};
  state.is_exclusion_revocable = parent_state.is_exclusion_revocable;
  return state;
}

// SP10. With one replica, only a repeated split finds its child in the map. If the child has moved,
// or is moving, a verified copy on this node would be a second leader.
bool may_run_elsewhere(const ShardEnvironment& environment, const ClusterMap& map, ShardId child) {
  return environment.replica_count == 1 && to_integer(child) < map.placement.size() &&
         (map.placement[to_integer(child)] != std::vector{environment.node_id} ||
          map.find_move(child) != nullptr);
}

}  // namespace

std::function<void()> store_children(const ShardEnvironment& environment, ReplicaSet& replicas,
                                     Replica& parent, LogIndex index, ByteBuffer& pairs) {
  std::vector<std::pair<ChildShard, std::string>> children;  // With their cell integrity.
  for (ChildShard& child : parent.get_state().take_children(index)) {
    // A transfer has read the child's cells, and would end with metadata that lacks them.
    if (ShardLeader* const leader = parent.get_leader()) {
      leader->get_snapshot_transfers().end_transfers();
    }
    replicas.add_known_splits(child.control_state.get_split().split_hashes);
    const Member* const member = child.control_state.get_view().find_member(environment.node_id);
    // Otherwise the child's cells become stale here. A replica that exists gets a snapshot.
    if (member == nullptr || !replicas.begin_creation(child.shard)) {
      COVER_BRANCH("SP5_child_skipped");
      continue;
    }
    COVER_BRANCH("SP5_child_submitted");
    child.metadata.generation = environment.store.allocate_generation(0);
    HardState hard_state = make_child_hard_state(parent, child, *member);
    if (may_run_elsewhere(environment, replicas.get_map(), child.shard)) {
      hard_state.verified_boot_id = BootId::None;
    }
    child.metadata.initial_hard_state = encode_to_string(hard_state);
    environment.shared_generations.set_cells(child.shard, child.metadata.shared_cells);
    std::string integrity = parent.get_integrity().encode_state(child.metadata.generation);
    encode_fields(pairs,
                  StorePair{get_shard_metadata_key(child.shard), encode_to_string(child.metadata)},
                  StorePair{get_integrity_key(child.shard), integrity});
    children.emplace_back(std::move(child), std::move(integrity));
  }
  return [&replicas, &parent, children = std::move(children)] {
    for (const auto& [child, integrity] : children) {
      COVER_BRANCH("SP5_child_created");
      Replica& replica = replicas.finish_creation(child.shard);
      replica.get_state().recover_metadata(child.metadata);
      replica.get_integrity().decode_state(integrity);
      // D8: the parent may have found damage while the batch was being written.
      if (parent.get_integrity().has_damage()) {
        replica.get_integrity().record_damage(parent.get_integrity().get_condition());
      }
      replica.get_raft().start_child(parent.get_leader() != nullptr);
    }
  };
}

}  // namespace tandemkv

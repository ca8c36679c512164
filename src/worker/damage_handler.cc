#include "worker/damage_handler.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

std::uint64_t get_generation_number(Replica& replica) {
  return std::uint64_t{replica.get_state().get_generation()} + 1;
}

// A store batch can wait for a long time, as on a full disk, and a restart would then lose it.
void write_diverged_generation(Replica& replica, std::uint64_t generation_number) {
  RaftState& state = replica.get_raft().get_state();
  if (HardState hard_state = state.get_hard_state();
      std::exchange(hard_state.diverged_generation_number, generation_number) !=
      generation_number) {
    state.set_hard_state(hard_state);
  }
}

}  // namespace

DamageHandler::DamageHandler(const ShardEnvironment& environment, ReplicaSet& replicas,
                             Checkpointer& checkpointer)
    : environment_(environment), replicas_(replicas), checkpointer_(checkpointer) {
  environment.store.damage_handler = std::bind_front(&DamageHandler::handle_failed_read, this);
}

void DamageHandler::mark_replica(Replica& replica, CellCondition condition,
                                 std::string_view cause) {
  if (replica.get_integrity().record_damage(condition)) {
    if (condition == CellCondition::Diverged) {
      write_diverged_generation(replica, get_generation_number(replica));
    }
    ++environment_.counters.damaged_replicas;
    spdlog::error("the replica of shard {} on node {} is damaged: {}", replica.get_shard(),
                  environment_.node_id, cause);
  }
}

// A child that does not exist yet inherits the condition, in store_children.
void DamageHandler::mark_diverged_cells(Replica& replica, LogIndex index, std::string_view cause) {
  mark_replica(replica, CellCondition::Diverged, cause);
  const ShardTable& shards = environment_.shards;
  for (const SplitRecord& split : replica.get_state().get_committed().get_split().children) {
    if (split.index < index) {
      continue;
    }
    // The node's table may not have the child yet.
    std::vector<ShardId> descendants = {shards.get_child(split.number)};
    if (shards.has_shard(descendants.front())) {
      descendants = shards.list_descendants(descendants.front());
    }
    for (const ShardId shard : descendants) {
      if (Replica* const descendant = replicas_.find_replica(shard);
          descendant != nullptr && descendant->get_state().get_cache().get_generation_prefix() ==
                                       replica.get_state().get_cache().get_generation_prefix()) {
        mark_replica(*descendant, CellCondition::Diverged,
                     fmt::format("it has cells of shard {}, and {}", replica.get_shard(), cause));
      }
    }
  }
}

void DamageHandler::mark_outvoted_replica(Replica& replica, LogIndex marker_index) {
  COVER_BRANCH("D3_replica_diverged");
  mark_diverged_cells(replica, marker_index,
                      "its state hash differs from that of the other replicas");
}

void DamageHandler::run_timers() {
  if (environment_.counters.bad_entries == 0) [[likely]] {
    return;
  }
  for (Replica* const replica : replicas_.get_replicas()) {
    if (const LogIndex index = replica->take_bad_applied_index(); index != 0) {
      mark_diverged_cells(*replica, index,
                          fmt::format("its applied entry at index={} has a wrong checksum", index));
    }
  }
}

// An unlogged conflict ends last, so that no crash leaves an outvoted replica without either mark.
void DamageHandler::apply_verdict(Replica& replica, const ScrubRequest& verdict, std::uint64_t hash,
                                  LogIndex marker_index) {
  const bool is_agreed = !verdict.hash_mismatch.is_set();
  if (is_agreed && hash == verdict.agreed_hash) {
    COVER_BRANCH("D3_replica_confirmed");
    replica.get_integrity().record_confirmation(verdict.verdict_time_ms, marker_index);
    write_diverged_generation(replica, 0);
  } else if (is_agreed) {
    mark_outvoted_replica(replica, marker_index);
  }
  replica.get_integrity().apply_unlogged_verdict(verdict.hash_mismatch, verdict.has_all_members);
}

void DamageHandler::recover_divergence(Replica& replica) {
  if (replica.get_raft_state().get_hard_state().diverged_generation_number ==
      get_generation_number(replica)) {
    replica.get_integrity().record_damage(CellCondition::Diverged);
  }
}

void DamageHandler::handle_failed_read(std::string_view key, const Status& error) {
  const std::optional<KeyOwner> owner = find_key_owner(key);
  if (owner && owner->generation) {
    // After a split, several replicas can have records in the damaged block.
    for (Replica* const replica : replicas_.get_replicas()) {
      if (key.starts_with(replica->get_state().get_cache().get_generation_prefix())) {
        COVER_BRANCH("D1_cells_unreadable");
        mark_replica(*replica, CellCondition::Unreadable, error.message);
      }
    }
    return;
  }
  COVER_BRANCH("D1_metadata_unreadable");
  spdlog::error("node {} replaces damaged metadata from its memory: {}", environment_.node_id,
                error.message);
  rewrite_metadata();
}

// The damaged table stays, so the lookup of every key must end in a newer one. That includes the
// absent keys, which a start reads too.
void DamageHandler::rewrite_metadata() {
  checkpointer_.request_all_metadata();
  has_node_key_damage_ = true;
  if (std::exchange(is_rewriting_metadata_, true)) {
    return;
  }
  StoreBatch deletions;
  for (ShardId shard{}; environment_.shards.has_shard(shard); shard = get_successor(shard)) {
    if (Replica* const replica = replicas_.find_replica(shard)) {
      replica->get_integrity().write_to_store();
    } else {
      encode_fields(deletions.pairs, StorePair{get_shard_metadata_key(shard), {}},
                    StorePair{get_integrity_key(shard), {}});
    }
  }
  if (replicas_.get_map().cluster_id != ClusterId::None) {
    encode_fields(deletions.pairs, StorePair{disk_id_store_key, {}});
  }
  environment_.store.write_batch(std::move(deletions), [this] { is_rewriting_metadata_ = false; });
}

}  // namespace tandemkv

// The part of Node that rebuilds its state from the store and the WAL.

#include <spdlog/spdlog.h>

#include "common/cluster_id.h"
#include "common/keys.h"
#include "node/node.h"
#include "storage/store_keys.h"

namespace tandemkv {
namespace {

// Gives expected the stored version and WAL cursor.
Status check_metadata(std::string_view bytes, NodeMetadata& expected) {
  constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
  NodeMetadata stored;
  const bool is_decoded = decode_fields(bytes, stored);
  if (!is_decoded || stored.version < legacy_data_format_version ||
      stored.version > data_format_version) {
    return make_error(invalid,
                      "the data directory has format version {}; this program reads {} and {}",
                      stored.version, legacy_data_format_version, data_format_version);
  }
  if (stored.cluster_name != expected.cluster_name || stored.node != expected.node) {
    return make_error(invalid,
                      "the data directory belongs to node {} of cluster {}, not node {} of {}",
                      stored.node, quote_bytes(stored.cluster_name), expected.node,
                      quote_bytes(expected.cluster_name));
  }
  if (stored.shard_count != expected.shard_count) {
    return make_error(invalid, "shard_count={} differs from the data directory's shard_count={}",
                      expected.shard_count, stored.shard_count);
  }
  if (stored.placement_hash != expected.placement_hash) {
    return make_error(
        invalid,
        "replica_count, or the ids, zones or hosts of the founding nodes, differ from "
        "those that the data directory was created with");
  }
  expected.version = stored.version;
  expected.wal_cursor = stored.wal_cursor;
  return {};
}

}  // namespace

Result<std::unique_ptr<Node>> Node::open_node(ClusterConfig config, NodeId id,
                                              NodeEnvironment environment) {
  std::unique_ptr<Node> node(new Node(std::move(config), id, environment));
  if (Status status = node->recover_state(); !status.is_ok()) {
    return status;
  }
  return node;
}

Status Node::recover_state() {
  NodeMetadata metadata{data_format_version, config.name, node_id, config.shard_count,
                        placement_hash_};
  if (const std::optional<std::string> stored = store.read_value(node_metadata_key)) {
    if (Status status = check_metadata(*stored, metadata); !status.is_ok()) {
      return status;
    }
  }
  const std::optional<std::string> map = store.read_value(cluster_map_store_key);
  follow_map(map ? decode_trusted<ClusterMap>(*map) : get_cluster_map());
  for (ShardId shard{}; shard <= config.get_metadata_shard(); shard = get_successor(shard)) {
    if (const std::optional<std::string> stored = store.read_value(get_shard_metadata_key(shard))) {
      Replica& replica = replicas_.open_replica(shard);
      replica.state.install_metadata(decode_trusted<ShardMetadata>(*stored));
      replica.checkpoint_index = replica.state.get_commit_index();
      replica.has_stale_generation = replica.state.get_generation() > 0;
    }
  }
  const Result<WalRecovery> recovery =
      wal_.recover_frames(metadata.wal_cursor, BootId{random() | 1},
                          [this](std::string_view payload) { recover_record(payload); });
  if (!recovery.is_ok()) {
    return recovery.get_status();
  }
  boot_id = recovery->boot_id;
  StoreBatch startup_batch;
  const bool is_upgrade =
      std::exchange(metadata.version, data_format_version) != data_format_version;
  if (is_upgrade) {
    encode_fields(startup_batch.pairs, StorePair{node_metadata_key, encode_to_string(metadata)});
  }
  checkpointer_.emplace(*this, wal_, replicas_, std::move(metadata));
  damage_handler_ = std::make_unique<DamageHandler>(*this, replicas_, *checkpointer_, identity_);
  scrub_worker_ = std::make_unique<ScrubWorker>(*this, replicas_, *checkpointer_, *damage_handler_);
  for (Replica* replica : get_replicas()) {
    replica->integrity.read_from_store();
    replica->newest_cell_index = replica->state.log.get_last_index();
  }

  // V3. The first checkpoint moves the cursor and stores the exclusions in one step.
  needs_first_checkpoint_ =
      recovery->condition == WalCondition::Empty || recovery->condition == WalCondition::Damaged;
  if (needs_first_checkpoint_) {
    request_checkpoint();
  }
  if ((recovery->condition == WalCondition::Damaged || store.has_lost_contents()) &&
      !IS_MUTATED("V3_keep_damaged_disk")) {
    COVER_BRANCH("V3_damaged_disk");
    spdlog::warn("node {} has a corrupt or old disk; its replicas catch up before they count",
                 node_id);
    for (Replica* replica : get_replicas()) {
      HardState hard_state = replica->state.get_hard_state();
      hard_state.is_excluded = true;
      hard_state.is_damaged = true;
      hard_state.term = std::max(hard_state.term,
                                 replica->state.log.get_position(replica->newest_cell_index).term);
      replica->state.set_hard_state(hard_state);
    }
  }

  if (is_upgrade) {
    identity_.upgrade_directory(startup_batch);
  }
  identity_.recover_disk_id(DiskId{random() | 1}, needs_first_checkpoint_, startup_batch);
  identity_poll_.emplace(config, node_id, clock, transport, identity_, random());
  spdlog::info("node {} {}", node_id,
               has_cluster() ? "belongs to " + describe_cluster(identity_.get_cluster_id())
                             : std::string(empty_node_message));
  is_writing_startup_batch_ = !startup_batch.pairs.is_empty();
  if (is_writing_startup_batch_) {
    store.write_batch(std::move(startup_batch), [this] { is_writing_startup_batch_ = false; });
  }
  return {};
}

void Node::recover_record(std::string_view payload) {
  if (get_frame_type<WalRecordType>(payload) == WalRecordType::Checkpoint) {
    return;
  }
  ShardId shard{};
  Decoder(payload.substr(1))(shard);
  replicas_.open_replica(shard).state.recover_record(payload);
  replicas_.trim_logs();
}

}  // namespace tandemkv

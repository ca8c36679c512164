#include "node/admin/snapshot_service.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "cluster/snapshot_replies.h"
#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr Duration snapshot_lifetime = std::chrono::seconds(60);
constexpr Duration max_pause = std::chrono::seconds(5);
constexpr std::size_t max_set_count = 16;
constexpr std::size_t chunk_bytes = 256 * kibibyte;

nlohmann::json describe_marker(ShardId shard, Position position) {
  return {{"shard", shard}, {"term", position.term}, {"index", position.index}};
}

nlohmann::json describe_hashes(const FrozenShard& frozen, const Result<ShardHashes>& hashes) {
  if (!hashes.is_ok()) {
    return {{"error", hashes.get_status().message}};
  }
  return {{"hash", fmt::format("{:016x}", hashes->state_hash)},
          {"cell_hash", hashes->cell_hash},
          {"transaction_hash", hash_bytes(encode_to_string(frozen.get_transactions()))},
          {"is_intact", frozen.is_intact}};
}

}  // namespace

SnapshotService::SnapshotService(Node& node, AdminHandlers& handlers) : node_(node) {
  // A marker that a replica meets later, while it catches up, has an expired label.
  const auto is_awaited = [this](ShardId, std::string_view label) { return sets_.contains(label); };
  const auto add_snapshot = [this](FrozenShard frozen) {
    if (const auto set = sets_.find(frozen.label); set != sets_.end() && frozen.is_exact) {
      const ShardId shard = frozen.shard;
      set->second.snapshots.emplace(shard, Snapshot{std::move(frozen)});
    }
  };
  node.get_worker().get_freezer().add_subscriber(is_awaited, add_snapshot);
  const auto add_handler = [&](const char* name, void (SnapshotService::*handle)(const Request&)) {
    handlers[name] = [this, handle](const nlohmann::json& arguments,
                                    const AdminResponder& responder) {
      const std::string label = arguments.at("label");
      if (handle == &SnapshotService::prepare_snapshots && sets_.size() < max_set_count) {
        sets_.try_emplace(
            label, SnapshotSet{.initial_checkpoint_count = node_.get_counters().checkpoints});
      }
      const auto set = sets_.find(label);
      if (set == sets_.end()) {
        responder.send_error(
            handle == &SnapshotService::prepare_snapshots
                ? make_error(ErrorCode::Overloaded,
                             "{} other backups, scans or comparisons are in progress",
                             max_set_count)
                : make_error(ErrorCode::Unavailable,
                             "snapshot {} has ended, after a restart, a closed connection or {} s "
                             "without use",
                             quote_bytes(label), snapshot_lifetime / std::chrono::seconds(1)));
        return;
      }
      set->second.expiry_time = node_.get_time() + snapshot_lifetime;
      set->second.connection = responder.get_connection();
      (this->*handle)({label, set->second, arguments, responder});
    };
  };
  add_handler("prepare_snapshots", &SnapshotService::prepare_snapshots);
  add_handler("pause_writes", &SnapshotService::pause_writes);
  add_handler("append_markers", &SnapshotService::append_markers);
  add_handler("list_snapshots", &SnapshotService::list_snapshots);
  add_handler("hash_snapshots", &SnapshotService::hash_snapshots);
  add_handler("read_transactions", &SnapshotService::read_transactions);
  add_handler("read_cells", &SnapshotService::read_cells);
  add_handler("release_snapshots", &SnapshotService::release_snapshots);
}

void SnapshotService::expire_snapshots() {
  release_sets([&](const SnapshotSet& set) { return set.expiry_time < node_.get_time(); });
}

void SnapshotService::handle_close(ConnectionId connection) {
  release_sets([&](const SnapshotSet& set) { return set.connection == connection; });
}

void SnapshotService::release_sets(const std::function<bool(const SnapshotSet&)>& is_released) {
  if (std::erase_if(sets_, [&](const auto& set) { return is_released(set.second); }) > 0 &&
      !pause_label_.empty() && !sets_.contains(pause_label_)) {
    pause_label_.clear();
    for (const Replica* replica : get_serving_leaders()) {
      replica->get_leader()->pause_writes(Duration::zero());
    }
  }
}

std::vector<Replica*> SnapshotService::get_serving_leaders() const {
  std::vector<Replica*> replicas = node_.get_replicas();
  std::erase_if(replicas, [](const Replica* replica) {
    return replica->get_leader() == nullptr || !replica->get_raft_leader()->is_serving();
  });
  return replicas;
}

// A marker writes all dirty cells of its shard in one step. A checkpoint before it writes most of
// them in slices.
void SnapshotService::prepare_snapshots(const Request& request) {
  const bool is_ready = node_.get_counters().checkpoints > request.set.initial_checkpoint_count;
  if (!is_ready) {
    node_.get_worker().request_checkpoint();
  }
  request.responder.send_json(
      {{"is_ready", is_ready}, {"has_leader", !get_serving_leaders().empty()}});
}

void SnapshotService::pause_writes(const Request& request) {
  const Duration timeout(request.arguments.at("timeout_us").get<Duration::rep>());
  pause_label_ = request.label;
  for (const Replica* replica : get_serving_leaders()) {
    replica->get_leader()->pause_writes(std::clamp(timeout, Duration::zero(), max_pause));
  }
  request.responder.send_json();
}

// With is_paused, marks only the shards that have been paused ever since pause_writes.
void SnapshotService::append_markers(const Request& request) {
  const bool is_paused = request.arguments.at("is_paused");
  const bool has_shard = request.arguments.contains("shard");
  const ShardId shard = request.arguments.value("shard", ShardId{});
  nlohmann::json markers = nlohmann::json::array();
  for (const Replica* replica : get_serving_leaders()) {
    ShardLeader& leader = *replica->get_leader();
    if (is_paused &&
        (pause_label_ != request.label || !replica->get_raft_leader()->is_paused_by_operator())) {
      continue;
    }
    if (has_shard ? replica->get_shard() == shard
                  : replica->get_shard() != node_.get_config().get_metadata_shard()) {
      markers.push_back(describe_marker(
          replica->get_shard(), {replica->get_term(), leader.append_marker(request.label)}));
    }
    if (is_paused) {
      leader.pause_writes(Duration::zero());
    }
  }
  const TimeBounds time = node_.get_cluster_clock().get_bounds();
  request.responder.send_json({{"markers", std::move(markers)},
                               {"time_ms", time.is_precise ? time.latest_ms : time.earliest_ms}});
}

void SnapshotService::list_snapshots(const Request& request) {
  nlohmann::json items = nlohmann::json::array();
  for (const auto& [shard, snapshot] : request.set.snapshots) {
    items.push_back(describe_marker(shard, snapshot.frozen.position));
    if (snapshot.hashes) {
      items.back().update(describe_hashes(snapshot.frozen, *snapshot.hashes));
    }
  }
  request.responder.send_json({{"snapshots", std::move(items)}});
}

void SnapshotService::hash_snapshots(const Request& request) {
  if (!request.set.is_hashing) {
    hash_next_snapshot(request.label);
  }
  list_snapshots(request);
}

void SnapshotService::hash_next_snapshot(const std::string& label) {
  SnapshotSet& set = sets_.at(label);
  const auto next = std::find_if(set.snapshots.begin(), set.snapshots.end(),
                                 [](const auto& item) { return !item.second.hashes; });
  set.is_hashing = next != set.snapshots.end();
  if (set.is_hashing) {
    std::make_shared<ShardHasher>(node_.get_store(), next->second.frozen)
        ->hash_all_chunks([this, label, shard = next->first](const Result<ShardHashes>& hashes) {
          const auto found = sets_.find(label);
          if (found != sets_.end() && found->second.snapshots.contains(shard)) {
            found->second.snapshots.at(shard).hashes = hashes;
            hash_next_snapshot(label);
          }
        });
  }
}

const FrozenShard* SnapshotService::find_frozen_shard(const Request& request) {
  const ShardId shard = request.arguments.at("shard");
  const auto found = request.set.snapshots.find(shard);
  if (found == request.set.snapshots.end()) {
    request.responder.send_error(
        make_error(ErrorCode::Unavailable, "no snapshot of shard {}", shard));
    return nullptr;
  }
  return &found->second.frozen;
}

void SnapshotService::read_transactions(const Request& request) {
  if (const FrozenShard* frozen = find_frozen_shard(request)) {
    request.responder.send_bytes(encode_to_string(frozen->get_transactions()));
  }
}

void SnapshotService::read_cells(const Request& request) {
  const auto decode_argument = [&](const char* name) {
    return absl::HexStringToBytes(request.arguments.at(name).get<std::string>());
  };
  const std::string key_prefix = decode_argument("key_prefix");
  const std::string cursor = decode_argument("cursor");
  if (const FrozenShard* frozen = find_frozen_shard(request)) {
    KeyRange range = get_key_prefix_range(frozen->generation_prefix, key_prefix);
    range.begin = std::clamp(frozen->generation_prefix + cursor, range.begin, range.end);
    node_.get_store().scan_range(std::move(range), chunk_bytes, frozen->snapshot,
                                 [responder = request.responder](Result<ScanResult> result) {
                                   if (!result.is_ok()) {
                                     responder.send_error(result.get_status());
                                     return;
                                   }
                                   result->next_key.erase(0, generation_prefix_bytes);
                                   responder.send_bytes(encode_to_string(
                                       CellsReply{result->pairs.get_view(), result->next_key}));
                                 });
  }
}

void SnapshotService::release_snapshots(const Request& request) {
  release_sets([&](const SnapshotSet& set) { return &set == &request.set; });
  request.responder.send_json();
}

}  // namespace tandemkv

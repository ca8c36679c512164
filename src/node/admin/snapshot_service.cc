#include "node/admin/snapshot_service.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/snapshot_replies.h"
#include "common/keys.h"
#include "shard/request/request_validation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr Duration snapshot_lifetime = std::chrono::seconds(60);
// W6: a read takes milliseconds. After this time, the command uses the other replicas.
constexpr std::chrono::seconds read_timeout{5};
// After this time the command must repeat a call whose scans pause, before that times out.
constexpr std::chrono::seconds max_call_duration{5};
// A read that has yielded for this long runs all the same, so that its command ends.
constexpr Duration max_yield_time = std::chrono::seconds(2);
constexpr std::size_t max_set_count = 16;
constexpr std::size_t chunk_bytes = 256 * kibibyte;

const DiskBudget& get_disk_budget(const Node& node) {
  return node.get_worker().get_admission_control().get_disk_budget();
}

nlohmann::json describe_marker(ShardId shard, Position position) {
  return {{"shard", shard}, {"term", position.term}, {"index", position.index}};
}

nlohmann::json describe_time(const Node& node) {
  const TimeBounds time = node.get_cluster_clock().get_bounds();
  return {{"time_ms", time.is_precise ? time.latest_ms : time.earliest_ms},
          {"is_time_precise", time.is_precise}};
}

nlohmann::json describe_hashes(const Result<ShardHashes>& hashes) {
  if (!hashes.is_ok()) {
    return {{"error", hashes.get_status().message}};
  }
  return {{"hash", fmt::format("{:016x}", hashes->state_hash)}, {"cell_hash", hashes->cell_hash}};
}

std::string describe_read_timeout() {
  return fmt::format("a disk read has not returned within {} s", read_timeout.count());
}

}  // namespace

SnapshotService::SnapshotService(Node& node, AdminHandlers& handlers) : node_(node) {
  // A marker that a replica meets later, while it catches up, has an expired label.
  const auto is_awaited = [this](ShardId, std::string_view label) { return sets_.contains(label); };
  const auto add_snapshot = [this](FrozenShard frozen) {
    if (const auto set = sets_.find(frozen.label);
        set != sets_.end() && !set->second.is_revoked && frozen.is_exact) {
      const ShardId shard = frozen.shard;
      const std::uint64_t hash = hash_bytes(encode_to_string(frozen.get_transactions()));
      set->second.snapshots.emplace(shard, Snapshot{std::move(frozen), hash});
    }
  };
  node.get_worker().get_freezer().add_subscriber(is_awaited, add_snapshot);
  const auto add_handler = [&](const char* name, void (SnapshotService::*handle)(const Request&)) {
    handlers[name] = [this, handle](const nlohmann::json& arguments,
                                    const AdminResponder& responder) {
      const std::string label = arguments.at("label");
      if (handle == &SnapshotService::prepare_snapshots && !sets_.contains(label)) {
        if (sets_.size() >= max_set_count) {
          responder.send_error(make_error(
              ErrorCode::Overloaded, "{} other backups, exports or comparisons are in progress",
              max_set_count));
          return;
        }
        sets_[label] = {.initial_checkpoint_count = node_.get_counters().checkpoints,
                        .initial_disk_budget = get_disk_budget(node_)};
      }
      if (SnapshotSet* const set = find_set(label, responder)) {
        set->expiry_time = node_.get_time() + snapshot_lifetime;
        if (handle != &SnapshotService::read_cells) {
          set->connection = responder.get_connection();
        }
        (this->*handle)({label, *set, arguments, responder});
      }
    };
  };
  handlers["find_snapshots"] = [this](const nlohmann::json& arguments,
                                      const AdminResponder& responder) {
    const SnapshotSet* const set = find_shared_set(arguments.at("name"));
    responder.send_bytes(set != nullptr ? std::string_view(set->shared_cut) : "{}");
  };
  add_handler("prepare_snapshots", &SnapshotService::prepare_snapshots);
  add_handler("plan_cut", &SnapshotService::plan_cut);
  add_handler("append_markers", &SnapshotService::append_markers);
  add_handler("list_snapshots", &SnapshotService::list_snapshots);
  add_handler("hash_snapshots", &SnapshotService::hash_snapshots);
  add_handler("read_transactions", &SnapshotService::read_transactions);
  add_handler("read_cells", &SnapshotService::read_cells);
  add_handler("release_cells", &SnapshotService::release_cells);
  add_handler("share_snapshots", &SnapshotService::share_snapshots);
  add_handler("release_snapshots", &SnapshotService::release_snapshots);
}

SnapshotService::SnapshotSet* SnapshotService::find_set(const std::string& label,
                                                        const AdminResponder& responder) {
  const auto set = sets_.find(label);
  if (set == sets_.end()) {
    responder.send_error(make_error(
        ErrorCode::Unavailable,
        "snapshot {} has ended, after a restart, a closed connection or {} s without use",
        quote_bytes(label), snapshot_lifetime / std::chrono::seconds(1)));
  } else if (set->second.is_revoked) {
    responder.send_error({ErrorCode::Unavailable,
                          "the snapshot was released, since writes need the disk space of its "
                          "files; read it faster, or add disk space"});
  } else {
    return &set->second;
  }
  return nullptr;
}

const SnapshotService::SnapshotSet* SnapshotService::find_shared_set(
    const std::string& name) const {
  const auto set = std::ranges::find_if(
      sets_, [&](const auto& item) { return !name.empty() && item.second.shared_name == name; });
  return set != sets_.end() ? &set->second : nullptr;
}

void SnapshotService::run_timers() {
  if (running_read_ && node_.get_time() - running_read_->start_time > read_timeout) {
    queued_reads_.push_front(std::move(*running_read_));
    running_read_.reset();
  }
  start_reads();
  release_sets([&](const SnapshotSet& set) { return set.expiry_time < node_.get_time(); });
  for (auto& [label, set] : sets_) {
    if (!set.snapshots.empty() &&
        get_disk_budget(node_).needs_pinned_space(set.initial_disk_budget)) {
      spdlog::warn(
          "node {} releases the snapshot of a backup or export, since its disk is almost full",
          node_.get_id());
      set.is_revoked = true;
      set.hasher.reset();
      set.snapshots.clear();
    }
  }
}

void SnapshotService::handle_close(ConnectionId connection) {
  release_sets([&](const SnapshotSet& set) {
    return set.connection == connection && set.shared_name.empty();
  });
}

void SnapshotService::release_sets(const std::function<bool(const SnapshotSet&)>& is_released) {
  for (auto set = sets_.begin(); set != sets_.end();) {
    if (!is_released(set->second)) {
      ++set;
      continue;
    }
    const std::string label = sets_.extract(set++).key();
    for (const Replica* replica : get_serving_leaders()) {
      replica->get_leader()->get_planned_cuts().forget_cut(label);
    }
  }
}

// The cells of a shard with unreplayed requests may lack an acknowledged write (D7).
std::vector<Replica*> SnapshotService::get_serving_leaders() const {
  std::vector<Replica*> replicas = node_.get_replicas();
  std::erase_if(replicas, [](const Replica* replica) {
    return replica->get_leader() == nullptr || !replica->get_raft_leader()->is_serving() ||
           replica->get_leader()->get_unreplayed_count() > 0;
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
  nlohmann::json reply = describe_time(node_);
  reply.update({{"is_ready", is_ready},
                {"has_leader", !get_serving_leaders().empty()},
                {"split_count", node_.get_shard_table().get_split_count()},
                {"epoch", node_.get_links().get_highest_epoch()}});
  request.responder.send_json(reply);
}

// The command repeats this until the epoch is confirmed.
void SnapshotService::plan_cut(const Request& request) {
  const Epoch epoch = request.arguments.at("epoch");
  // The leaders adopt the epoch, and need room above it (R8).
  if (const Status status = check_request_counters({.epoch = epoch}, node_.get_wall_time_ms());
      !status.is_ok()) {
    request.responder.send_error(status);
    return;
  }
  if (std::ranges::any_of(get_serving_leaders(), [](const Replica* replica) {
        return replica->get_leader()->get_latest().get_role().role == ShardRole::Standby;
      })) {
    request.responder.send_error({ErrorCode::InvalidArgument,
                                  "a standby has no consistent state; read its archive instead"});
    return;
  }
  bool is_confirmed = true;
  for (const Replica* replica : get_serving_leaders()) {
    if (replica->get_shard() != node_.get_config().get_metadata_shard()) {
      PlannedCuts& cuts = replica->get_leader()->get_planned_cuts();
      cuts.plan_cut(request.label, epoch);
      is_confirmed &= !cuts.is_unconfirmed(request.label);
    }
  }
  request.responder.send_json({{"is_confirmed", is_confirmed}});
}

// With is_planned, marks only the shards whose present leaders have accepted plan_cut.
void SnapshotService::append_markers(const Request& request) {
  const bool is_planned = request.arguments.value("is_planned", false);
  const bool has_shard = request.arguments.contains("shard");
  const ShardId shard = request.arguments.value("shard", ShardId{});
  nlohmann::json markers = nlohmann::json::array();
  for (const Replica* replica : get_serving_leaders()) {
    ShardLeader& leader = *replica->get_leader();
    if (has_shard ? replica->get_shard() == shard
                  : replica->get_shard() != node_.get_config().get_metadata_shard()) {
      if (const std::optional<LogIndex> index =
              is_planned ? leader.get_planned_cuts().finish_cut(request.label)
                         : leader.append_marker(request.label)) {
        markers.push_back(describe_marker(replica->get_shard(), {replica->get_term(), *index}));
      }
    }
  }
  nlohmann::json reply = describe_time(node_);
  reply["markers"] = std::move(markers);
  request.responder.send_json(reply);
}

void SnapshotService::list_snapshots(const Request& request) {
  nlohmann::json items = nlohmann::json::array();
  std::vector<KeyHash> split_hashes;  // That of each snapshot is a prefix of it.
  for (const auto& [shard, snapshot] : request.set.snapshots) {
    const SplitState& split = snapshot.frozen.control_state.get_split();
    if (split.split_hashes.size() > split_hashes.size()) {
      split_hashes = split.split_hashes;
    }
    items.push_back(describe_marker(shard, snapshot.frozen.position));
    items.back().update({{"last_hash", split.range.last},
                         {"split_count", split.split_hashes.size()},
                         {"transaction_hash", snapshot.transaction_hash},
                         {"is_intact", snapshot.frozen.condition == CellCondition::Intact}});
    if (snapshot.hashes) {
      items.back().update(describe_hashes(*snapshot.hashes));
    } else if (request.set.hasher &&
               node_.get_time() - request.set.read_start_time > read_timeout) {
      items.back()["error"] = describe_read_timeout();
    }
  }
  std::vector<ShardId> replicas;
  for (const Replica* replica : node_.get_replicas()) {
    if (!replica->get_raft_state().is_inactive()) {
      replicas.push_back(replica->get_shard());
    }
  }
  request.responder.send_json(
      {{"snapshots", std::move(items)}, {"split_hashes", split_hashes}, {"replicas", replicas}});
}

void SnapshotService::hash_snapshots(const Request& request) {
  if (!request.set.hasher) {
    hash_next_snapshot(request.label);
  }
  list_snapshots(request);
}

void SnapshotService::hash_next_snapshot(const std::string& label) {
  SnapshotSet& set = sets_.at(label);
  const auto next = std::find_if(set.snapshots.begin(), set.snapshots.end(),
                                 [](const auto& item) { return !item.second.hashes; });
  set.hasher.reset();
  if (next != set.snapshots.end()) {
    set.hasher = std::make_shared<ShardHasher>(node_.get_store(), next->second.frozen);
    hash_next_chunk(label, next->first);
  }
}

void SnapshotService::hash_next_chunk(const std::string& label, ShardId shard) {
  SnapshotSet& set = sets_.at(label);
  set.read_start_time = node_.get_time();
  set.hasher->hash_next_chunk(
      [this, label, shard, hasher = set.hasher](const Result<std::size_t>& result) {
        const auto found = sets_.find(label);
        if (found == sets_.end() || found->second.hasher != hasher) {
          return;
        }
        if (result.is_ok() && !hasher->is_complete()) {
          hash_next_chunk(label, shard);
          return;
        }
        found->second.snapshots.at(shard).hashes =
            result.is_ok() ? Result<ShardHashes>(hasher->get_hashes()) : result.get_status();
        hash_next_snapshot(label);
      });
}

const FrozenShard* SnapshotService::find_frozen_shard(const SnapshotSet& set, ShardId shard,
                                                      const AdminResponder& responder) {
  const auto found = set.snapshots.find(shard);
  if (found == set.snapshots.end()) {
    responder.send_error(make_error(ErrorCode::Unavailable, "no snapshot of shard {}", shard));
    return nullptr;
  }
  if (found->second.frozen.condition == CellCondition::Diverged) {
    responder.send_error(
        make_error(ErrorCode::IoError, "the replica of shard {} awaits its rebuild", shard));
    return nullptr;
  }
  return &found->second.frozen;
}

void SnapshotService::read_transactions(const Request& request) {
  if (const FrozenShard* frozen =
          find_frozen_shard(request.set, request.arguments.at("shard"), request.responder)) {
    request.responder.send_bytes(encode_to_string(frozen->get_transactions()));
  }
}

void SnapshotService::read_cells(const Request& request) {
  const nlohmann::json& arguments = request.arguments;
  const auto decode_argument = [&](const char* name) {
    return absl::HexStringToBytes(arguments.at(name).get<std::string>());
  };
  queued_reads_.push_back({request.label,
                           arguments.at("shard"),
                           arguments.at("is_hash_only"),
                           request.responder,
                           node_.get_time(),
                           node_.get_time(),
                           {decode_argument("key_prefix"), decode_argument("cursor")}});
  start_reads();
}

// However many processes and threads read, the disk has one of their reads at a time.
void SnapshotService::start_reads() {
  for (; is_reading_ && !running_read_ && !queued_reads_.empty(); queued_reads_.pop_front()) {
    queued_reads_.front().responder.send_error({ErrorCode::Unavailable, describe_read_timeout()});
  }
  while (!is_reading_ && !queued_reads_.empty() &&
         (node_.get_worker().get_work_scheduler().may_run(Activity::Backup) ||
          node_.get_time() > queued_reads_.front().start_time + max_yield_time)) {
    CellRead read = std::move(queued_reads_.front());
    queued_reads_.pop_front();
    SnapshotSet* const set = find_set(read.label, read.responder);
    const FrozenShard* const frozen =
        set != nullptr ? find_frozen_shard(*set, read.shard, read.responder) : nullptr;
    if (frozen != nullptr && frozen->snapshot == nullptr) {
      read.responder.send_error(
          make_error(ErrorCode::IoError, "another run of this part has read and released shard {}",
                     read.shard));
    } else if (frozen != nullptr && frozen->has_hash_mismatch) {
      read.responder.send_error(make_error(ErrorCode::IoError,
                                           "the replicas of shard {} differ; see `tandemkv status`",
                                           read.shard));
    } else if (frozen != nullptr) {
      PartialChunk& chunk = read.chunk;
      if (std::optional<PartialChunk>& saved = set->snapshots.at(read.shard).partial_chunk;
          saved && saved->key_prefix == chunk.key_prefix && saved->cursor == chunk.cursor) {
        chunk = *std::exchange(saved, std::nullopt);
      }
      KeyRange range = get_key_prefix_range(frozen->generation_prefix, chunk.key_prefix);
      range.begin = std::clamp(std::max(frozen->generation_prefix + chunk.cursor, chunk.next_key),
                               range.begin, range.end);
      range.hashes = frozen->control_state.get_split().range;
      range.may_pause = true;
      const std::size_t max_bytes = chunk_bytes - std::min(chunk.pairs.size(), chunk_bytes - 1);
      read.start_time = node_.get_time();
      running_read_ = std::move(read);
      is_reading_ = true;
      node_.get_store().scan_range(std::move(range), max_bytes, frozen->snapshot,
                                   std::bind_front(&SnapshotService::finish_read, this));
    }
  }
}

void SnapshotService::finish_read(const Result<ScanResult>& result) {
  is_reading_ = false;
  if (std::optional<CellRead> read = std::exchange(running_read_, std::nullopt);
      read && !result.is_ok()) {
    read->responder.send_error(result.get_status());
  } else if (read) {
    // So a disk or a CPU that is busy with players gets fewer of these reads.
    node_.get_worker().get_work_scheduler().charge_activity(
        Activity::Backup, (node_.get_time() - read->start_time).count());
    add_scan_result(std::move(*read), *result);
  }
  start_reads();
}

// Replicas compare their chunks, so each must be what one scan without a pause would return.
void SnapshotService::add_scan_result(CellRead read, const ScanResult& result) {
  PartialChunk& chunk = read.chunk;
  CellsReply reply{result.pairs.get_view(), result.next_key};
  if (chunk.pairs.size() >= chunk_bytes && !result.pairs.is_empty()) {
    StorePair next_pair;
    Decoder(result.pairs.get_view())(next_pair);
    reply = {chunk.pairs, next_pair.key};
  } else if (result.is_paused) {
    chunk.pairs += reply.pairs;
    chunk.next_key = result.next_key;
    read.start_time = node_.get_time();
    if (read.start_time - read.arrival_time < max_call_duration) {
      queued_reads_.push_back(std::move(read));
    } else if (SnapshotSet* const set = find_set(read.label, read.responder);
               set != nullptr && find_frozen_shard(*set, read.shard, read.responder) != nullptr) {
      set->snapshots.at(read.shard).partial_chunk = std::move(chunk);
      read.responder.send_error({ErrorCode::Overloaded, std::string(incomplete_chunk_message)});
    }
    return;
  } else if (!chunk.pairs.empty()) {
    reply.pairs = chunk.pairs += reply.pairs;
  }
  reply.cursor.remove_prefix(std::min(reply.cursor.size(), generation_prefix_bytes));
  reply.hash = hash_chunk(reply.pairs, reply.cursor);
  read.responder.send_bytes(
      encode_to_string(read.is_hash_only ? CellsReply{.hash = reply.hash} : reply));
}

void SnapshotService::release_cells(const Request& request) {
  const auto found = request.set.snapshots.find(request.arguments.at("shard"));
  if (found != request.set.snapshots.end()) {
    found->second.frozen.snapshot = nullptr;
    found->second.hashes = Status{ErrorCode::Unavailable, "its cells were released"};
  }
  request.responder.send_json();
}

void SnapshotService::share_snapshots(const Request& request) {
  const std::string name = request.arguments.at("name");
  if (find_shared_set(name) != nullptr) {
    request.responder.send_error(
        make_error(ErrorCode::InvalidArgument, "a backup has used the name {} within the last {} s",
                   quote_bytes(name), snapshot_lifetime / std::chrono::seconds(1)));
    return;
  }
  request.set.shared_cut = request.arguments.at("cut").dump();
  request.set.shared_name = name;
  request.responder.send_json();
}

void SnapshotService::release_snapshots(const Request& request) {
  release_sets([&](const SnapshotSet& set) { return &set == &request.set; });
  request.responder.send_json();
}

}  // namespace tandemkv

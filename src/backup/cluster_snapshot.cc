#include "backup/cluster_snapshot.h"

#include <algorithm>
#include <thread>

#include "common/check.h"
#include "common/keys.h"
#include "runtime/random_seed.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

constexpr int max_attempt_count = 5;
// Covers a late start of the process that takes the cut, and all of its attempts.
constexpr std::chrono::seconds join_timeout = 300s;
constexpr Duration failover_timeout = 10s;
// Each call to a silent node delays all reads, but its snapshots end after a minute without one.
constexpr Duration silent_selection_interval = 20s;

Position parse_position(const nlohmann::json& item) { return {item.at("term"), item.at("index")}; }

}  // namespace

// A child without a marker would be missing from the cut. One whose parent's marker precedes their
// split would have its keys twice.
Status check_cover(const ShardTable& table,
                   const std::map<ShardId, ClusterSnapshot::ShardSnapshot>& snapshots) {
  for (const ShardId shard : table.list_data_shards()) {
    const auto snapshot = snapshots.find(shard);
    if (snapshot == snapshots.end()) {
      return make_error(ErrorCode::Unavailable,
                        "shard {} has no leader, or an election has preceded the cut", shard);
    }
    if (std::min(snapshot->second.last_hash, table.get_initial_range(shard).last) !=
        table.get_range(shard).last) {
      return make_error(ErrorCode::Unavailable, "shard {} has split during the cut", shard);
    }
  }
  return {};
}

ClusterSnapshot::~ClusterSnapshot() {
  if (!is_shared_) {
    release_snapshots();
  }
}

void ClusterSnapshot::select_all_nodes() {
  nodes_.clear();
  node_errors_.clear();
  for (const auto& [node, address] : admin_.get_addresses()) {
    nodes_.push_back(node);
  }
}

bool ClusterSnapshot::select_silent_nodes() {
  silent_selection_time_ = SteadyClock::now();
  return std::erase_if(node_errors_, [&](const auto& item) {
           const bool is_silent = item.second.code == ErrorCode::Indeterminate;
           if (is_silent) {
             nodes_.push_back(item.first);
           }
           return is_silent;
         }) > 0;
}

Status ClusterSnapshot::mark_shards(const std::vector<ShardId>& shards) {
  return repeat_marking(shards, /*is_cut=*/false);
}

Status ClusterSnapshot::take_cut() {
  return repeat_marking(ShardTable(admin_.get_config().shard_count).list_data_shards(),
                        /*is_cut=*/true);
}

Status ClusterSnapshot::repeat_marking(const std::vector<ShardId>& shards, bool is_cut) {
  for (int attempt = 1;; ++attempt) {
    const std::size_t split_count = split_count_;
    Status status = attempt_marking(shards, is_cut);
    // A series of splits can fail many attempts, and it ends.
    attempt = split_count_ > split_count ? 1 : attempt;
    if (status.is_ok() || status.code == ErrorCode::Unauthorized || attempt == max_attempt_count) {
      return status;
    }
    release_snapshots();
    std::this_thread::sleep_for(attempt * 200ms);
  }
}

// This also opens the connections and finds the silent nodes before the cut begins.
ClusterSnapshot::Leaders ClusterSnapshot::prepare_nodes() {
  label_ = fmt::format("{:016x}", make_random_seed());
  select_all_nodes();
  for (const auto deadline = SteadyClock::now() + holder_timeout;;
       std::this_thread::sleep_for(20ms)) {
    Leaders leaders;
    bool is_ready = true;
    cut_time_ms_ = 0;
    is_cut_time_precise_ = false;
    execute_on_nodes("prepare_snapshots", [&](NodeId node, const nlohmann::json& reply) {
      is_ready &= reply.at("is_ready").get<bool>();
      split_count_ = std::max(split_count_, reply.value("split_count", std::size_t{0}));
      if (!reply.at("has_leader")) {
        return;
      }
      leaders.nodes.push_back(node);
      leaders.highest_epoch = std::max(leaders.highest_epoch, reply.at("epoch").get<Epoch>());
      record_time(reply);
    });
    if (is_ready || SteadyClock::now() > deadline) {
      return leaders;
    }
  }
}

Status ClusterSnapshot::attempt_marking(const std::vector<ShardId>& shards, bool is_cut) {
  shards_.clear();
  marked_splits_.clear();
  const Leaders leaders = prepare_nodes();
  for (const auto& [node, error] : node_errors_) {
    if (error.code == ErrorCode::Overloaded ||
        (error.code == ErrorCode::Unauthorized && nodes_.empty())) {
      return error;
    }
  }
  if (is_cut) {
    if (Status status = plan_cut(leaders); !status.is_ok()) {
      return status;
    }
  }
  // Nodes of 0.4.0 require is_paused.
  nlohmann::json arguments = {{"is_planned", is_cut}, {"is_paused", false}};
  if (is_cut || shards == ShardTable(admin_.get_config().shard_count).list_data_shards()) {
    append_markers(leaders, arguments);
  } else {
    for (const ShardId shard : shards) {
      arguments["shard"] = shard;
      append_markers(leaders, arguments);
    }
  }
  for (const ShardId shard : shards) {
    if (!shards_.contains(shard)) {
      return make_node_error(fmt::format(
          "shard {} has no leader that serves all of its records (see `tandemkv status`){}", shard,
          is_cut ? ", or an election has preceded the cut" : ""));
    }
  }
  // A snapshot at the marker's position proves that the log up to the marker has committed.
  if (const auto shard = wait_for_holders([](ShardId) { return 1; }, holder_timeout)) {
    return make_node_error(fmt::format("no replica has reached the marker of shard {}", *shard));
  }
  if (!is_cut) {
    return {};
  }
  shard_table_ = ShardTable(admin_.get_config().shard_count);
  shard_table_.add_splits(marked_splits_);
  const Status status = check_cover(shard_table_, shards_);
  return status.is_ok() ? status : make_node_error(status.message);
}

Status ClusterSnapshot::plan_cut(const Leaders& leaders) {
  std::vector<NodeId> nodes = leaders.nodes;
  for (const auto deadline = SteadyClock::now() + failover_timeout;;
       std::this_thread::sleep_for(2ms)) {
    const std::vector<AdminCall> calls = make_calls(
        std::exchange(nodes, {}), "plan_cut", {{"epoch", get_successor(leaders.highest_epoch)}});
    const std::vector<Result<std::string>> replies = admin_.execute_calls(calls);
    for (std::size_t index = 0; index < calls.size(); ++index) {
      const Result<nlohmann::json> reply = parse_admin_reply(replies[index]);
      if (!reply.is_ok()) {
        return make_error(ErrorCode::Unavailable, "cannot plan the cut: {}",
                          reply.get_status().message);
      }
      if (!reply->at("is_confirmed")) {
        nodes.push_back(calls[index].node);
      }
    }
    if (nodes.empty()) {
      return {};
    }
    if (SteadyClock::now() > deadline) {
      return make_node_error(
          fmt::format("cannot plan the cut: a leader on node {} has reached no quorum within {} s",
                      nodes.front(), failover_timeout / 1s));
    }
  }
}

std::vector<AdminCall> ClusterSnapshot::make_calls(const std::vector<NodeId>& nodes,
                                                   const std::string& command,
                                                   nlohmann::json arguments) const {
  arguments["label"] = label_;
  std::vector<AdminCall> calls;
  calls.reserve(nodes.size());
  for (const NodeId node : nodes) {
    calls.push_back({node, command, arguments});
  }
  return calls;
}

void ClusterSnapshot::append_markers(const Leaders& leaders, const nlohmann::json& arguments) {
  const std::vector<AdminCall> calls = make_calls(leaders.nodes, "append_markers", arguments);
  const std::vector<Result<std::string>> replies = admin_.execute_calls(calls);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    if (const Result<nlohmann::json> reply = parse_admin_reply(replies[index]); reply.is_ok()) {
      // A request can have caused a planned marker before this reply's time.
      if (!arguments.at("is_planned")) {
        record_time(*reply);
      }
      for (const nlohmann::json& marker : reply->at("markers")) {
        ShardSnapshot& snapshot = shards_[marker.at("shard")];
        if (parse_position(marker) > snapshot.position) {
          snapshot = {parse_position(marker), calls[index].node};
        }
      }
    } else {
      node_errors_[calls[index].node] = reply.get_status();
    }
  }
}

void ClusterSnapshot::record_time(const nlohmann::json& reply) {
  cut_time_ms_ = std::max(cut_time_ms_, reply.at("time_ms").get<std::int64_t>());
  is_cut_time_precise_ |= reply.value("is_time_precise", true);
}

Status ClusterSnapshot::share_cut(const std::string& name, std::uint32_t part_count) {
  nlohmann::json cut = {{"label", label_},
                        {"time_ms", cut_time_ms_},
                        {"is_time_precise", is_cut_time_precise_},
                        {"part_count", part_count},
                        {"split_hashes", shard_table_.get_split_hashes()}};
  for (const auto& [shard, snapshot] : shards_) {
    cut["markers"].push_back({{"shard", shard},
                              {"term", snapshot.position.term},
                              {"index", snapshot.position.index},
                              {"leader", snapshot.leader}});
  }
  execute_on_nodes("share_snapshots", [](NodeId, const nlohmann::json&) {},
                   {{"name", name}, {"cut", cut}});
  for (const auto& [node, error] : node_errors_) {
    if (error.code == ErrorCode::InvalidArgument) {
      return error;
    }
  }
  is_shared_ = true;
  return {};
}

Status ClusterSnapshot::join_cut(const std::string& name, std::uint32_t part_count) {
  is_shared_ = true;
  std::uint32_t cut_part_count = part_count;
  const auto adopt_cut = [&](NodeId, const nlohmann::json& cut) {
    if (!cut.empty() && cut.at("time_ms") >= cut_time_ms_) {
      label_ = cut.at("label");
      cut_time_ms_ = cut.at("time_ms");
      is_cut_time_precise_ = cut.value("is_time_precise", true);
      cut_part_count = cut.value("part_count", part_count);
      shards_.clear();
      shard_table_ = ShardTable(admin_.get_config().shard_count);
      shard_table_.add_splits(cut.value("split_hashes", std::vector<KeyHash>()));
      for (const nlohmann::json& marker : cut.at("markers")) {
        shards_[marker.at("shard")] = {parse_position(marker), marker.at("leader")};
      }
    }
  };
  for (const auto deadline = SteadyClock::now() + join_timeout; SteadyClock::now() < deadline;
       std::this_thread::sleep_for(200ms)) {
    select_all_nodes();
    execute_on_nodes("find_snapshots", adopt_cut, {{"name", name}});
    if (cut_part_count != part_count) {
      return make_error(ErrorCode::InvalidArgument,
                        "--part has COUNT={}, but part 1 of the backup named {} has COUNT={}",
                        part_count, quote_bytes(name), cut_part_count);
    }
    if (!shards_.empty()) {
      return {};
    }
    if (nodes_.empty()) {
      break;
    }
  }
  return make_node_error(
      fmt::format("no node knows part 1 of a backup named {}", quote_bytes(name)));
}

std::optional<ShardId> ClusterSnapshot::wait_for_holders(
    const std::function<std::size_t(ShardId)>& get_min_count, Duration stall_timeout) {
  auto progress_time = SteadyClock::now();
  for (std::size_t previous_count = 0;; std::this_thread::sleep_for(50ms)) {
    refresh_holders();
    std::optional<ShardId> incomplete_shard;
    std::size_t holder_count = 0;
    for (const auto& [shard, snapshot] : shards_) {
      holder_count += snapshot.holders.size();
      incomplete_shard = snapshot.holders.size() < get_min_count(shard) ? shard : incomplete_shard;
    }
    if (std::exchange(previous_count, holder_count) < holder_count) {
      progress_time = refresh_time_;
    }
    if (!incomplete_shard || refresh_time_ > progress_time + stall_timeout) {
      return incomplete_shard;
    }
  }
}

void ClusterSnapshot::execute_on_nodes(
    const std::string& command,
    const std::function<void(NodeId, const nlohmann::json&)>& handle_reply,
    nlohmann::json arguments) {
  const std::vector<AdminCall> calls =
      make_calls(std::exchange(nodes_, {}), command, std::move(arguments));
  const std::vector<Result<std::string>> replies = admin_.execute_calls(calls);
  for (std::size_t index = 0; index < calls.size(); ++index) {
    if (const Result<nlohmann::json> reply = parse_admin_reply(replies[index]); reply.is_ok()) {
      nodes_.push_back(calls[index].node);
      handle_reply(calls[index].node, *reply);
    } else {
      node_errors_[calls[index].node] = reply.get_status();
    }
  }
}

Status ClusterSnapshot::make_node_error(std::string text) const {
  constexpr std::size_t max_listed_count = 3;
  auto error = node_errors_.begin();
  for (std::size_t count = 0; count < max_listed_count && error != node_errors_.end();
       ++count, ++error) {
    text += "; " + error->second.message;
  }
  return {ErrorCode::Unavailable, std::move(text)};
}

void ClusterSnapshot::refresh_holders() {
  refresh_time_ = SteadyClock::now();
  admin_.keep_silent_connections();  // A node releases its snapshots when the connection closes.
  for (auto& [shard, snapshot] : shards_) {
    snapshot.holders.clear();
    snapshot.running_replica_count = 0;
  }
  execute_on_nodes("list_snapshots", [&](NodeId node, const nlohmann::json& reply) {
    const bool lists_replicas = reply.contains("replicas");
    const auto replicas = reply.value("replicas", std::set<ShardId>());
    for (auto& [shard, snapshot] : shards_) {
      snapshot.running_replica_count += !lists_replicas || replicas.contains(shard) ? 1 : 0;
    }
    for (const nlohmann::json& item : reply.at("snapshots")) {
      const auto found = shards_.find(item.at("shard"));
      if (found != shards_.end() && found->second.position == parse_position(item) &&
          !found->second.defects.contains(node)) {
        found->second.last_hash = item.value("last_hash", KeyHash{UINT32_MAX});
        if (const auto count = item.value("split_count", std::size_t{0});
            count > marked_splits_.size()) {
          marked_splits_ = reply.at("split_hashes").get<std::vector<KeyHash>>();
          marked_splits_.resize(count);
        }
        found->second.holders.push_back({node, item.value("is_intact", false),
                                         item.at("transaction_hash").get<std::uint64_t>()});
      }
    }
  });
  for (auto& item : shards_) {
    std::vector<Holder>& holders = item.second.holders;
    const auto followers_end = std::stable_partition(
        holders.begin(), holders.end(),
        [&](const Holder& holder) { return holder.node != item.second.leader; });
    if (const std::size_t follower_count = followers_end - holders.begin(); follower_count > 0) {
      std::rotate(holders.begin(), holders.begin() + to_integer(item.first) % follower_count,
                  followers_end);
    }
  }
}

void ClusterSnapshot::release_snapshots() {
  execute_on_nodes("release_snapshots", [](NodeId, const nlohmann::json&) {});
  nodes_.clear();
}

AdminCall ClusterSnapshot::make_call(NodeId node, std::string command, ShardId shard) const {
  return {node, std::move(command), {{"label", label_}, {"shard", shard}}};
}

std::vector<ClusterSnapshot::Holder> ClusterSnapshot::list_holders(ShardId shard,
                                                                   std::size_t min_count) {
  const std::scoped_lock lock(mutex_);
  const ShardSnapshot& snapshot = shards_.at(shard);
  // The wait for these includes a follower that has not yet created the child of a split.
  const std::size_t required_count =
      std::min<std::size_t>({min_count, 2, admin_.get_config().replica_count});
  const auto get_min_count = [&](ShardId other) -> std::size_t {
    const std::size_t max_count = admin_.get_config().replica_count;
    return other != shard ? 0
                          : std::min({min_count, nodes_.size(),
                                      std::max(required_count, snapshot.running_replica_count),
                                      max_count - std::min(max_count, snapshot.defects.size())});
  };
  if (SteadyClock::now() > silent_selection_time_ + silent_selection_interval) {
    select_silent_nodes();
  }
  // A follower may not have applied the marker yet, and may need a new leader for that.
  if (snapshot.holders.size() < get_min_count(shard) || SteadyClock::now() > refresh_time_ + 2s) {
    wait_for_holders(get_min_count, failover_timeout);
  }
  // Without a node that has only paused, the command would fail.
  for (const auto deadline = SteadyClock::now() + failover_timeout;
       snapshot.holders.size() < required_count && SteadyClock::now() < deadline &&
       select_silent_nodes();
       std::this_thread::sleep_for(50ms)) {
    wait_for_holders(get_min_count, failover_timeout);
  }
  return snapshot.holders;
}

void ClusterSnapshot::discard_holder(NodeId node, ShardId shard, const Status& error,
                                     bool is_final) {
  const std::scoped_lock lock(mutex_);
  if (is_final) {
    shards_.at(shard).defects[node] = error.message;
  }
  // After an IoError, the node's other replicas are unaffected.
  if (error.code != ErrorCode::IoError) {
    std::erase(nodes_, node);
    node_errors_[node] = error;
  }
  refresh_time_ = {};
}

Status ClusterSnapshot::make_shard_error(ShardId shard, std::string text) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [node, defect] : shards_.at(shard).defects) {
    text += node_errors_.contains(node) ? "" : "; " + defect;
  }
  return make_node_error(std::move(text));
}

void ClusterSnapshot::poll_connections() {
  const std::scoped_lock lock(mutex_);
  admin_.poll_connections();
}

void ClusterSnapshot::release_shard(ShardId shard) {
  const std::scoped_lock lock(mutex_);
  std::vector<AdminCall> calls;
  for (const Holder& holder : shards_.at(shard).holders) {
    calls.push_back(make_call(holder.node, "release_cells", shard));
  }
  // A node that misses this call frees the space at the end of the cut.
  admin_.execute_calls(calls);
}

ClusterSnapshot::Hashes ClusterSnapshot::compute_hashes(const ProgressHandler& report_progress) {
  Hashes hashes;
  for (const auto& [shard, snapshot] : shards_) {
    hashes.try_emplace(shard);
  }
  for (;; std::this_thread::sleep_for(50ms)) {
    std::size_t remaining_count = 0;
    execute_on_nodes("hash_snapshots", [&](NodeId node, const nlohmann::json& reply) {
      for (const nlohmann::json& item : reply.at("snapshots")) {
        const auto found = shards_.find(item.at("shard"));
        if (!item.contains("hash") && !item.contains("error")) {
          ++remaining_count;
        } else if (found == shards_.end() || found->second.position != parse_position(item)) {
          continue;
        } else if (item.contains("error")) {
          found->second.defects[node] = item["error"];
        } else {
          hashes[found->first][item["hash"]].insert(node);
        }
      }
    });
    if (remaining_count == 0) {
      return hashes;
    }
    report_progress(fmt::format("hashing {} replicas", remaining_count));
  }
}

Result<TransactionsReply> ClusterSnapshot::read_transactions(ShardId shard) {
  for (std::vector<Holder> holders; !(holders = list_holders(shard, 1)).empty();) {
    AdminCall call = make_call(holders.front().node, "read_transactions", shard);
    call.arguments["applies_additions"] = true;  // Nodes of 0.4.0 require it.
    const Result<std::string> body = admin_.execute_calls({call}, snapshot_read_timeout).front();
    const auto has_other_hash = [&](const Holder& holder) {
      return holder.transaction_hash != hash_bytes(*body);
    };
    if (!body.is_ok()) {
      discard_holder(call.node, shard, body.get_status());
      continue;
    }
    holders = list_holders(shard, 2);  // D5.
    if (TransactionsReply reply;
        2 * std::ranges::count_if(holders, has_other_hash) < std::ssize(holders) &&
        decode_fields(*body, reply)) {
      return reply;
    }
    discard_holder(call.node, shard,
                   make_error(ErrorCode::IoError, "node {}: its locks differ from those of others",
                              call.node));
  }
  return make_shard_error(shard, fmt::format("no replica holds the snapshot of shard {}", shard));
}

}  // namespace tandemkv

#include "backup/cluster_snapshot.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <random>
#include <thread>

#include "common/check.h"
#include "common/hash_tally.h"
#include "common/keys.h"
#include "store/pair_hash.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

constexpr int max_attempt_count = 5;
constexpr std::size_t max_parallel_shards = 16;
// A replica writes its dirty cells to the store before it holds the snapshot.
constexpr Duration holder_timeout = 30s;
constexpr Duration read_timeout = 15s;
constexpr Duration failover_timeout = 10s;

Position parse_position(const nlohmann::json& item) { return {item.at("term"), item.at("index")}; }

std::string encode_hex(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

Status choose_hashes(ShardId shard, ClusterSnapshot::ShardSnapshot& snapshot,
                     std::size_t required_count) {
  HashTally tally;
  for (const auto& [node, hashes] : snapshot.hashes) {
    tally.add_hash(hash_bytes(hashes.state_hash), hashes.is_intact);
  }
  const std::optional<std::uint64_t> agreed_hash = tally.find_agreed_hash(required_count);
  std::vector<std::string> details;
  for (const auto& [node, hashes] : snapshot.hashes) {
    if (hash_bytes(hashes.state_hash) == agreed_hash) {
      snapshot.agreed_hashes = hashes;
      return {};
    }
    details.push_back(fmt::format("node {}: state hash {}", node, hashes.state_hash));
  }
  for (const auto& [node, defect] : snapshot.defects) {
    details.push_back(fmt::format("node {}: damaged ({})", node, defect));
  }
  return make_error(ErrorCode::Unavailable,
                    "cannot verify shard {}, which needs {} readable replicas that agree; {}",
                    shard, required_count, fmt::join(details, "; "));
}

bool is_usable(const ClusterSnapshot::ShardSnapshot& snapshot, NodeId node) {
  const auto item = snapshot.hashes.find(node);
  return !snapshot.defects.contains(node) &&
         (!snapshot.agreed_hashes || item == snapshot.hashes.end() ||
          item->second.state_hash == snapshot.agreed_hashes->state_hash);
}

Status make_mismatch_error(ShardId shard) {
  return make_error(ErrorCode::IoError,
                    "the data received for shard {} differs from what its replicas have hashed",
                    shard);
}

}  // namespace

std::vector<ShardId> get_data_shards(const ClusterConfig& config) {
  std::vector<ShardId> shards;
  for (std::uint32_t shard = 0; shard < config.shard_count; ++shard) {
    shards.push_back(ShardId{shard});
  }
  return shards;
}

Status ClusterSnapshot::mark_shards(const std::vector<ShardId>& shards, Duration max_pause) {
  for (int attempt = 1;; ++attempt) {
    Status status = attempt_marking(shards, max_pause);
    if (status.is_ok() || status.code == ErrorCode::Unauthorized || attempt == max_attempt_count) {
      return status;
    }
    release_snapshots();
    std::this_thread::sleep_for(attempt * 200ms);
  }
}

// This also opens the connections and finds the silent nodes before any write is paused.
std::vector<NodeId> ClusterSnapshot::prepare_nodes() {
  std::random_device random;
  label_ = fmt::format("{:08x}{:08x}", random(), random());
  for (const auto& [node, address] : admin_.get_addresses()) {
    nodes_.push_back(node);
  }
  for (const auto deadline = SteadyClock::now() + holder_timeout;;
       std::this_thread::sleep_for(20ms)) {
    std::vector<NodeId> leaders;
    bool is_ready = true;
    execute_on_nodes("prepare_snapshots", [&](NodeId node, const nlohmann::json& reply) {
      is_ready &= reply.at("is_ready").get<bool>();
      if (reply.at("has_leader")) {
        leaders.push_back(node);
      }
    });
    if (is_ready || SteadyClock::now() > deadline) {
      return leaders;
    }
  }
}

Status ClusterSnapshot::attempt_marking(const std::vector<ShardId>& shards, Duration max_pause) {
  shards_.clear();
  node_errors_.clear();
  std::vector<AdminCall> calls;
  for (const NodeId node : prepare_nodes()) {
    calls.push_back({node, "pause_writes", {{"label", label_}, {"timeout_us", max_pause.count()}}});
  }
  for (const auto& [node, error] : node_errors_) {
    if (error.code == ErrorCode::Overloaded ||
        (error.code == ErrorCode::Unauthorized && nodes_.empty())) {
      return error;
    }
  }
  cut_time_ms_ = 0;
  const auto start_time = SteadyClock::now();
  if (max_pause > Duration::zero()) {
    const std::vector<Result<std::string>> replies = admin_.execute_calls(calls, max_pause);
    for (const Result<std::string>& reply : replies) {
      if (!reply.is_ok()) {
        return make_error(ErrorCode::Unavailable, "cannot pause writes: {}",
                          reply.get_status().message);
      }
    }
  }
  for (AdminCall& call : calls) {
    call.command = "append_markers";
    call.arguments = {{"label", label_}, {"is_paused", max_pause > Duration::zero()}};
    if (shards.size() == 1) {
      call.arguments["shard"] = shards.front();
    }
  }
  record_markers(calls, admin_.execute_calls(calls));
  pause_duration_ = std::chrono::duration_cast<Duration>(SteadyClock::now() - start_time);
  for (const ShardId shard : shards) {
    if (!shards_.contains(shard)) {
      return make_node_error(
          fmt::format("shard {} has no leader{}", shard,
                      max_pause > Duration::zero() ? ", or its pause timed out" : ""));
    }
  }
  // A snapshot at the marker's position proves that the log up to the marker has committed.
  if (const auto shard = wait_for_holders([](ShardId) { return 1; }, holder_timeout)) {
    return make_node_error(fmt::format("no replica has reached the marker of shard {}", *shard));
  }
  return {};
}

void ClusterSnapshot::record_markers(const std::vector<AdminCall>& calls,
                                     const std::vector<Result<std::string>>& replies) {
  for (std::size_t index = 0; index < calls.size(); ++index) {
    if (const Result<nlohmann::json> reply = parse_admin_reply(replies[index]); reply.is_ok()) {
      cut_time_ms_ = std::max(cut_time_ms_, reply->at("time_ms").get<std::int64_t>());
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
    const std::function<void(NodeId, const nlohmann::json&)>& handle_reply) {
  std::vector<AdminCall> calls;
  for (const NodeId node : std::exchange(nodes_, {})) {
    calls.push_back({node, command, {{"label", label_}}});
  }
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
  for (auto& [shard, snapshot] : shards_) {
    snapshot.holders.clear();
  }
  execute_on_nodes("list_snapshots", [&](NodeId node, const nlohmann::json& reply) {
    for (const nlohmann::json& item : reply.at("snapshots")) {
      const auto found = shards_.find(item.at("shard"));
      if (found != shards_.end() && found->second.position == parse_position(item) &&
          is_usable(found->second, node)) {
        found->second.holders.push_back(node);
      }
    }
  });
  for (auto& item : shards_) {
    std::vector<NodeId>& holders = item.second.holders;
    const auto followers_end = std::stable_partition(
        holders.begin(), holders.end(), [&](NodeId node) { return node != item.second.leader; });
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

NodeId ClusterSnapshot::get_reader(ShardId shard) const {
  const std::vector<NodeId>& holders = shards_.at(shard).holders;
  return holders.empty() ? NodeId::None : holders.front();
}

Status ClusterSnapshot::discard_holder(NodeId node, ShardId shard, const Status& error) {
  if (error.code == ErrorCode::IoError) {
    shards_.at(shard).defects[node] = error.message;  // Its other replicas are unaffected.
  } else {
    std::erase(nodes_, node);
  }
  // A follower may not have applied the marker yet, and may need a new leader for that.
  if (wait_for_holders([&](ShardId other) { return other == shard ? 1 : 0; }, failover_timeout)) {
    if (node != NodeId::None) {
      node_errors_[node] = error;
    }
    return make_node_error(fmt::format("no replica holds the snapshot of shard {}", shard));
  }
  return {};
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
          found->second.hashes[node] = {item["hash"], item.at("cell_hash"),
                                        item.at("transaction_hash"), item.at("is_intact")};
        }
      }
    });
    if (remaining_count == 0) {
      return hashes;
    }
    report_progress(fmt::format("hashing {} replicas", remaining_count));
  }
}

Status ClusterSnapshot::agree_on_hashes(const ProgressHandler& report_progress) {
  const std::size_t required_count = std::min<std::size_t>(admin_.get_config().replica_count, 2);
  compute_hashes(report_progress);
  // Further replicas may still reach the marker.
  const auto deadline = SteadyClock::now() + failover_timeout;
  for (auto& [shard, snapshot] : shards_) {
    for (Status status; !(status = choose_hashes(shard, snapshot, required_count)).is_ok();) {
      if (SteadyClock::now() > deadline ||
          snapshot.hashes.size() + snapshot.defects.size() >= admin_.get_config().replica_count) {
        return status;
      }
      std::this_thread::sleep_for(50ms);
      compute_hashes(report_progress);
    }
  }
  refresh_holders();
  return {};
}

Result<TransactionsReply> ClusterSnapshot::read_transactions(ShardId shard) {
  while (true) {
    const AdminCall call = make_call(get_reader(shard), "read_transactions", shard);
    const Result<std::string> body = admin_.execute_calls({call}, read_timeout).front();
    if (TransactionsReply reply; body.is_ok() && decode_fields(*body, reply)) {
      if (const auto& agreed = shards_.at(shard).agreed_hashes;
          agreed && agreed->transaction_hash != hash_bytes(*body)) {
        return make_mismatch_error(shard);
      }
      return reply;
    }
    if (Status status = discard_holder(call.node, shard, body.get_status()); !status.is_ok()) {
      return status;
    }
  }
}

Status ClusterSnapshot::stream_cells(std::string_view key_prefix,
                                     const PairsHandler& handle_pairs) {
  std::map<ShardId, std::string> cursors;
  std::map<ShardId, PairHash> received;
  for (auto next_shard = shards_.begin(); next_shard != shards_.end() || !cursors.empty();) {
    for (; next_shard != shards_.end() && cursors.size() < max_parallel_shards; ++next_shard) {
      cursors.try_emplace(next_shard->first);
    }
    if (SteadyClock::now() > refresh_time_ + 10s) {
      refresh_holders();
    }
    std::vector<AdminCall> calls;
    for (const auto& [shard, cursor] : cursors) {
      calls.push_back(make_call(get_reader(shard), "read_cells", shard));
      calls.back().arguments.update(
          {{"key_prefix", encode_hex(key_prefix)}, {"cursor", encode_hex(cursor)}});
    }
    const std::vector<Result<std::string>> bodies = admin_.execute_calls(calls, read_timeout);
    for (std::size_t index = 0; index < calls.size(); ++index) {
      const ShardId shard = calls[index].arguments["shard"];
      CellsReply reply;
      if (!bodies[index].is_ok() || !decode_fields(*bodies[index], reply)) {
        Status status = discard_holder(calls[index].node, shard, bodies[index].get_status());
        if (!status.is_ok()) {
          return status;
        }
        continue;
      }
      if (const auto& agreed = shards_.at(shard).agreed_hashes) {
        received[shard].add_pairs(reply.pairs);
        if (reply.cursor.empty() && received[shard].cell_hash != agreed->cell_hash) {
          return make_mismatch_error(shard);
        }
      }
      if (!handle_pairs(shard, reply.pairs, reply.cursor.empty())) {
        return {};
      }
      if (reply.cursor.empty()) {
        cursors.erase(shard);
      } else {
        cursors[shard] = reply.cursor;
      }
    }
  }
  return {};
}

}  // namespace tandemkv

#include <algorithm>
#include <set>
#include <thread>

#include "backup/cluster_snapshot.h"
#include "cli/admin_support.h"
#include "cli/split_command.h"
#include "cluster/admin/cluster_status.h"
#include "cluster/admin/map_client.h"
#include "common/check.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

struct ShardOptions {
  ShardId shard{};
  std::vector<ShardId> shards;  // At most one; empty stands for all.
  NodeId node = NodeId::None;
  std::optional<std::uint32_t> entries_per_second;
  std::uint32_t duration_seconds = 600;
  bool is_confirmed = false;
  bool is_former_machine_reset = false;
  bool is_for_all_shards = false;
};

Status run_transfer(AdminClient& admin, const ShardOptions& options, const ClusterStatus& initial) {
  const Result<ClusterMap> map =
      MapClient(admin).change_map({{MapChangeKind::PreferLeader, options.node, options.shard}});
  if (!map.is_ok()) {
    return map.get_status();
  }
  const auto deadline = std::chrono::steady_clock::now() + 15s;
  for (Result<ClusterStatus> status = initial;; status = fetch_cluster_status(admin)) {
    if (!status.is_ok()) {
      return status.get_status();
    }
    const NodeId leader = status->get_shard(options.shard).leader;
    if (leader == options.node) {
      fmt::print("Node {} leads shard {}.\n", leader, options.shard);
      return {};
    }
    const Result<nlohmann::json> reply = admin.execute_call(
        {leader,
         "transfer_leadership",
         {{"shard", options.shard}, {"target", options.node}, {"map_version", map->version}}});
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::Unavailable,
                        "node {} is now the preferred leader of shard {}, but does not lead it. {}",
                        options.node, options.shard, reply.get_status().message);
    }
    std::this_thread::sleep_for(100ms);
  }
}

Status run_throttle(AdminClient& admin, const ShardOptions& options, const ClusterStatus&) {
  return admin.throttle_replication(options.shard, options.entries_per_second,
                                    std::chrono::seconds(options.duration_seconds));
}

Status refuse_old_disk(const NodeStatus& node) {
  return make_error(ErrorCode::InvalidArgument, "the disk of node {} is old: {}", node.id,
                    node.old_disk_evidence);
}

// V8. The node has polled the maps only at its start, so the command may know a later one.
bool has_replica_moved(const ClusterStatus& status, ShardId shard, NodeId node) {
  return std::ranges::count(status.get_shard(shard).voters, node) == 0 ||
         (std::ranges::count(status.map.placement[to_integer(shard)], node) == 0 &&
          !status.map.is_move_source(shard, node));
}

// The boot id keeps a late request from verifying a disk that the node has got since.
AdminCall make_vouch_call(const ShardOptions& options, const ClusterStatus& status, NodeId node,
                          std::optional<ShardId> shard) {
  AdminCall call{node, "vouch", {{"is_former_machine_reset", options.is_former_machine_reset}}};
  if (const auto item = std::ranges::find(status.nodes, node, &NodeStatus::id);
      item != status.nodes.end()) {
    call.arguments["boot_id"] = item->boot_id;
  }
  if (shard) {
    call.arguments["shard"] = *shard;
  }
  return call;
}

Status vouch_for_waiting_shards(AdminClient& admin, const ShardOptions& options,
                                const ClusterStatus& status) {
  std::vector<AdminCall> calls;
  std::size_t released_count = 0;
  std::size_t remaining_count = 0;
  for (ShardId shard{}; to_integer(shard) <= status.shards.size(); shard = get_successor(shard)) {
    const ShardStatus& item = status.get_shard(shard);
    std::vector<NodeId> nodes = item.vouchable_nodes;
    std::erase_if(nodes, [&](NodeId node) { return has_replica_moved(status, shard, node); });
    if (!item.is_available) {
      ++(nodes.empty() || nodes != item.vouchable_nodes ? remaining_count : released_count);
    }
    for (const NodeId node : nodes) {
      calls.push_back(make_vouch_call(options, status, node, shard));
    }
  }
  for (const NodeStatus& node : status.nodes) {
    if (!node.old_disk_evidence.empty()) {
      print_diagnostic("Refused: {}.\n", refuse_old_disk(node).message);
    }
  }
  for (const Result<std::string>& reply : admin.execute_calls(calls)) {
    if (!reply.is_ok()) {
      return reply.get_status();
    }
  }
  fmt::print("Released {} shards.\n", released_count);
  return remaining_count == 0
             ? Status{}
             : make_error(ErrorCode::Unavailable,
                          "{} shards remain unavailable; `tandemkv status` gives the reasons",
                          remaining_count);
}

Status run_vouch(AdminClient& admin, const ShardOptions& options, const ClusterStatus& status) {
  if (options.is_for_all_shards == (options.node != NodeId::None)) {
    return make_error(ErrorCode::InvalidArgument, "expected either NODE or --all");
  }
  if (!options.is_confirmed) {
    return make_error(ErrorCode::InvalidArgument,
                      "if a disk is an old copy, acknowledged writes can be lost; pass "
                      "--disk-is-current if none was restored from a copy");
  }
  if (options.is_for_all_shards) {
    return vouch_for_waiting_shards(admin, options, status);
  }
  for (const NodeStatus& node : status.nodes) {
    if (node.id == options.node && !node.old_disk_evidence.empty()) {
      return refuse_old_disk(node);
    }
  }
  AdminCall call = make_vouch_call(
      options, status, options.node,
      options.shards.empty() ? std::nullopt : std::optional(options.shards.front()));
  for (ShardId shard{}; to_integer(shard) <= status.shards.size(); shard = get_successor(shard)) {
    if (has_replica_moved(status, shard, options.node)) {
      call.arguments["moved_shards"].push_back(shard);
    }
  }
  const Result<nlohmann::json> reply = admin.execute_call(call);
  if (reply.is_ok()) {
    fmt::print("Vouched for {} replicas of node {}. Skipped {} that are empty or damaged.\n",
               reply->at("vouched_count").get<int>(), options.node,
               reply->at("excluded_count").get<int>());
    if (const int moved_count = reply->value("moved_count", 0); moved_count > 0) {
      fmt::print("Skipped {} whose shards have moved to other nodes.\n", moved_count);
    }
  }
  return reply.get_status();
}

// Returns Conflict if another attempt may succeed.
Status request_rebuild(AdminClient& admin, NodeId node, const ShardStatus& shard) {
  // A sole voter refuses the request itself.
  if (shard.voters == std::vector{node} || shard.has_undamaged_leader) {
    return admin.execute_call({node, "rebuild", {{"shard", shard.shard}, {"term", shard.term}}})
        .get_status();
  }
  return make_error(ErrorCode::Conflict,
                    "node {} may have the last undamaged copy of shard {}, since no undamaged "
                    "replica leads it; see `tandemkv status`",
                    node, shard.shard);
}

Status run_rebuild(AdminClient& admin, const ShardOptions& options, const ClusterStatus& initial) {
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  for (Result<ClusterStatus> status = initial;; status = fetch_cluster_status(admin)) {
    if (!status.is_ok()) {
      return status.get_status();
    }
    const Status result = request_rebuild(admin, options.node, status->get_shard(options.shard));
    if (result.is_ok()) {
      fmt::print("Node {} gets a new copy of shard {}. `status` shows the progress.\n",
                 options.node, options.shard);
    }
    if (result.code != ErrorCode::Conflict || std::chrono::steady_clock::now() > deadline) {
      return result;
    }
    std::this_thread::sleep_for(20ms);
  }
}

Status run_compare(AdminClient& admin, const ShardOptions& options, const ClusterStatus& status) {
  ClusterSnapshot snapshot(admin);
  if (Status error = snapshot.mark_shards(options.shards.empty()
                                              ? status.map.make_shard_table().list_data_shards()
                                              : options.shards);
      !error.is_ok()) {
    return error;
  }
  snapshot.wait_for_holders([&](ShardId shard) { return status.get_shard(shard).voters.size(); },
                            5s);
  // Every voter of a healthy shard reaches the marker, but its store may be busy.
  snapshot.wait_for_holders(
      [&](ShardId shard) {
        const ShardStatus& item = status.get_shard(shard);
        return item.problem.empty() ? item.voters.size() : 0;
      },
      holder_timeout);
  const ClusterSnapshot::Hashes hashes = snapshot.compute_hashes(ProgressPrinter());
  std::size_t differing_count = 0;
  std::size_t incomplete_count = 0;
  for (const auto& [shard, item] : snapshot.get_shards()) {
    std::vector<std::string> groups;
    std::size_t hash_count = 0;
    for (const auto& [hash, nodes] : hashes.at(shard)) {
      groups.push_back(fmt::format("{} on node {}", hash, fmt::join(nodes, ", ")));
      hash_count += nodes.size();
    }
    differing_count += groups.size() > 1 ? 1 : 0;
    incomplete_count += hash_count < status.get_shard(shard).voters.size() ? 1 : 0;
    fmt::print("shard {} at index {}: {}{}\n", shard, item.position.index,
               groups.size() > 1 ? "DIFFERENT " : "", fmt::join(groups, "; "));
  }
  if (differing_count + incomplete_count > 0) {
    return make_error(differing_count > 0 ? ErrorCode::ConditionFailed : ErrorCode::Unavailable,
                      "the replicas of {} shards differ, and {} shards lack the hash of a voter",
                      differing_count, incomplete_count);
  }
  return {};
}

void add_shard_commands(CLI::App& program) {
  auto options = std::make_shared<ShardOptions>();
  CLI::App& family = *program.add_subcommand("shard", "Operate on the replicas of shards");
  family.require_subcommand(1);
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto run_command) -> CLI::App& {
    return add_admin_command(family, name, description, [=](AdminClient& admin, const auto&) {
      const ShardId shard = options->shards.empty() ? options->shard : options->shards.front();
      const Result<ClusterStatus> status = fetch_cluster_status(admin);
      if (status.is_ok() && to_integer(shard) > status->shards.size()) {
        return make_error(ErrorCode::InvalidArgument, "shard={} exceeds the last shard, {}", shard,
                          status->shards.size());
      }
      return status.is_ok() ? run_command(admin, *options, *status) : status.get_status();
    });
  };

  CLI::App& transfer = add_command("transfer", "Make a replica the leader", run_transfer);
  transfer.add_option("SHARD", options->shard)->required();
  transfer.add_option("NODE", options->node)->required();

  CLI::App& rebuild =
      add_command("rebuild", "Replace the data of a replica with that of another", run_rebuild);
  rebuild.add_option("SHARD", options->shard)->required();
  rebuild.add_option("NODE", options->node)->required();

  CLI::App& throttle =
      add_command("throttle", "Slow the replication of a shard, for tests", run_throttle);
  throttle.add_option("SHARD", options->shard)->required();
  throttle.add_option("ENTRIES_PER_SECOND", options->entries_per_second,
                      "Omit it to end the limit");
  throttle.add_option("--duration", options->duration_seconds, "Seconds until the limit ends")
      ->capture_default_str();

  CLI::App& vouch = add_command("vouch", "Declare that unverified disks are current", run_vouch);
  vouch.add_option("NODE", options->node);
  vouch.add_flag("--disk-is-current", options->is_confirmed,
                 "The disk was not restored from a copy or a snapshot");
  vouch.add_flag("--former-machine-is-reset", options->is_former_machine_reset,
                 "No node has moved, or each machine that one has left has since rebooted or is "
                 "gone. Otherwise the vouch waits until the node has run for 150 s");
  CLI::App& compare =
      add_command("compare", "Compare the state hashes of replicas at one log index", run_compare);
  for (CLI::App* command : {&vouch, &compare}) {
    command->add_option("--shard", options->shards, "Default: all shards")
        ->expected(1)
        ->allow_extra_args(false);
  }
  vouch
      .add_flag("--all", options->is_for_all_shards,
                "Instead of NODE: release every shard that waits for a voter's disk")
      ->excludes("--shard");
  add_split_command(family);
}

const CommandFamily shard_family(add_shard_commands);

}  // namespace
}  // namespace tandemkv

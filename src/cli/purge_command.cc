// tandemkv purge: removes deleted and overwritten values from the files of all nodes.

#include <algorithm>
#include <map>
#include <thread>
#include <vector>

#include "archive/standby/role_client.h"
#include "backup/stale_bounds.h"
#include "cli/admin_support.h"
#include "cli/transfer_support.h"
#include "cluster/admin/cluster_status.h"
#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::chrono::milliseconds purge_poll_interval{100};
constexpr std::chrono::seconds purge_call_timeout{10};
constexpr std::chrono::seconds purge_check_interval{10};

// A shard has a problem during each change of its leader, also a planned one.
Result<ClusterStatus> fetch_status_after_elections(AdminClient& admin) {
  const auto deadline = std::chrono::steady_clock::now() + purge_call_timeout;
  while (true) {
    Result<ClusterStatus> status = fetch_cluster_status(admin, purge_call_timeout);
    if (!status.is_ok() || !std::ranges::all_of(status->nodes, &NodeStatus::is_up) ||
        std::ranges::all_of(status->shards, &std::string::empty, &ShardStatus::problem) ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(purge_poll_interval);
  }
}

// A node that is absent keeps its files, and a damaged or moving replica can spread old values.
Result<ClusterStatus> require_settled_cluster(AdminClient& admin) {
  Result<ClusterStatus> status = fetch_status_after_elections(admin);
  if (!status.is_ok()) {
    return status;
  }
  for (const NodeStatus& node : status->nodes) {
    if (!node.is_up) {
      return make_error(ErrorCode::Unavailable,
                        "node {} does not answer ({}); start it, or remove it and erase its disk",
                        node.id, node.error);
    }
  }
  for (const ShardStatus& shard : status->shards) {
    if (!shard.problem.empty()) {
      return make_error(ErrorCode::Unavailable, "shard {} is not healthy: {}", shard.shard,
                        shard.problem);
    }
  }
  if (!status->moves.empty() || !status->splits.empty()) {
    return Status{ErrorCode::Unavailable, "a split or a move of replicas is unfinished"};
  }
  return status;
}

// CB12: a fenced shard expires no record, so clear_shards would never end. Returns the shards that
// are no standby.
Result<std::vector<ShardId>> require_unfenced_shards(AdminClient& admin, const ShardTable& table) {
  RoleClient client(admin);
  Status status = client.fetch_shard_table().get_status();
  std::vector<ShardId> primary_shards;
  for (const ShardId shard : table.list_data_shards()) {
    const Result<RoleState> state = status.is_ok() ? client.read_role(table, shard) : status;
    status =
        state.is_ok() && state->detail.role == ShardRole::Fenced
            ? make_error(ErrorCode::Unavailable, "shard {} is fenced, and expires no record", shard)
            : state.get_status();
    if (status.is_ok() && state->detail.role == ShardRole::Primary) {
      primary_shards.push_back(shard);
    }
  }
  return status.is_ok() ? Result(primary_shards) : status;
}

// A standby gets these changes from its primary.
Status clean_collections(AdminClient& admin, const ConnectionOptions& connection,
                         const ShardTable& table) {
  const Result<std::vector<ShardId>> shards = require_unfenced_shards(admin, table);
  if (!shards.is_ok() || shards->empty()) {
    return shards.get_status();
  }
  Result<Client> client = open_tool_client(connection);
  return client.is_ok() ? replace_stale_bounds(admin, *client, *shards, ProgressPrinter())
                        : client.get_status();
}

class ClusterPurge {
 public:
  ClusterPurge(AdminClient& admin, ClusterStatus status)
      : admin_(admin), status_(std::move(status)) {}

  Status run_steps() {
    std::vector<LogIndex> indexes(status_.map.placement.size());
    for (const ShardStatus& shard : status_.shards) {
      indexes[to_integer(shard.shard)] = shard.commit_index;
    }
    Status status = clear_shards(indexes);
    if (status.is_ok()) {
      status = wait_for_nodes("prepare_purge", {{"indexes", indexes}}, "is_stored",
                              "to store the deletions");
    }
    status = status.is_ok() ? wait_for_archivers() : status;
    status = status.is_ok() ? call_nodes("start_purge").get_status() : status;
    if (status.is_ok()) {
      status = wait_for_nodes("continue_purge", nlohmann::json::object(), "is_finished",
                              "to replace their files");
    }
    return status.is_ok() ? check_cluster() : status;
  }

 private:
  using Replies = std::vector<nlohmann::json>;

  Status check_cluster() {
    const Result<ClusterStatus> status = require_settled_cluster(admin_);
    const bool has_moved =
        status.is_ok() && !std::ranges::equal(status->shards, status_.shards, {},
                                              &ShardStatus::voters, &ShardStatus::voters);
    return has_moved ? Status{ErrorCode::Conflict, "replicas have moved or split during the purge"}
                     : status.get_status();
  }

  Result<Replies> call_nodes(const std::string& command,
                             const nlohmann::json& arguments = nlohmann::json::object()) {
    std::vector<AdminCall> calls;
    for (const NodeStatus& node : status_.nodes) {
      calls.push_back({node.id, command, arguments});
    }
    Replies replies;
    for (const Result<std::string>& body : admin_.execute_calls(calls, purge_call_timeout)) {
      Result<nlohmann::json> reply = parse_admin_reply(body);
      if (!reply.is_ok()) {
        return reply.get_status();
      }
      replies.push_back(std::move(*reply));
    }
    return replies;
  }

  Status pause_polling(const std::string& progress) {
    print_progress_(progress);
    std::this_thread::sleep_for(purge_poll_interval);
    if (std::chrono::steady_clock::now() < check_time_ + purge_check_interval) {
      return {};
    }
    check_time_ = std::chrono::steady_clock::now();
    return check_cluster();
  }

  // Advances each of indexes to an entry by which its shard has removed the records that have
  // expired by now, and the results of the entries up to the old index.
  Status clear_shards(std::vector<LogIndex>& indexes) {
    nlohmann::json arguments = {{"indexes", indexes}};
    std::map<ShardId, LogIndex> cleared_indexes;
    while (true) {
      const Result<Replies> replies = call_nodes("prepare_purge", arguments);
      if (!replies.is_ok()) {
        return replies.get_status();
      }
      std::int64_t time_ms = 0;
      for (const nlohmann::json& reply : *replies) {
        time_ms = std::max(time_ms, reply.at("time_ms").get<std::int64_t>());
        cleared_indexes.merge(reply.at("cleared_indexes").get<std::map<ShardId, LogIndex>>());
      }
      arguments["time_ms"] = time_ms;
      if (cleared_indexes.size() == status_.shards.size()) {
        for (const auto& [shard, index] : cleared_indexes) {
          indexes.at(to_integer(shard)) = index;
        }
        return {};
      }
      Status status = pause_polling(
          fmt::format("Waiting for {} shards to remove expired records and stored results",
                      status_.shards.size() - cleared_indexes.size()));
      if (!status.is_ok()) {
        return status;
      }
    }
  }

  // Returns the number of entries up to the commit indexes of shards that no archiver has read.
  Result<std::uint64_t> count_unarchived_entries(const std::vector<ShardStatus>& shards) {
    const Result<Replies> replies =
        call_nodes("prepare_purge", {{"indexes", nlohmann::json::array()}, {"time_ms", 0}});
    if (!replies.is_ok()) {
      return replies.get_status();
    }
    std::map<ShardId, LogIndex> next_indexes;
    for (const nlohmann::json& reply : *replies) {
      if (!reply.contains("archiver_indexes")) {
        return 0;  // A node of 0.4.0.
      }
      for (const auto& [shard, index] :
           reply.at("archiver_indexes").get<std::map<ShardId, LogIndex>>()) {
        next_indexes[shard] = std::max(next_indexes[shard], index);
      }
    }
    std::uint64_t entry_count = 0;
    for (const ShardStatus& shard : shards) {
      entry_count +=
          shard.commit_index + 1 - std::min(next_indexes[shard.shard], shard.commit_index + 1);
    }
    return entry_count;
  }

  // The purge deletes the history, which would leave a gap in the archive.
  Status wait_for_archivers() {
    using Clock = std::chrono::steady_clock;
    constexpr std::chrono::seconds max_archiver_lag{2};
    constexpr std::chrono::seconds archiver_timeout{20};
    while (true) {
      const Result<ClusterStatus> target = require_settled_cluster(admin_);
      if (!target.is_ok()) {
        return target.get_status();
      }
      ClusterConfig config;
      apply_stored_settings(target->map.settings, config);
      if (config.settings.cut_interval == Duration::zero()) {
        return {};
      }
      const Clock::time_point start_time = Clock::now();
      Clock::time_point progress_time = start_time;
      for (std::uint64_t previous_count = UINT64_MAX;;) {
        const Result<std::uint64_t> count = count_unarchived_entries(target->shards);
        if (!count.is_ok() || (*count == 0 && Clock::now() < start_time + max_archiver_lag)) {
          return count.get_status();
        }
        if (*count == 0) {
          break;
        }
        progress_time =
            std::exchange(previous_count, *count) > *count ? Clock::now() : progress_time;
        if (Clock::now() > progress_time + archiver_timeout) {
          return {ErrorCode::Unavailable,
                  "no archiver reads the last entries, whose deletion would leave a gap in the "
                  "archive; start `archive run` for every part, or without an archive run "
                  "`tandemkv config set settings.cut_interval=0s`"};
        }
        if (Status status = pause_polling("Waiting for the archivers"); !status.is_ok()) {
          return status;
        }
      }
    }
  }

  // Repeats command until the member `name` of every reply is true.
  Status wait_for_nodes(const std::string& command, const nlohmann::json& arguments,
                        const char* name, std::string_view description) {
    while (true) {
      const Result<Replies> replies = call_nodes(command, arguments);
      if (!replies.is_ok()) {
        return replies.get_status();
      }
      const auto node_count = std::ranges::count_if(
          *replies, [&](const nlohmann::json& reply) { return reply.at(name) != true; });
      if (node_count == 0) {
        return {};
      }
      if (Status status =
              pause_polling(fmt::format("Waiting for {} nodes {}", node_count, description));
          !status.is_ok()) {
        return status;
      }
    }
  }

  AdminClient& admin_;
  const ClusterStatus status_;  // At the start.
  ProgressPrinter print_progress_;
  std::chrono::steady_clock::time_point check_time_ = std::chrono::steady_clock::now();
};

Status run_purge(AdminClient& admin, const ConnectionOptions& connection) {
  Result<ClusterStatus> cluster = require_settled_cluster(admin);
  const Status cleaning_status =
      cluster.is_ok() ? clean_collections(admin, connection, cluster->map.make_shard_table())
                      : cluster.get_status();
  // The commit indexes must follow those changes.
  cluster = cleaning_status.is_ok() ? require_settled_cluster(admin) : cleaning_status;
  if (!cluster.is_ok()) {
    return cluster.get_status();
  }
  const std::size_t node_count = cluster->nodes.size();
  if (const Status status = ClusterPurge(admin, std::move(*cluster)).run_steps(); !status.is_ok()) {
    return make_error(status.code, "{}; values may remain, so repeat the command", status.message);
  }
  fmt::print("Purged {} nodes.\n", node_count);
  return {};
}

void add_purge_command(CLI::App& program) {
  add_admin_command(program, "purge",
                    "Remove deleted values, and the whole history, from the files of all nodes",
                    run_purge);
}

const CommandFamily purge_family(add_purge_command);

}  // namespace
}  // namespace tandemkv

#include <csignal>
#include <memory>
#include <numeric>
#include <optional>
#include <thread>
#include <tuple>

#include "cli/admin_support.h"
#include "cluster/admin/cluster_creator.h"
#include "cluster/admin/settings_client.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/config_file.h"
#include "net/certificate_authority.h"
#include "net/listener.h"
#include "server/local_cluster.h"

namespace tandemkv {
namespace {

constexpr Duration serving_timeout = std::chrono::seconds(60);

// An absent option means the default for a new cluster, and no change for an existing one.
struct ClusterArguments {
  std::filesystem::path directory;
  std::optional<std::uint32_t> node_count;
  std::optional<std::uint32_t> shard_count;
  std::optional<std::uint32_t> replica_count;
  std::optional<std::uint32_t> base_port;
  std::optional<unsigned> first_loop_core;
  std::vector<std::string> assignments;
  bool use_tls = false;
};

Result<ClusterConfig> make_new_config(const ClusterArguments& arguments) {
  std::vector<std::uint16_t> ports(arguments.node_count.value_or(5));
  const std::uint32_t base_port = arguments.base_port.value_or(7400);
  if (base_port + ports.size() > 65536) {
    return make_error(ErrorCode::InvalidArgument, "--base-port {} leaves no room for {} ports",
                      base_port, ports.size());
  }
  std::iota(ports.begin(), ports.end(), base_port);
  ClusterConfig config = make_local_config(ports);
  for (const NodeConfig& node : config.nodes) {
    if (const auto listener = open_guarded_listener(node.address, {}); !listener.is_ok()) {
      return make_error(ErrorCode::IoError, "{}; choose another --base-port",
                        listener.get_status().message);
    }
  }
  return config;
}

Status apply_arguments(const ClusterArguments& arguments, ClusterConfig& config) {
  config.shard_count = arguments.shard_count.value_or(config.shard_count);
  config.replica_count = arguments.replica_count.value_or(config.replica_count);
  if (arguments.use_tls && config.credentials_directory.empty()) {
    config.credentials_directory = "credentials";
  }
  for (const std::string& assignment : arguments.assignments) {
    if (Status status = apply_config_assignment(config, assignment); !status.is_ok()) {
      return status;
    }
  }
  return validate_config(config);
}

Status check_compatibility(const ClusterArguments& arguments, const ClusterConfig& stored,
                           const ClusterConfig& config) {
  const std::string& first_address = stored.nodes.front().address;
  if (arguments.node_count.value_or(stored.nodes.size()) != stored.nodes.size() ||
      config.shard_count != stored.shard_count || config.replica_count != stored.replica_count ||
      config.name != stored.name ||
      (arguments.base_port && !first_address.ends_with(fmt::format(":{}", *arguments.base_port)))) {
    return make_error(ErrorCode::InvalidArgument,
                      "{} holds a cluster with {} nodes from {}, {} shards and {} replicas; these "
                      "and its name cannot change, so omit the options or use another directory",
                      arguments.directory.native(), stored.nodes.size(), first_address,
                      stored.shard_count, stored.replica_count);
  }
  return {};
}

// Creates or updates cluster.toml. An unchanged file keeps the operator's comments.
Status prepare_config_file(const ClusterArguments& arguments) {
  const std::filesystem::path path = LocalCluster::get_config_path(arguments.directory);
  const bool is_new = !std::filesystem::exists(path);
  const Result<ClusterConfig> stored = is_new ? make_new_config(arguments) : load_config(path);
  if (!stored.is_ok()) {
    return stored.get_status();
  }
  ClusterConfig config = *stored;
  Status status = apply_arguments(arguments, config);
  if (status.is_ok() && !is_new) {
    status = check_compatibility(arguments, *stored, config);
  }
  if (!status.is_ok() || (!is_new && format_config(config) == format_config(*stored))) {
    return status;
  }
  std::filesystem::create_directories(arguments.directory);
  if (const auto credentials = arguments.directory / config.credentials_directory;
      arguments.use_tls && !std::filesystem::exists(credentials)) {
    status = create_credentials(credentials);
  }
  return status.is_ok() ? write_config(path, config) : status;
}

Result<LocalCluster> open_local_cluster(const ClusterArguments& arguments) {
  const std::filesystem::path& directory = arguments.directory;
  const Result<ClusterConfig> config = load_config(LocalCluster::get_config_path(directory));
  if (!config.is_ok()) {
    return config.get_status();
  }
  return LocalCluster(directory, *config,
                      {std::filesystem::read_symlink("/proc/self/exe"), "server"},
                      arguments.first_loop_core);
}

// Repeats the command while a node that has joined answers Unavailable. Returns the sum of the
// member count_name of the replies.
Result<int> execute_on_members(AdminClient& admin, const std::string& command,
                               const nlohmann::json& arguments, const std::string& count_name) {
  const auto deadline = std::chrono::steady_clock::now() + serving_timeout;
  int count = 0;
  for (const NodeConfig& node : admin.get_config().nodes) {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
      const Result<nlohmann::json> reply = admin.execute_call({node.id, command, arguments});
      const Status& status = reply.get_status();
      if (reply.is_ok() || status.message.find(empty_node_message) != std::string::npos) {
        count += reply.is_ok() ? reply->at(count_name).get<int>() : 0;
        break;
      }
      if (status.code == ErrorCode::InvalidArgument ||
          std::chrono::steady_clock::now() >= deadline) {
        return status;
      }
    }
  }
  return count;
}

// This command is an operator's act, and a local cluster has no other machine.
Status release_after_reboot(const ClusterConfig& config) {
  if (config.replica_count > 1) {
    return {};
  }
  const auto admin = AdminClient::open_cluster(config);
  if (!admin.is_ok()) {
    return admin.get_status();
  }
  const Result<int> replica_count = execute_on_members(
      **admin, "vouch", {{"is_former_machine_reset", true}, {"is_unchecked", true}},
      "vouched_count");
  if (replica_count.is_ok() && *replica_count > 0) {
    fmt::print(
        "Vouched for {} sole replicas, which cannot tell after a reboot whether their data is an "
        "old copy.\n",
        *replica_count);
  }
  const Result<int> clock_count =
      replica_count.is_ok()
          ? execute_on_members(**admin, "confirm_clock", {{"is_for_boot", true}}, "confirmed_count")
          : replica_count;
  if (clock_count.is_ok() && *clock_count > 0) {
    fmt::print("Confirmed this machine's clock, by which records expire, since NTP has not.\n");
  }
  return clock_count.get_status();
}

Status start_cluster(const ClusterArguments& arguments) {
  Status status = prepare_config_file(arguments);
  Result<LocalCluster> cluster = status.is_ok() ? open_local_cluster(arguments) : status;
  if (!cluster.is_ok()) {
    return cluster.get_status();
  }
  status = cluster->start_nodes(cluster->get_node_ids());
  if (status.is_ok()) {
    status = cluster->create_if_empty(serving_timeout);
  }
  if (status.is_ok()) {
    status = release_after_reboot(cluster->get_config());
  }
  if (status.is_ok()) {
    status = cluster->add_missing_id(serving_timeout);
  }
  if (status.is_ok()) {
    status = cluster->wait_until_serving(serving_timeout);
  }
  // An explicit --set also changes a setting that an existing cluster stores.
  std::vector<std::string> changes = arguments.assignments;
  std::erase_if(changes, [](const std::string& change) {
    return !resolve_stored_key(change.substr(0, change.find('='))).is_ok();
  });
  if (status.is_ok() && !changes.empty()) {
    const auto admin = AdminClient::open_cluster(cluster->get_config());
    status =
        admin.is_ok() ? set_stored_settings(**admin, changes).get_status() : admin.get_status();
  }
  if (!status.is_ok()) {
    status.message += "; `tandemkv cluster stop` stops the nodes that are running";
    return status;
  }
  fmt::print("{} shards are serving on {} nodes. Configuration: {}\n",
             cluster->get_config().shard_count, cluster->get_config().nodes.size(),
             LocalCluster::get_config_path(arguments.directory).native());
  return {};
}

Status stop_cluster(const ClusterArguments& arguments) {
  const Result<LocalCluster> cluster = open_local_cluster(arguments);
  return cluster.is_ok() ? cluster->stop_nodes(cluster->get_node_ids(), SIGTERM)
                         : cluster.get_status();
}

// The cluster exists even if the file is read-only, so that is no failure of the command.
void record_cluster_id(const std::filesystem::path& path, const CreationOutcome& outcome) {
  const ClusterId cluster_id = outcome.cluster_id;
  if (!outcome.unconfirmed_nodes.empty()) {
    print_diagnostic(
        "cluster_id was not written, since node {} does not answer and may have another cluster; "
        "start or remove it and repeat the command, or if {} is the right one, put cluster_id = "
        "\"{}\" at the top of every copy of the configuration\n",
        fmt::join(outcome.unconfirmed_nodes, ", "), describe_cluster(cluster_id),
        format_cluster_id(cluster_id));
  } else if (const Status status = write_cluster_id(path, cluster_id); status.is_ok()) {
    fmt::print("Wrote cluster_id to {}. Give this file to all nodes and clients.\n", path.native());
  } else {
    print_diagnostic("{}; put cluster_id = \"{}\" at the top of every copy of the configuration\n",
                     status.message, format_cluster_id(cluster_id));
  }
}

void add_create_command(CLI::App& family) {
  const auto timeout_seconds = std::make_shared<unsigned>(10);
  CLI::App& command = add_admin_command(
      family, "create", "Create the cluster on started, empty nodes; safe to repeat",
      [timeout_seconds](AdminClient& admin, const ConnectionOptions& options) {
        const auto outcome = create_cluster(admin, std::chrono::seconds(*timeout_seconds), [&] {
          // record_cluster_id reports a file that cannot be written.
          std::ignore = write_cluster_id(options.config_path, ClusterId::None);
        });
        if (outcome.is_ok() && outcome->is_new) {
          fmt::print("Created {}.\n", describe_cluster(outcome->cluster_id));
        } else if (outcome.is_ok()) {
          fmt::print("The nodes already belong to {}; nothing was changed on them.\n",
                     describe_cluster(outcome->cluster_id));
        }
        if (outcome.is_ok() && outcome->cluster_id > ClusterId::Legacy &&
            admin.get_config().cluster_id != any_cluster_id &&
            outcome->cluster_id != get_configured_cluster_id(admin.get_config())) {
          record_cluster_id(options.config_path, *outcome);
        }
        return outcome.get_status();
      },
      IdRequirement::Optional);
  require_config_file(command);
  command.add_option("--wait-seconds", *timeout_seconds, "Time for the nodes to start and to join")
      ->capture_default_str()
      ->check(CLI::Range(1, 3600));
}

void add_local_cluster_commands(CLI::App& program) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App* family =
      program.add_subcommand("cluster", "Create a cluster, or start or stop one on this machine");
  family->require_subcommand(1);
  add_create_command(*family);
  CLI::App* start = family->add_subcommand(
      "start", "Start the nodes that are not running, and wait until every shard serves");
  CLI::App* stop = family->add_subcommand("stop", "Stop all nodes and keep their data");
  for (CLI::App* command : {start, stop}) {
    command->add_option("--data-directory", arguments->directory, "Holds all files of the cluster")
        ->type_name("DIR")
        ->required();
  }
  start->add_option("--nodes", arguments->node_count, "Number of nodes (default: 5)")
      ->check(CLI::Range(1, 4096));
  start->add_option("--shards", arguments->shard_count, "Number of shards (default: 16)");
  start->add_option("--replicas", arguments->replica_count,
                    "Replicas per shard: 1, 3 or 5 (default: the most that the nodes allow)");
  start->add_option("--base-port", arguments->base_port, "Port of node 1 (default: 7400)")
      ->check(CLI::Range(1, 65535));
  start
      ->add_option("--set", arguments->assignments,
                   "Configuration value, such as settings.memory_bytes=1GiB (repeatable)")
      ->type_name("KEY=VALUE");
  start->add_option("--first-loop-core", arguments->first_loop_core,
                    "Pin the event loops to consecutive cores from this one");
  start->add_flag("--tls", arguments->use_tls, "Create DIR/credentials and require them");
  set_action(*start, [arguments] { return start_cluster(*arguments); });
  set_action(*stop, [arguments] { return stop_cluster(*arguments); });
}

const CommandFamily local_cluster_family(add_local_cluster_commands);

}  // namespace
}  // namespace tandemkv

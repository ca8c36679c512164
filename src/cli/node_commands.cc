#include <algorithm>
#include <limits>
#include <span>
#include <thread>
#include <utility>

#include "cli/admin_support.h"
#include "cluster/admin/map_client.h"
#include "cluster/admin/stop_check.h"
#include "cluster/move_planner.h"
#include "common/check.h"

namespace tandemkv {
namespace {

struct NodeOptions {
  std::vector<NodeId> nodes;
  std::vector<std::string> zones;
  NodeId successor = NodeId::None;
  bool skips_waiting = false;
  bool allows_reduced_tolerance = false;
};

// One command that changes the set of nodes.
class NodeCommand {
 public:
  NodeCommand(AdminClient& admin, const NodeOptions& options)
      : admin_(admin), map_client_(admin), options_(options) {}

  Status add_nodes() {
    std::vector<MapChange> changes;
    for (const NodeId id : options_.nodes) {
      Result<MapNode> node = describe_running_node(id);
      if (!node.is_ok()) {
        return node.get_status();
      }
      changes.push_back({.kind = MapChangeKind::AddNode,
                         .new_node = std::move(*node),
                         .allows_reduced_tolerance = options_.allows_reduced_tolerance});
    }
    const Result<ClusterMap> map = map_client_.fetch_map();
    if (!map.is_ok()) {
      return map.get_status();
    }
    for (const NodeId id : options_.nodes) {
      if (const Evacuation* evacuation = map->find_evacuation(id);
          evacuation != nullptr && evacuation->reason == EvacuationReason::Drained) {
        return make_error(ErrorCode::InvalidArgument,
                          "node {0} is drained; run `tandemkv node undrain {0}`", id);
      }
    }
    return execute_changes(changes);
  }

  Status drain_nodes() { return execute_changes(make_changes(MapChangeKind::DrainNode)); }
  Status undrain_nodes() { return execute_changes(make_changes(MapChangeKind::UndrainNode)); }
  Status rebalance_nodes() { return execute_changes({{MapChangeKind::Rebalance}}); }

  Status remove_nodes() {
    std::vector<MapChange> changes = make_changes(MapChangeKind::DrainNode);
    if (options_.successor != NodeId::None) {
      Result<MapNode> successor = describe_running_node(options_.successor);
      if (!successor.is_ok()) {
        return successor.get_status();
      }
      changes.front().new_node = std::move(*successor);
    }
    Status status = execute_changes(changes);
    if (status.code == ErrorCode::InvalidArgument && erase_completed_drains(changes)) {
      status = execute_changes(changes);
    }
    if (!status.is_ok() || options_.skips_waiting) {
      return status;
    }
    const Result<ClusterMap> map = map_client_.change_map(make_changes(MapChangeKind::RemoveNode));
    if (map.is_ok()) {
      fmt::print(
          "Removed node {}. Stop its process. If it is a founder, keep it in the configuration.\n",
          fmt::join(options_.nodes, ", "));
    }
    return map.get_status();
  }

 private:
  [[nodiscard]] std::vector<MapChange> make_changes(MapChangeKind kind) const {
    std::vector<MapChange> changes;
    for (const NodeId node : options_.nodes) {
      changes.push_back({.kind = kind,
                         .node = node,
                         .allows_reduced_tolerance = options_.allows_reduced_tolerance});
    }
    return changes;
  }

  Result<MapNode> describe_running_node(NodeId id) {
    const NodeConfig* const node = admin_.get_config().find_node(id);
    if (node == nullptr) {
      return make_error(ErrorCode::InvalidArgument,
                        "node {} is not in the configuration; list it with founder = false", id);
    }
    const Result<nlohmann::json> reply = admin_.execute_call({id, "get_identity"});
    if (!reply.is_ok()) {
      return make_error(reply.get_status().code, "start node {} first ({})", id,
                        reply.get_status().message);
    }
    // Its peers would refuse every link, so the moves to it would never finish.
    if (admin_.get_placement_hash() != 0 &&
        reply->at("placement_hash") != admin_.get_placement_hash()) {
      return make_error(ErrorCode::InvalidArgument,
                        "node {} cannot join, since its configuration differs from the cluster's "
                        "in the founders or in replica_count; give every added node "
                        "`founder = false` there, and restart it",
                        id);
    }
    return make_map_node(*node);
  }

  // Erases the changes for nodes of the configuration that an earlier command has removed, and
  // returns whether there were any. The refused change has brought the contact's map up to date.
  bool erase_completed_drains(std::vector<MapChange>& changes) {
    const Result<ClusterMap> map = map_client_.fetch_map();
    return map.is_ok() && std::erase_if(changes, [&](const MapChange& change) {
                            return admin_.get_config().find_node(change.node) != nullptr &&
                                   map->find_node(change.node) == nullptr &&
                                   (change.new_node.id == NodeId::None ||
                                    map->find_node(change.new_node.id) != nullptr);
                          }) > 0;
  }

  // The map keeps a node's first address. If a new node takes that over, the map first gets the
  // addresses of the configuration.
  Result<ClusterMap> submit_changes(const std::vector<MapChange>& changes) {
    Result<ClusterMap> result = map_client_.change_map(changes);
    if (result.get_status().code != ErrorCode::InvalidArgument ||
        std::ranges::all_of(
            changes, [](const MapChange& change) { return change.new_node.id == NodeId::None; })) {
      return result;
    }
    const Result<ClusterMap> map = map_client_.fetch_map();
    if (!map.is_ok()) {
      return result;
    }
    std::vector<MapChange> updates;
    for (MapNode node : map->nodes) {
      const std::string& address = admin_.get_addresses().at(node.id);
      if (std::exchange(node.address, address) != address) {
        updates.push_back({.kind = MapChangeKind::AddNode,
                           .new_node = std::move(node),
                           .allows_reduced_tolerance = true});
      }
    }
    if (updates.empty()) {
      return result;
    }
    updates.insert(updates.end(), changes.begin(), changes.end());
    return map_client_.change_map(updates);
  }

  // The copy of a contact that is cut off from its peers no longer changes.
  Result<ClusterMap> poll_map() {
    constexpr std::uint64_t polls_per_contact = 25;
    return ++poll_count_ % polls_per_contact == 0 ? map_client_.fetch_newest_map()
                                                  : map_client_.fetch_map();
  }

  // SP1: a shard moves only after its leader has reported the cancellation of its split. A split
  // that is not cancelled can wait indefinitely, and its shard has no evacuated member.
  static bool has_move_behind_split(const ClusterMap& map) {
    return map.split.is_set() && map.split.is_cancelled &&
           std::ranges::count(plan_moves(map, std::numeric_limits<std::size_t>::max()),
                              map.split.shard, &ReplicaMove::shard) > 0;
  }

  Status execute_changes(const std::vector<MapChange>& changes) {
    Result<ClusterMap> map = submit_changes(changes);
    const std::uint64_t version = map.is_ok() ? map->version : 0;
    for (ProgressPrinter report_progress; map.is_ok(); map = poll_map()) {
      if (map->version >= version && map->moves.empty() && !has_move_behind_split(*map)) {
        fmt::print("No replica is moving (cluster map version {}).\n", map->version);
        if (!map->full_nodes.empty()) {
          fmt::print("Node {} has no disk space for another replica.\n",
                     fmt::join(map->full_nodes, ", "));
        }
        return check_drained(*map);
      }
      const std::string progress =
          fmt::format("{} replicas moving, {} waiting", map->moves.size(),
                      plan_moves(*map, std::numeric_limits<std::size_t>::max()).size());
      if (options_.skips_waiting) {
        fmt::print("{}; `tandemkv status` shows the progress.\n", progress);
        return {};
      }
      report_progress(progress);
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
    }
    return map.get_status();
  }

  [[nodiscard]] Status check_drained(const ClusterMap& map) const {
    for (const NodeId node : options_.nodes) {
      if (map.find_evacuation(node) != nullptr && count_replicas(map, node) > 0) {
        return make_error(ErrorCode::Unavailable,
                          "node {} keeps {} replicas until there is a node that can take them",
                          node, count_replicas(map, node));
      }
    }
    return {};
  }

  AdminClient& admin_;
  MapClient map_client_;
  const NodeOptions& options_;
  std::uint64_t poll_count_ = 0;
};

Status check_stop(AdminClient& admin, const NodeOptions& options) {
  constexpr std::size_t max_line_count = 20;
  const Result<ClusterStatus> status = fetch_cluster_status(admin);
  if (!status.is_ok()) {
    return status.get_status();
  }
  const Result<std::set<NodeId>> nodes = select_nodes(status->map, options.nodes, options.zones);
  if (!nodes.is_ok()) {
    return nodes.get_status();
  }
  const std::vector<std::string> obstacles = list_stop_obstacles(*status, *nodes);
  if (obstacles.empty()) {
    fmt::print("Node {} can stop.\n", fmt::join(*nodes, ", "));
    return {};
  }
  const auto lines = std::span(obstacles).first(std::min(obstacles.size(), max_line_count));
  return make_error(ErrorCode::Unavailable, "these nodes cannot stop now:\n  {}{}",
                    fmt::join(lines, "\n  "),
                    obstacles.size() > lines.size()
                        ? fmt::format("\n  and {} more", obstacles.size() - lines.size())
                        : "");
}

void add_check_stop_command(CLI::App& family, const std::shared_ptr<NodeOptions>& options) {
  CLI::App& command = add_admin_command(
      family, "check-stop", "Exit with 0 if every shard keeps a majority without these nodes",
      [options](AdminClient& admin, const auto&) { return check_stop(admin, *options); });
  CLI::App& selection = *command.add_option_group("Nodes");
  selection.add_option("NODE", options->nodes, "Node ids");
  selection.add_option("--zone", options->zones, "All nodes of this zone; may be repeated")
      ->allow_extra_args(false);
  selection.require_option(1, 0);
}

void add_node_commands(CLI::App& program) {
  auto options = std::make_shared<NodeOptions>();
  CLI::App& family = *program.add_subcommand("node", "Change the nodes of a running cluster");
  family.require_subcommand(1);
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Status (NodeCommand::*run_command)()) -> CLI::App& {
    CLI::App& command = add_admin_command(family, name, description,
                                          [options, run_command](AdminClient& admin, const auto&) {
                                            return (NodeCommand(admin, *options).*run_command)();
                                          });
    command.add_flag("--no-wait", options->skips_waiting, "Return once the moves have started");
    return command;
  };
  for (CLI::App* command :
       {&add_command("add", "Move a share of the replicas to running nodes of the configuration",
                     &NodeCommand::add_nodes),
        &add_command("drain", "Move all replicas away from nodes", &NodeCommand::drain_nodes),
        &add_command("undrain", "Let drained nodes hold replicas again",
                     &NodeCommand::undrain_nodes),
        &add_command("remove", "Drain nodes, running or not, and delete them from the cluster map",
                     &NodeCommand::remove_nodes)}) {
    command->add_option("NODE", options->nodes, "Node ids")->required();
  }
  CLI::App& replace =
      add_command("replace", "Add a node, give it the replicas of another, and remove that",
                  &NodeCommand::remove_nodes);
  replace
      .add_option_function<NodeId>(
          "OLD", [options](NodeId node) { options->nodes = {node}; }, "Node id, running or not")
      ->required();
  replace.add_option("NEW", options->successor, "Id of a running node of the configuration")
      ->required()
      ->check(CLI::Range(1U, UINT32_MAX));
  for (const char* name : {"add", "drain", "undrain", "remove", "replace"}) {
    family.get_subcommand(name)->add_flag(
        "--allow-reduced-tolerance", options->allows_reduced_tolerance,
        "Proceed even if one zone or machine gets a majority of a shard");
  }
  require_config_file(*family.get_subcommand("add"));
  require_config_file(replace);
  add_command("rebalance", "Even out replicas and leaders", &NodeCommand::rebalance_nodes);
  add_check_stop_command(family, options);
}

const CommandFamily node_family(add_node_commands);

}  // namespace
}  // namespace tandemkv

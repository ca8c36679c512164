#include "node/admin/admin_service.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <memory>

#include "cluster/admin/map_json.h"
#include "cluster/founder_hosts.h"
#include "common/keys.h"
#include "node/admin/command_policy.h"
#include "node/admin/purge_commands.h"
#include "node/admin/report_builder.h"

namespace tandemkv {
namespace {

using Json = nlohmann::json;

constexpr int max_change_attempt_count = 20;
constexpr std::size_t max_argument_bytes = mebibyte;
constexpr Duration max_throttle_duration = std::chrono::hours(24);

// Sends an error and returns null unless node leads the shard in arguments.
RaftLeader* find_leader(const Node& node, const Json& arguments, const AdminResponder& responder) {
  const ShardId shard = arguments.at("shard");
  const Replica* replica = node.find_replica(shard);
  if (replica == nullptr || replica->get_raft_leader() == nullptr) {
    responder.send_error(make_error(ErrorCode::Unavailable, "does not lead shard {}", shard));
    return nullptr;
  }
  return replica->get_raft_leader();
}

using ThrottleCounts = std::map<ShardId, std::uint64_t>;

// Changes with each throttle command and each term, so a late request cannot undo a later one.
std::string make_throttle_fence(const RaftLeader& leader, std::uint64_t throttle_count) {
  return fmt::format("{}:{}", leader.get_term(), throttle_count);
}

void get_throttle_fence(Node& node, const std::shared_ptr<ThrottleCounts>& counts,
                        const Json& arguments, const AdminResponder& responder) {
  if (const RaftLeader* leader = find_leader(node, arguments, responder)) {
    responder.send_json(
        {{"fence", make_throttle_fence(*leader, (*counts)[arguments.at("shard").get<ShardId>()])}});
  }
}

void throttle_replication(Node& node, const std::shared_ptr<ThrottleCounts>& counts,
                          const Json& arguments, const AdminResponder& responder) {
  const Duration duration(arguments.at("duration_us").get<Duration::rep>());
  if (RaftLeader* leader = find_leader(node, arguments, responder)) {
    std::uint64_t& count = (*counts)[arguments.at("shard").get<ShardId>()];
    if (const std::string fence = make_throttle_fence(*leader, count);
        arguments.at("fence") != fence) {
      responder.send_error(
          {ErrorCode::Conflict, "another throttle command or an election has intervened"});
      return;
    }
    ++count;
    leader->throttle_replication(arguments.at("entries_per_second").get<std::uint32_t>(),
                                 std::clamp(duration, Duration::zero(), max_throttle_duration));
    responder.send_json();
  }
}

void transfer_leadership(Node& node, const Json& arguments, const AdminResponder& responder) {
  const NodeId target = arguments.at("target");
  if (RaftLeader* leader = find_leader(node, arguments, responder)) {
    const ClusterMap& map = node.get_cluster_map();
    if (map.version > arguments.value("map_version", map.version) &&
        map.get_placement(arguments.at("shard"), node.get_shard_table()).front() != target) {
      responder.send_error(
          make_error(ErrorCode::Conflict, "target={} is no longer the preferred leader", target));
    } else if (leader->can_transfer_to(target)) {
      node.get_worker().get_balancer().request_transfer(*node.find_replica(arguments.at("shard")),
                                                        target);
      responder.send_json();
    } else {
      responder.send_error(
          make_error(ErrorCode::Unavailable, "target={} is not a live, verified voter", target));
    }
  }
}

void vouch_for_disk(Node& node, const Json& arguments, const AdminResponder& responder) {
  if (arguments.value("boot_id", node.get_boot_id()) != node.get_boot_id()) {
    responder.send_error({ErrorCode::Conflict, "has restarted since the command checked its disk"});
    return;
  }
  const Result<VouchCounts> counts = node.get_disk_voucher().vouch_for_replicas(
      {.shard = arguments.contains("shard") ? std::optional(arguments["shard"].get<ShardId>())
                                            : std::nullopt,
       .is_former_machine_reset = arguments.value("is_former_machine_reset", false),
       .is_unchecked = arguments.value("is_unchecked", false),
       .moved_shards = arguments.value("moved_shards", std::set<ShardId>())});
  if (!counts.is_ok()) {
    responder.send_error(counts.get_status());
    return;
  }
  if (counts->vouched_count > 0) {
    spdlog::warn("an operator vouched for {} replicas of node {}", counts->vouched_count,
                 node.get_id());
  }
  responder.send_json({{"vouched_count", counts->vouched_count},
                       {"excluded_count", counts->excluded_count},
                       {"moved_count", counts->moved_count}});
}

std::string describe_request(const Transport& transport, ConnectionId connection,
                             const AdminRequest& request) {
  return fmt::format("operator command {} by {}: arguments={}", quote_bytes(request.command),
                     transport.describe_remote(connection),
                     quote_bytes(request.arguments, max_logged_text_bytes));
}

// N1. Of concurrent creations, the first one to reach this node wins.
void create_cluster(Node& node, const Json& arguments, const AdminResponder& responder) {
  auto map = arguments.at("map").get<ClusterMap>();
  NodeIdentity& identity = node.get_identity();
  if (map.cluster_id <= ClusterId::Legacy || map.version != 0 ||
      hash_placement(map.placement) != identity.make_report().placement_hash) {
    responder.send_error(
        {ErrorCode::InvalidArgument, "map is not the initial map of this node's configuration"});
  } else if (identity.has_chosen_cluster() || !identity.is_founder_of(map)) {
    responder.send_error({ErrorCode::Conflict, "its data directory has changed meanwhile"});
  } else {
    identity.join_cluster(std::move(map));
    responder.send_json();
  }
}

// D2. The caller has seen an undamaged leader in term. That leader only hands over, so concurrent
// and late requests cannot discard every copy.
void rebuild_replica(Node& node, const Json& arguments, const AdminResponder& responder) {
  const ShardId shard = arguments.at("shard");
  const Term term = arguments.at("term");
  Replica* const replica = node.find_replica(shard);
  if (replica == nullptr || replica->get_raft_state().is_inactive()) {
    responder.send_error(
        make_error(ErrorCode::InvalidArgument, "has no replica of shard {}", shard));
  } else if (replica->get_raft_state().get_last_view().members.size() == 1) {
    responder.send_error(
        make_error(ErrorCode::InvalidArgument, "has the only replica of shard {}", shard));
  } else if (replica->get_term() != term) {
    responder.send_error(
        make_error(ErrorCode::Conflict, "its replica of shard {} is not in term={}", shard, term));
  } else if (RaftLeader* leader = replica->get_raft_leader()) {
    if (!leader->is_paused()) {
      // The successor sends the snapshot, and an unconfirmed one may be a copy of this leader (D4).
      const ProgressTracker& progress = leader->get_progress();
      leader->transfer_leadership(replica->get_hash_mismatch().is_set()
                                      ? progress.choose_independent_successor()
                                      : progress.choose_successor());
    }
    responder.send_error(make_error(
        ErrorCode::Conflict,
        "may have the last undamaged copy of shard {}, since no other replica has taken over",
        shard));
  } else if (replica->get_raft_state().has_log_conflict(term)) {
    replica->get_raft().discard_conflicting_log();
    responder.send_json();
  } else if (replica->get_raft_state().get_leader_node() == NodeId::None) {
    responder.send_error(make_error(ErrorCode::Conflict, "follows no leader of shard {}", shard));
  } else {
    node.get_worker().get_damage_handler().mark_replica(*replica, CellCondition::Diverged,
                                                        "an operator has declared that");
    // Only this replica holds the declaration, so the reply promises that a crash keeps it (D2).
    responder.send_json_after_sync(node.get_group_commit());
  }
}

void read_history(Node& node, bool reads_entries, const Json& arguments,
                  const AdminResponder& responder) {
  std::string bytes;
  std::string extension_bytes;
  ChangeQuery query{.filter = {.reads_entries = reads_entries}};
  ChangeQueryExtension extension{query};
  const Status status =
      absl::Base64Unescape(arguments.at("query").get<std::string>(), &bytes) &&
              absl::Base64Unescape(arguments.value("extension", ""), &extension_bytes) &&
              decode_fields(bytes, query) && decode_fields(extension_bytes, extension)
          ? node.get_worker().get_history_reader().add_query(
                std::move(query),
                [responder](std::string_view page) { responder.send_bytes(page); })
          : Status{ErrorCode::InvalidArgument, "query is not an encoded ChangeQuery"};
  if (!status.is_ok()) {
    responder.send_error(status);
  }
}

void set_role(Node& node, const Json& arguments, const AdminResponder& responder) {
  const ShardId shard = arguments.at("shard");
  RoleChange change;
  const bool has_change = arguments.contains("payload");
  // One cell can exceed any request (X4). The limit stays below that of links, which have priority.
  if (arguments.value("is_large_change_next", false)) {
    node.get_transport().set_frame_limit(responder.get_connection(), max_node_frame_bytes - 1);
  }
  if (has_change && !decode_fields(arguments["payload"].get_ref<const std::string&>(), change)) {
    responder.send_error({ErrorCode::InvalidArgument, "payload is not an encoded RoleChange"});
  } else if (!node.get_shard_table().has_data_shard(shard)) {
    responder.send_error(make_error(ErrorCode::Unavailable, "knows no data shard {}", shard));
  } else if (find_leader(node, arguments, responder) != nullptr) {
    if (has_change && change.detail.role != change.expected_state.detail.role) {
      spdlog::info("operator command \"set_role\" by {}: shard={} role={}",
                   node.get_transport().describe_remote(responder.get_connection()), shard,
                   get_role_name(change.detail.role));
    }
    node.find_replica(shard)->get_leader()->get_role_changes().change_role(
        has_change ? &change : nullptr, [responder](const Result<RoleState>& state) {
          if (state.is_ok()) {
            responder.send_bytes(encode_to_string(*state));
          } else {
            responder.send_error(state.get_status());
          }
        });
  }
}

bool needs_cluster(std::string_view command) {
  return command != "get_identity" && command != "create_cluster" && command != "process";
}

}  // namespace

AdminService::AdminService(Node& node)
    : node_(node), map_controller_(node), snapshot_service_(node, handlers_) {
  node.get_connections().set_admin_handlers(
      std::bind_front(&AdminService::handle_request, this),
      std::bind_front(&SnapshotService::handle_close, &snapshot_service_));
  add_purge_commands(node, handlers_);
  add_command("read_changes", std::bind_front(read_history, std::ref(node), false));
  add_command("read_log", std::bind_front(read_history, std::ref(node), true));
  add_command("read_time", [&node](const Json& /*arguments*/, const AdminResponder& responder) {
    if (const TimeBounds time = node.get_cluster_clock().get_bounds(); time.is_precise) {
      responder.send_json({{"time_ms", time.latest_ms}});
    } else {
      responder.send_error({ErrorCode::Unavailable, node.get_cluster_clock().describe_problem()});
    }
  });
  add_command("set_role", std::bind_front(set_role, std::ref(node)));
  add_command("create_cluster", std::bind_front(create_cluster, std::ref(node)));
  add_command("get_identity", [&node](const Json& arguments, const AdminResponder& responder) {
    Json reply = node.get_identity().make_report();
    if (arguments.contains("lists_founder_hosts")) {
      reply["founder_hosts"] = list_founder_hosts(node.get_config());
    }
    responder.send_json(reply);
  });
  const auto throttle_counts = std::make_shared<ThrottleCounts>();
  add_command("get_throttle_fence",
              std::bind_front(get_throttle_fence, std::ref(node), throttle_counts));
  add_command("throttle", std::bind_front(throttle_replication, std::ref(node), throttle_counts));
  add_command("transfer_leadership", std::bind_front(transfer_leadership, std::ref(node)));
  add_command("vouch", std::bind_front(vouch_for_disk, std::ref(node)));
  add_command("rebuild", std::bind_front(rebuild_replica, std::ref(node)));
  add_command("status", [this](const Json& arguments, const AdminResponder& responder) {
    NodeReport report = build_node_report(node_, arguments.value("summary", false));
    report.split_problem = map_controller_.get_split_controller().get_problem();
    if (complete_report) {
      complete_report(report);
    }
    responder.send_json(report);
  });
  add_command("get_map", [&node](const Json&, const AdminResponder& responder) {
    responder.send_json(node.get_cluster_map());
  });
  add_command("poll_map", [this](const Json&, const AdminResponder& responder) {
    get_map_store().refresh_map(Consistency::Causal,
                                [responder](const Status&) { responder.send_json(); });
  });
  add_command("sample_hashes", [&node](const Json& arguments, const AdminResponder& responder) {
    responder.send_json(
        {{"hashes", list_sampled_hashes(node, arguments.at("shard"),
                                        Duration(arguments.at("age_us").get<Duration::rep>()))}});
  });
  add_command("get_command_count", [this](const Json&, const AdminResponder& responder) {
    get_map_store().read_command_count([responder](const Result<std::int64_t>& count) {
      if (count.is_ok()) {
        responder.send_json({{"command_count", *count}});
      } else {
        responder.send_error(count.get_status());
      }
    });
  });
  add_command("change_map", [this](const Json& arguments, const AdminResponder& responder) {
    const auto send_reply = [this, responder](const Status& status) {
      if (status.is_ok()) {
        responder.send_json(node_.get_cluster_map());
      } else {
        responder.send_error(status);
      }
    };
    get_map_store().change_map(arguments.at("changes").get<std::vector<MapChange>>(),
                               max_change_attempt_count, send_reply,
                               arguments.at("command_count").get<std::int64_t>());
  });
  // The node has queued the write of its present map, and batches become durable in order.
  add_command("sync_map", [&node](const Json&, const AdminResponder& responder) {
    node.get_store().write_batch({}, [responder] { responder.send_json(); });
  });
}

Instant AdminService::run_pending_work() {
  snapshot_service_.run_timers();
  return map_controller_.run_pending_work();
}

void AdminService::add_command(const std::string& name, AdminHandler handler) {
  handlers_[name] = std::move(handler);
}

bool AdminService::authorize_request(ConnectionId connection, const AdminRequest& request) {
  const Rights rights = node_.get_transport().get_rights(connection);
  if (rights.is_operator || (rights.is_reader && is_status_command(request.command))) {
    return true;
  }
  refusal_log_.write_line(node_.get_time(), [&] {
    return describe_request(node_.get_transport(), connection, request) + " result=unauthorized";
  });
  AdminResponder(node_.get_transport(), connection, request.tag)
      .send_error(make_error(ErrorCode::Unauthorized, "this command needs {}operator credentials",
                             is_status_command(request.command) ? "reader or " : ""));
  return false;
}

void AdminService::handle_request(ConnectionId connection, const AdminRequest& request) {
  if (!authorize_request(connection, request)) {
    return;
  }
  const AdminResponder responder(node_.get_transport(), connection, request.tag,
                                 is_logged_command(request.command)
                                     ? describe_request(node_.get_transport(), connection, request)
                                     : "");
  const auto handler = handlers_.find(request.command);
  if (handler == handlers_.end() || request.arguments.size() > max_argument_bytes) {
    responder.send_error(make_error(ErrorCode::InvalidArgument,
                                    "command {} is unknown, or its arguments exceed {} bytes",
                                    quote_bytes(request.command), max_argument_bytes));
    return;
  }
  if (!node_.has_cluster() && needs_cluster(request.command)) {
    responder.send_bytes(node_.get_identity_poll().describe_empty_node(), ErrorCode::Unavailable);
    return;
  }
  try {
    Json arguments = Json::parse(request.arguments);
    if (!request.payload.empty()) {
      arguments["payload"] = request.payload;
    }
    handler->second(arguments, responder);
  } catch (const Json::exception& error) {
    responder.send_error(make_error(ErrorCode::InvalidArgument, "invalid arguments for {}: {}",
                                    request.command, error.what()));
  }
}

}  // namespace tandemkv

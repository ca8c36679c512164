#include "node/admin/purge_commands.h"

#include <functional>
#include <map>
#include <vector>

namespace tandemkv {
namespace {

// Requests checkpoints until the store has the entries up to `indexes`. A shard that the node leads
// is cleared once a later entry has removed what had expired at `time_ms`, and the results of those
// entries.
void prepare_purge(Node& node, const nlohmann::json& arguments, const AdminResponder& responder) {
  const auto indexes = arguments.at("indexes").get<std::vector<LogIndex>>();
  const auto bounds = node.get_cluster_clock().get_bounds();
  if (!arguments.contains("time_ms") && !bounds.is_precise) {
    responder.send_error({ErrorCode::Unavailable, "does not know the cluster time"});
    return;
  }
  const std::int64_t time_ms = arguments.value("time_ms", bounds.latest_ms);
  bool is_stored = true;
  std::map<ShardId, LogIndex> cleared_indexes;
  for (const Replica* replica : node.get_replicas()) {
    const RaftState& raft = replica->get_raft_state();
    if (to_integer(replica->get_shard()) >= indexes.size() || raft.is_inactive() ||
        replica->get_shard() == node.get_config().get_metadata_shard()) {
      continue;
    }
    const LogIndex index = indexes[to_integer(replica->get_shard())];
    const ShardState& state = replica->get_state();
    is_stored &= state.get_checkpoint_index() >= index;
    if (state.get_checkpoint_index() < index && raft.get_commit_index() >= index) {
      node.get_worker().request_checkpoint();
    }
    if (const ShardLeader* leader = replica->get_leader()) {
      const ExpiryScanner::Round& round = leader->get_expiry_scanner().get_finished_round();
      // A standby gets the removals from its primary (CB12).
      if ((leader->get_latest().get_role().role == ShardRole::Standby ||
           (round.stored_index >= index && round.start_time_ms >= time_ms &&
            round.last_index <= raft.get_commit_index())) &&
          !state.get_committed().has_values_through(index)) {
        cleared_indexes[replica->get_shard()] = raft.get_commit_index();
      }
    }
  }
  responder.send_json(
      {{"time_ms", time_ms},
       {"is_stored", is_stored},
       {"cleared_indexes", cleared_indexes},
       {"archiver_indexes", node.get_worker().get_history_reader().get_archiver_indexes()}});
}

void continue_purge(Node& node, const nlohmann::json& /*arguments*/,
                    const AdminResponder& responder) {
  const FilePurger::Phase phase = node.get_worker().get_file_purger().continue_purge();
  if (phase == FilePurger::Phase::NotStarted) {
    responder.send_error({ErrorCode::Conflict, "has restarted during the purge"});
  } else {
    responder.send_json({{"is_finished", phase == FilePurger::Phase::Finished}});
  }
}

}  // namespace

void add_purge_commands(Node& node, AdminHandlers& handlers) {
  handlers["prepare_purge"] = std::bind_front(prepare_purge, std::ref(node));
  handlers["start_purge"] = [&node](const nlohmann::json&, const AdminResponder& responder) {
    node.get_worker().get_file_purger().start_purge();
    responder.send_json();
  };
  handlers["continue_purge"] = std::bind_front(continue_purge, std::ref(node));
}

}  // namespace tandemkv

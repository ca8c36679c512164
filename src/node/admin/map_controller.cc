#include "node/admin/map_controller.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "common/cluster_id.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_check_interval = 100ms;
constexpr Duration idle_poll_interval = 1s;
// Limits the load on the metadata shard to 500 polls per second in a cluster of any size.
constexpr Duration poll_interval_per_node = 2ms;

}  // namespace

Instant MapController::run_pending_work() {
  const Instant now = node_.get_time();
  if (now < next_check_time_) {
    return next_check_time_;
  }
  next_check_time_ = now + node_.get_random().add_jitter(min_check_interval);
  std::vector<MapChange> reports = find_completed_moves();
  find_lost_nodes(reports);
  report_upgrade(reports);
  if (has_request_ || !node_.is_ready() || !node_.has_cluster() || node_.is_stopping()) {
    return next_check_time_;
  }
  if (!reports.empty()) {
    has_request_ = true;
    store_.change_map(std::move(reports), 1, [this](const Status&) { has_request_ = false; });
  } else if (now >= poll_time_ + get_poll_interval()) {
    has_request_ = true;
    poll_time_ = now;
    store_.refresh_map(Consistency::Causal, [this](const Status&) { has_request_ = false; });
  }
  return next_check_time_;
}

Duration MapController::get_poll_interval() const {
  const ClusterMap& map = node_.get_cluster_map();
  const auto is_outdated = [&](const Replica* replica) {
    return !replica->get_raft_state().is_inactive() &&
           !replica->get_raft_state().is_view_settled() &&
           map.find_move(replica->get_shard()) == nullptr;
  };
  // A replica with an old map would undo a move if it became the leader.
  if (absl::c_any_of(node_.get_replicas(), is_outdated)) {
    return min_check_interval;
  }
  return std::max<Duration>(map.moves.empty() ? idle_poll_interval : min_check_interval,
                            poll_interval_per_node * std::ssize(map.nodes));
}

std::vector<MapChange> MapController::find_completed_moves() const {
  std::vector<MapChange> reports;
  for (const ReplicaMove& move : node_.get_cluster_map().moves) {
    const Replica* replica = node_.find_replica(move.shard);
    if (replica != nullptr && replica->get_leader() != nullptr &&
        replica->get_raft_state().is_view_settled()) {
      reports.push_back({.kind = MapChangeKind::CompleteMove,
                         .shard = move.shard,
                         .members = replica->get_raft_state().get_placement()});
    }
  }
  return reports;
}

// N5. Every legacy node proposes an id, and the first to commit wins.
void MapController::report_upgrade(std::vector<MapChange>& reports) const {
  const ClusterMap& map = node_.get_cluster_map();
  if (map.cluster_id == ClusterId::Legacy) {
    reports.push_back({.kind = MapChangeKind::AssignId,
                       .cluster_id = make_cluster_id(node_.get_random().draw_bits()),
                       .assignments = list_stored_assignments(node_.get_config())});
  } else if (map.is_legacy_node(node_.get_id())) {
    reports.push_back({MapChangeKind::ReportUpgraded, node_.get_id()});
  }
}

// Only a leader reports a node, so the reporter is on the majority side of any partition.
void MapController::find_lost_nodes(std::vector<MapChange>& reports) {
  const ClusterMap& map = node_.get_cluster_map();
  if (const Evacuation* evacuation = map.find_evacuation(node_.get_id());
      evacuation != nullptr && evacuation->reason == EvacuationReason::Lost) {
    reports.push_back({MapChangeKind::ReportReturned, node_.get_id()});
  }
  const Instant now = node_.get_time();
  std::map<NodeId, Instant> start_times;
  for (const Replica* replica : node_.get_replicas()) {
    if (const RaftLeader* leader = replica->get_raft_leader()) {
      for (const FollowerLink& link : leader->get_progress().get_links()) {
        if (link.node != node_.get_id() && !node_.get_peer(link.node).is_alive) {
          start_times.emplace(link.node,
                              silence_start_times_.emplace(link.node, now).first->second);
        }
      }
    }
  }
  std::erase_if(start_times, [&](const auto& item) { return !can_report_lost(map, item.first); });
  silence_start_times_ = std::move(start_times);
  const Duration delay = node_.get_config().settings.repair_delay;
  for (const auto& [node, start_time] : silence_start_times_) {
    if (delay > Duration::zero() && now - start_time >= delay) {
      reports.push_back({MapChangeKind::ReportLost, node});
    }
  }
}

}  // namespace tandemkv

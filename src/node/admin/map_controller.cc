#include "node/admin/map_controller.h"

#include <algorithm>
#include <utility>

#include "migration/legacy_cluster_id.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration min_check_interval = 100ms;
constexpr Duration idle_poll_interval = 1s;
// Limits the load on the metadata shard to 500 polls per second in a cluster of any size.
constexpr Duration poll_interval_per_node = 2ms;

}  // namespace

Instant MapController::run_pending_work() {
  const Instant split_time = splits_.run_pending_work();
  return std::min(split_time, check_map());
}

Instant MapController::check_map() {
  const Instant now = node_.get_time();
  // The shard's next move waits for the report, so that follows the confirmations at once.
  if (now < next_check_time_ &&
      !(awaits_confirmations_ && find_completed_moves().size() == confirmations_.size())) {
    return next_check_time_;
  }
  awaits_confirmations_ = false;
  next_check_time_ = now + node_.get_random().add_jitter(min_check_interval);
  std::vector<MapChange> reports = find_completed_moves();
  find_lost_nodes(reports);
  report_upgrade(reports);
  report_version(reports);
  report_space(reports);
  splits_.add_report(reports);
  if (!node_.is_ready() || !node_.has_cluster() || node_.is_stopping()) {
    return next_check_time_;
  }
  inbox_.collect_reports();
  if (has_request_) {
    return next_check_time_;
  }
  if (std::map<ShardId, Term> terms = find_unconfirmed_leaders(); !terms.empty()) {
    has_request_ = true;
    store_.refresh_map(Consistency::Strong, [this, terms = std::move(terms)](const Status& status) {
      finish_request();
      for (const auto& [shard, term] : terms) {
        if (RaftLeader* leader = node_.find_replica(shard)->get_raft_leader();
            status.is_ok() && leader != nullptr && leader->get_term() == term) {
          leader->confirm_placement();
        }
      }
    });
  } else if (send_reports(reports)) {
    has_request_ = true;
  } else if (now >= poll_time_ + get_poll_interval(!reports.empty()) ||
             !find_settled_replicas().empty()) {
    has_request_ = true;
    poll_time_ = now;
    store_.refresh_map(Consistency::Causal, [this](const Status&) { finish_request(); });
  }
  return next_check_time_;
}

bool MapController::send_reports(const std::vector<MapChange>& reports) {
  // A report from an outdated map has no effect, so reports must not displace the polls.
  const Duration poll_interval = get_poll_interval(true);
  if (reports.empty() || node_.get_time() >= poll_time_ + poll_interval + idle_poll_interval) {
    return false;
  }
  const auto callback = [this](const Status&) { finish_request(); };
  // The leader of the metadata shard may have the previous release, which drops a version's report.
  if (node_.get_cluster_map().cluster_id == ClusterId::Legacy ||
      std::ranges::count(reports, MapChangeKind::ReportVersion, &MapChange::kind) > 0) {
    store_.change_map(reports, 1, callback);
    return true;
  }
  return inbox_.post_reports(reports, poll_interval + idle_poll_interval, callback);
}

Duration MapController::get_poll_interval(bool expects_change) const {
  const ClusterMap& map = node_.get_cluster_map();
  const bool is_idle =
      !expects_change && map.moves.empty() && map.unconverted_shards.empty() && !map.split.is_set();
  return std::max<Duration>(is_idle ? idle_poll_interval : min_check_interval,
                            poll_interval_per_node * std::ssize(map.nodes));
}

std::map<ShardId, Term> MapController::find_unconfirmed_leaders() const {
  std::map<ShardId, Term> terms;
  const SplitIntent& split = node_.get_cluster_map().split;
  for (const Replica* replica : node_.get_replicas()) {
    if (const RaftLeader* leader = replica->get_raft_leader();
        leader != nullptr && !leader->is_placement_current() &&
        !replica->get_raft_state().has_pending_view() &&
        (!replica->get_raft_state().is_view_settled() ||
         (split.is_set() && split.shard == replica->get_shard()))) {
      terms.emplace(replica->get_shard(), leader->get_term());
    }
  }
  return terms;
}

bool MapController::is_current(ShardId shard, const ViewConfirmation& confirmation) const {
  const RaftLeader* const leader = node_.find_replica(shard)->get_raft_leader();
  return confirmation.map_version >= node_.get_cluster_map().get_move_version(shard) &&
         leader != nullptr && leader->get_term() == confirmation.view.term;
}

std::vector<Replica*> MapController::find_settled_replicas() const {
  const ClusterMap& map = node_.get_cluster_map();
  std::vector<Replica*> replicas;
  for (const ReplicaMove& move : map.moves) {
    Replica* const replica = node_.find_replica(move.shard);
    const RaftLeader* const leader = replica != nullptr ? replica->get_raft_leader() : nullptr;
    const auto confirmation = confirmations_.find(move.shard);
    if (leader != nullptr && leader->is_serving() && !leader->is_paused() &&
        replica->get_raft_state().is_view_settled() && &move == map.find_move(move.shard) &&
        (confirmation == confirmations_.end() || !is_current(move.shard, confirmation->second))) {
      replicas.push_back(replica);
    }
  }
  return replicas;
}

// The view of a deposed leader can look settled, although its successor has changed the voters.
void MapController::finish_request() {
  has_request_ = false;
  std::erase_if(confirmations_,
                [&](const auto& item) { return !is_current(item.first, item.second); });
  for (const Replica* replica : find_settled_replicas()) {
    replica->get_raft_leader()->repeat_view();
    confirmations_[replica->get_shard()] = {node_.get_cluster_map().version,
                                            replica->get_raft_state().get_last_view().position};
    awaits_confirmations_ = true;
  }
}

std::vector<MapChange> MapController::find_completed_moves() const {
  std::vector<MapChange> reports;
  for (const auto& [shard, confirmation] : confirmations_) {
    const RaftState& state = node_.find_replica(shard)->get_raft_state();
    if (is_current(shard, confirmation) && state.get_commit_index() >= confirmation.view.index) {
      reports.push_back({.kind = MapChangeKind::CompleteMove,
                         .shard = shard,
                         .members = state.get_placement(),
                         .map_version = confirmation.map_version});
    }
  }
  return reports;
}

// W4: a leader cancels a move that does not fit, and its target reports when it has more space.
void MapController::report_space(std::vector<MapChange>& reports) const {
  const ClusterMap& map = node_.get_cluster_map();
  for (const ReplicaMove& move : map.moves) {
    if (const Replica* replica = node_.find_replica(move.shard);
        replica != nullptr && replica->get_leader() != nullptr &&
        !replica->get_raft_state().get_last_view().has_voter(move.target) &&
        replica->get_leader()->get_snapshot_transfers().lacks_space(move.target)) {
      reports.push_back({MapChangeKind::ReportFull, move.target, move.shard});
    }
  }
  if (std::ranges::count(map.full_nodes, node_.get_id()) > 0 &&
      node_.get_worker().get_admission_control().has_space_for_move()) {
    reports.push_back({MapChangeKind::ReportSpace, node_.get_id()});
  }
}

// J1. After the last removal, any node's report raises the version.
void MapController::report_version(std::vector<MapChange>& reports) const {
  const ClusterMap& map = node_.get_cluster_map();
  if (map.cluster_version >= current_cluster_version) {
    return;
  }
  if (const std::vector<NodeId> nodes = map.list_outdated_nodes();
      nodes.empty() || std::ranges::count(nodes, node_.get_id()) > 0) {
    reports.push_back({MapChangeKind::ReportVersion, node_.get_id()});
  }
}

void MapController::report_upgrade(std::vector<MapChange>& reports) const {
  const ClusterMap& map = node_.get_cluster_map();
  if (std::optional<MapChange> change =
          plan_id_change(node_.get_config(), map, node_.get_id(), node_.get_random())) {
    reports.push_back(std::move(*change));
  }
  for (const ShardId shard : map.unconverted_shards) {
    if (is_shard_converted(shard)) {
      reports.push_back({.kind = MapChangeKind::ReportConverted, .shard = shard});
    }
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

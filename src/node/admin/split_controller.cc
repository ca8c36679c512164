#include "node/admin/split_controller.h"

#include <spdlog/spdlog.h>

#include <chrono>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// A node that lacks the intent postpones the transactions that name the child.
constexpr Duration intent_spreading_delay = std::chrono::milliseconds(100);

}  // namespace

Replica* SplitController::find_parent() const {
  const SplitIntent& intent = node_.get_cluster_map().split;
  Replica* const replica = intent.is_set() ? node_.find_replica(intent.shard) : nullptr;
  return replica != nullptr && replica->get_leader() != nullptr &&
                 replica->get_raft_leader()->is_serving()
             ? replica
             : nullptr;
}

bool SplitController::has_split_entry(const Replica& parent) const {
  return parent.get_leader()->get_latest().get_split().split_hashes.size() >
         node_.get_cluster_map().split_hashes.size();
}

Instant SplitController::run_pending_work() {
  Replica* const parent = find_parent();
  if (parent == nullptr || has_split_entry(*parent)) [[likely]] {
    if (attempt_.intent_version != 0) {
      attempt_ = {};
    }
    return Instant::max();
  }
  const SplitIntent& intent = node_.get_cluster_map().split;
  if (attempt_.intent_version != intent.version || attempt_.term != parent->get_term()) {
    attempt_ = {intent.version, parent->get_term(), node_.get_time() + intent_spreading_delay};
  }
  RaftLeader& leader = *parent->get_raft_leader();
  // A later leader may have split. An old map may have an intent whose cancellation is complete.
  if (intent.is_cancelled) {
    if (attempt_.view_index == 0 && !leader.is_paused() &&
        !parent->get_raft_state().has_pending_view()) {
      COVER_BRANCH("SP1_cancellation_started");
      leader.repeat_view();
      attempt_.view_index = parent->get_raft_state().get_last_view().position.index;
    }
  } else if (leader.is_placement_current() && node_.get_time() >= attempt_.start_time &&
             node_.get_shard_table().get_split_hashes() == node_.get_cluster_map().split_hashes) {
    try_split(*parent);
    return node_.get_time() + std::chrono::milliseconds(1);
  }
  return Instant::max();
}

void SplitController::try_split(Replica& parent) {
  Status status = node_.get_worker().get_splitter().prepare_split(parent);
  if (!status.is_ok()) {
    // An obstacle that append_split has named tells more than the rounds that follow it.
    if (!attempt_.has_shard_problem) {
      attempt_.problem = std::move(status.message);
    }
    return;
  }
  const KeyHash first_hash = node_.get_cluster_map().split.first_hash;
  status = parent.get_leader()->append_split(first_hash);
  attempt_.has_shard_problem = true;
  attempt_.problem = status.message;
  if (status.is_ok()) {
    COVER_BRANCH("SP1_split_appended");
    spdlog::info("node {} splits shard {} at hash {}", node_.get_id(), parent.get_shard(),
                 first_hash);
  }
}

void SplitController::add_report(std::vector<MapChange>& reports) const {
  const Replica* const parent = find_parent();
  if (parent == nullptr) {
    return;
  }
  const ClusterMap& map = node_.get_cluster_map();
  MapChange report{.shard = map.split.shard, .map_version = map.split.version};
  if (has_split_entry(*parent)) {
    // The report lets the parent move, so a majority must have the child by then.
    const Replica* const child = node_.find_replica(static_cast<ShardId>(map.placement.size()));
    if (child != nullptr && child->get_raft_state().get_committed_view().position.index >
                                parent->get_leader()->get_latest().get_split().index) {
      COVER_BRANCH("SP1_split_reported");
      report.kind = MapChangeKind::ReportSplit;
      reports.push_back(report);
    }
  } else if (attempt_.view_index != 0 &&
             parent->get_raft_state().get_commit_index() >= attempt_.view_index) {
    COVER_BRANCH("SP1_cancellation_reported");
    report.kind = MapChangeKind::ReportNoSplit;
    reports.push_back(report);
  }
}

}  // namespace tandemkv

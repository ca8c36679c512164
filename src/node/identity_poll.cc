#include "node/identity_poll.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/clock_peers.h"
#include "common/config_file.h"

namespace tandemkv {
namespace {

// A round asks this many nodes that have claimed a cluster, and this many others.
constexpr std::size_t sample_size = 8;

}  // namespace

IdentityPoll::IdentityPoll(const ClusterConfig& config, NodeId node_id, const Clock& clock,
                           Transport& transport, NodeIdentity& identity, ReplicaSet& replicas,
                           std::uint64_t random_seed, WalEndListener check_wal_end)
    : config_(config),
      node_id_(node_id),
      clock_(clock),
      transport_(transport),
      identity_(identity),
      replicas_(replicas),
      random_(random_seed),
      check_wal_end_(std::move(check_wal_end)),
      round_interval_(config.settings.tick_interval),
      announced_cluster_id_(identity.get_cluster_id()) {
  for (const NodeConfig& node : config.nodes) {
    if (node.id != node_id) {
      contacts_[node.id].address = node.address;
    }
  }
  has_foreign_disk_ =
      identity.get_cluster_id() > ClusterId::Legacy && is_unexpected(identity.get_cluster_id());
  if (has_foreign_disk_) {
    spdlog::error("node {}: {}", node_id, describe_problem());
  }
}

std::string IdentityPoll::describe_problem() const {
  return has_foreign_disk_ ? "it serves no client without a cluster_id, since " +
                                 describe_unexpected_cluster(identity_.get_cluster_id())
                           : "";
}

bool IdentityPoll::is_unexpected(ClusterId cluster_id) const {
  return !config_.cluster_id.empty() && cluster_id != get_configured_cluster_id(config_);
}

std::string IdentityPoll::describe_unexpected_cluster(ClusterId cluster_id) const {
  return fmt::format(
      "it belongs to {}, but node {} expects cluster {}; if the former is right, set cluster_id in "
      "the configuration of node {}, and restart it",
      describe_cluster(cluster_id), node_id_, config_.cluster_id, node_id_);
}

void IdentityPoll::record_claim(NodeId node, std::string_view address, ClusterId cluster_id) {
  Contact& contact = contacts_.try_emplace(node, Contact{std::string(address)}).first->second;
  if (std::exchange(contact.cluster_id, cluster_id) != cluster_id) {
    round_interval_ = config_.settings.tick_interval;
  }
}

bool IdentityPoll::is_in_minority() const {
  std::map<ClusterId, std::size_t> node_counts;
  const std::size_t& own_count = ++node_counts[identity_.get_cluster_id()];
  for (const auto& [node, contact] : contacts_) {
    node_counts[contact.cluster_id] += contact.cluster_id > ClusterId::Legacy ? 1 : 0;
  }
  return absl::c_any_of(node_counts, [&](const auto& item) { return item.second > own_count; });
}

// A client takes a leader as the proof that a cluster runs. A few foreign disks can be a quorum of
// one shard, and a sole replica elects itself before it has heard any other node.
bool IdentityPoll::may_serve_new_clients() const {
  return (config_.replica_count > 1 || has_finished_round_) && !is_in_minority() &&
         !has_foreign_disk_;
}

Instant IdentityPoll::run_pending_work() {
  const Instant now = clock_.get_time();
  const Duration round_timeout = 2 * config_.settings.failure_timeout;
  if (is_round_open_) {
    if (!unanswered_lookups_.empty() && now < start_time_ + round_timeout) {
      return start_time_ + round_timeout;
    }
    finish_round();
  }
  if (now < start_time_ + round_interval_ && announced_cluster_id_ == identity_.get_cluster_id()) {
    return start_time_ + round_interval_;
  }
  start_time_ = now;
  round_interval_ = std::min(2 * round_interval_, round_timeout);
  if (!identity_.has_chosen_cluster() || announced_cluster_id_ != identity_.get_cluster_id() ||
      !may_serve_new_clients() || replicas_.has_suspended_replica()) {
    start_round();
    return now;
  }
  return now + round_interval_;
}

std::vector<NodeId> IdentityPoll::draw_targets() {
  std::vector<NodeId> targets;
  for (const bool has_cluster : {true, false}) {
    std::vector<NodeId> nodes;
    for (const auto& [node, contact] : contacts_) {
      if ((contact.cluster_id != ClusterId::None) == has_cluster) {
        nodes.push_back(node);
      }
    }
    std::sample(nodes.begin(), nodes.end(), std::back_inserter(targets), sample_size, random_);
  }
  // V4. These have had this node's heartbeats.
  if (needs_wal_end()) {
    for (const NodeId node : choose_clock_peers(replicas_.get_map(), node_id_).linked_nodes) {
      if (contacts_.contains(node) && !absl::c_linear_search(targets, node)) {
        targets.push_back(node);
      }
    }
  }
  return targets;
}

void IdentityPoll::start_round() {
  is_round_open_ = true;
  announced_cluster_id_ = identity_.get_cluster_id();
  Hello hello{.cluster_name = config_.name,
              .shard_count = config_.shard_count,
              .placement_hash = identity_.make_report().placement_hash};
  for (const NodeId node : draw_targets()) {
    const ConnectionId connection = transport_.open_connection(contacts_[node].address, *this);
    unanswered_lookups_[connection] = hello.target = node;
    transport_.send_message(connection, hello);
    transport_.send_message(connection,
                            IdentityLookup{node_id_, config_.find_node(node_id_)->address,
                                           announced_cluster_id_, needs_wal_end()});
  }
}

void IdentityPoll::finish_round() {
  for (const auto& [connection, node] : std::exchange(unanswered_lookups_, {})) {
    transport_.close_connection(connection);
  }
  if (const ClusterMap* map = choose_cluster()) {
    identity_.join_cluster(*map);
  }
  maps_.clear();
  is_round_open_ = false;
  has_finished_round_ = true;
  // N5. These disks may be copies from before the upgrade, which would assign a second id.
  const auto upgraded_contact = absl::c_find_if(
      contacts_, [](const auto& item) { return item.second.cluster_id > ClusterId::Legacy; });
  if (identity_.get_cluster_id() != ClusterId::Legacy || upgraded_contact == contacts_.end()) {
    replicas_.confirm_map();
  }
}

// Returns the latest map of the cluster to join, or null if there is none or the unanswered lookups
// could change the choice.
const ClusterMap* IdentityPoll::choose_cluster() const {
  const ClusterMap* best_map = nullptr;
  std::tuple<bool, std::size_t, std::uint64_t> best_rank;
  for (const auto& item : maps_) {
    const ClusterMap& map = item.second;
    const std::size_t node_count = absl::c_count_if(maps_, [&](const auto& other) {
      return map.accepts_node(other.first, other.second.cluster_id);
    });
    // The upgrade gives the id only to the nodes of the map, so the others wait for it.
    const bool is_joinable =
        map.cluster_id != ClusterId::Legacy || map.find_node(node_id_) != nullptr;
    if (const std::tuple rank(identity_.is_founder_of(map), node_count, map.version);
        is_joinable && rank > best_rank) {
      best_map = &map;
      best_rank = rank;
    }
  }
  const auto [is_founder, node_count, version] = best_rank;
  // Fewer nodes cannot serve any shard, so they may be what is left of a deleted cluster.
  const bool is_running = node_count > config_.replica_count / 2 &&
                          2 * node_count > maps_.size() + unanswered_lookups_.size();
  return is_founder || is_running ? best_map : nullptr;
}

void IdentityPoll::handle_frame(ConnectionId connection, std::string_view payload) {
  const auto type = get_frame_type<MessageType>(payload);
  if (WalEndNotice notice; type == WalEndNotice::type && decode_frame(payload, notice)) {
    check_wal_end_(unanswered_lookups_.at(connection), notice.wal_end);
    return;
  }
  const NodeId node = unanswered_lookups_.extract(connection).mapped();
  if (Refusal refusal; type == Refusal::type && decode_frame(payload, refusal)) {
    report_error(node, refusal.message);
  } else if (IdentityReply reply; type == IdentityReply::type && decode_frame(payload, reply)) {
    contacts_[node].cluster_id = reply.map.cluster_id;
    if (!identity_.has_chosen_cluster() && reply.map.cluster_id != ClusterId::None &&
        reply.map.placement.size() == config_.shard_count + 1) {
      if (is_unexpected(reply.map.cluster_id) && !identity_.is_founder_of(reply.map)) {
        report_error(node, describe_unexpected_cluster(reply.map.cluster_id));
      } else {
        maps_[node] = std::move(reply.map);
      }
    } else if (reply.map.accepts_node(node_id_, identity_.get_cluster_id())) {
      identity_.update_map(std::move(reply.map));
    } else if (identity_.get_cluster_id() == ClusterId::Legacy &&
               reply.map.cluster_id > ClusterId::Legacy) {
      report_error(node,
                   "its cluster has an id, and expects no data of version 0.1.0 on this node, "
                   "whose data directory may be a copy from before the upgrade");
    }
  }
  transport_.close_connection(connection);
  if (const ClusterMap* map = choose_cluster()) {
    identity_.join_cluster(*map);
  }
}

void IdentityPoll::handle_close(ConnectionId connection, const Status& reason) {
  const NodeId node = unanswered_lookups_.extract(connection).mapped();
  if (reason.code == ErrorCode::Unauthorized) {
    report_error(node, reason.message);
  }
}

void IdentityPoll::report_error(NodeId node, std::string_view message) {
  if (std::exchange(contacts_[node].last_error, message) != message) {
    spdlog::error("node {} refuses the lookup of node {}: {}", node, node_id_,
                  absl::CHexEscape(std::string(message)));
  }
}

}  // namespace tandemkv

#include "node/identity_poll.h"

#include <absl/algorithm/container.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/clock_peers.h"
#include "common/config_file.h"
#include "migration/legacy_cluster_id.h"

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
      configured_id_(get_configured_cluster_id(config)),
      announced_cluster_id_(identity.get_cluster_id()) {
  for (const NodeConfig& node : config.nodes) {
    if (node.id != node_id) {
      contacts_[node.id].address = node.address;
    }
  }
  has_foreign_disk_ = identity.get_cluster_id() > ClusterId::Legacy &&
                      configured_id_ != ClusterId::None &&
                      identity.get_cluster_id() != configured_id_;
  if (has_foreign_disk_) {
    spdlog::error("node {}: {}", node_id, describe_problem());
  }
}

std::string IdentityPoll::describe_problem() const {
  return has_foreign_disk_ ? "it serves no client without a cluster_id, since " +
                                 describe_unexpected_cluster(identity_.get_cluster_id())
                           : "";
}

std::string IdentityPoll::describe_empty_node() const {
  const auto other = absl::c_find_if(contacts_, [&](const auto& item) {
    return item.second.cluster_id != ClusterId::None && item.second.cluster_id != configured_id_;
  });
  if (other == contacts_.end() || identity_.has_chosen_cluster()) {
    return fmt::format(
        "{}; it joins the one that cluster_id names in its configuration, or `tandemkv cluster "
        "create` creates one",
        empty_node_message);
  }
  return fmt::format("{}, and does not join that of node {}: {}", empty_node_message, other->first,
                     describe_unexpected_cluster(other->second.cluster_id));
}

std::string IdentityPoll::describe_unexpected_cluster(ClusterId cluster_id) const {
  return fmt::format(
      "it belongs to {}, but node {} {}; if the former is right, set cluster_id in the "
      "configuration of node {} to the id that `tandemkv status` prints, and restart it",
      describe_cluster(cluster_id), node_id_,
      configured_id_ == ClusterId::None ? "has no cluster_id"
                                        : "expects " + describe_cluster(configured_id_),
      node_id_);
}

void IdentityPoll::record_claim(NodeId node, std::string_view address, ClusterId cluster_id) {
  Contact& contact = contacts_.try_emplace(node, Contact{std::string(address)}).first->second;
  if (std::exchange(contact.cluster_id, cluster_id) != cluster_id) {
    round_interval_ = config_.settings.tick_interval;
  }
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
      replicas_.has_suspended_replica()) {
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
  if (std::optional<ClusterMap> map = std::exchange(latest_map_, std::nullopt)) {
    identity_.join_cluster(std::move(*map));
  }
  is_round_open_ = false;
  has_finished_round_ = true;
  if (absl::c_none_of(contacts_, [&](const auto& item) {
        return may_precede_upgrade(identity_.get_cluster_id(), item.second.cluster_id);
      })) {
    replicas_.confirm_map();
  }
}

// N2. No number of reports shows that a cluster is the right one, since that may be down.
void IdentityPoll::consider_cluster(NodeId node, ClusterMap map) {
  if (identity_.is_founder_of(map)) {
    identity_.join_cluster(std::move(map));
  } else if (map.cluster_id != configured_id_) {
    report_error(node, describe_unexpected_cluster(map.cluster_id));
  } else if (!latest_map_ || map.version > latest_map_->version) {
    latest_map_ = std::move(map);
  }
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
        reply.map.has_shards_of(ShardTable(config_.shard_count))) {
      consider_cluster(node, std::move(reply.map));
    } else if (reply.map.accepts_node(node_id_, identity_.get_cluster_id())) {
      identity_.update_map(std::move(reply.map));
    } else if (may_precede_upgrade(identity_.get_cluster_id(), reply.map.cluster_id)) {
      report_error(node,
                   "its cluster has an id, and expects no data of version 0.1.0 on this node, "
                   "whose data directory may be a copy from before the upgrade");
    }
  }
  transport_.close_connection(connection);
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

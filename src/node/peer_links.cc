#include "node/peer_links.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/cluster_creation.h"
#include "node/node_identity.h"

namespace tandemkv {
namespace {

// A delay that lasts this long although requests are refused is the latency of a new route.
constexpr Duration max_congestion_duration = std::chrono::seconds(30);

}  // namespace

PeerLinks::PeerLinks(NodeId node_id, const ClusterConfig& config, const ClusterMap& map,
                     const Clock& clock, Transport& transport, GroupCommit& group_commit,
                     AddressBook& addresses, ClusterClock& cluster_clock,
                     std::function<void(NodeId)> handle_change)
    : PeerChannel(transport, group_commit),
      node_id_(node_id),
      config_(config),
      settings_(config.settings),
      clock_(clock),
      addresses_(addresses),
      cluster_clock_(cluster_clock),
      map_(map),
      placement_hash_(hash_placement(map.placement)),
      handle_change_(std::move(handle_change)) {}

PeerLinks::Link& PeerLinks::get_link(NodeId node) {
  const auto [item, is_new] = links_.try_emplace(node);
  if (is_new) {
    item->second.state.change_time = clock_.get_time();
    item->second.needed_time = clock_.get_time();
    connect_link(node, item->second);
  }
  return item->second;
}

const PeerState& PeerLinks::get_peer(NodeId node) {
  if (node == node_id_) {
    return own_state_;
  }
  Link& link = get_link(node);
  link.needed_time = clock_.get_time();
  return link.state;
}

bool PeerLinks::is_link_congested(const Link& link) const {
  return link.queueing_delay > settings_.failure_timeout / 3;
}

bool PeerLinks::has_recent_heartbeat(const Link& link) const {
  return link.inbound != ConnectionId::None &&
         clock_.get_time() - link.contact_time <
             settings_.failure_timeout + link.state.timeout_extension;
}

bool PeerLinks::is_recent(Instant time) const {
  return clock_.get_time() - time < 2 * settings_.get_shard_timeout();
}

void PeerLinks::connect_link(NodeId node, Link& link) {
  const std::string address = addresses_.get_address(node);
  if (address.empty()) {
    return;
  }
  link.connect_time = clock_.get_time();
  link.state.connection = transport_.open_connection(address, *this);
  transport_.send_message(
      link.state.connection,
      Hello{wire_version, config_.name, config_.shard_count, node, map_.cluster_id,
            map_.is_legacy_node(node), node_id_, own_state_.boot_id, placement_hash_,
            addresses_.get_address(node_id_)});
  if (!IS_MUTATED("link_omits_settings")) {
    transport_.send_message(link.state.connection, SettingsNotice{map_.settings});
  }
  send_heartbeat(link);
}

void PeerLinks::close_outbound(Link& link) {
  if (link.state.connection != ConnectionId::None) {
    transport_.close_connection(std::exchange(link.state.connection, ConnectionId::None));
  }
  link.is_heard_by_peer = false;
}

void PeerLinks::send_heartbeat(Link& link, bool requests_reply) {
  link.has_confirmed_hearing = has_recent_heartbeat(link);
  const Duration now = clock_.get_time().time_since_epoch();
  transport_.send_message(
      link.state.connection,
      Heartbeat{link.has_confirmed_hearing, is_recent(link.needed_time), own_state_.is_stopping,
                requests_reply, highest_epoch_, now.count(),
                link.has_confirmed_hearing ? (now + link.clock_offset).count() : 0,
                clock_.get_wall_time().count(), cluster_clock_.get_steady_time().count()});
}

void PeerLinks::send_heartbeats() {
  for (auto& [node, link] : links_) {
    send_heartbeat(link);
  }
}

Instant PeerLinks::request_heartbeats() {
  if (clock_.get_time() >= next_request_time_) {
    next_request_time_ = clock_.get_time() + settings_.tick_interval / 8;
    for (auto& [node, link] : links_) {
      if (link.state.is_alive && !is_link_congested(link)) {
        send_heartbeat(link, true);
      }
    }
  }
  return next_request_time_;
}

void PeerLinks::update_liveness(NodeId node, Link& link) {
  const bool is_alive = link.state.connection != ConnectionId::None && link.is_heard_by_peer &&
                        has_recent_heartbeat(link);
  if (!is_alive) {
    cluster_clock_.erase_sample(node);
  }
  if (std::exchange(link.state.is_alive, is_alive) != is_alive) {
    spdlog::info("node {}: the link to node {} is {}", node_id_, node, is_alive ? "up" : "down");
    link.state.change_time = clock_.get_time();
    ++change_count_;
    handle_change_(node);
  }
}

ConnectionId PeerLinks::accept_connection(ConnectionId connection, const Hello& hello) {
  addresses_.add_address(hello.sender, hello.sender_address);
  Link& link = get_link(hello.sender);
  const ConnectionId previous = link.inbound;
  handle_inbound_close(hello.sender);
  link.inbound = connection;
  link.min_round_trip = Duration::max();
  link.state.boot_id = hello.boot_id;
  link.requested_time = clock_.get_time();
  if (link.state.connection == ConnectionId::None) {
    connect_link(hello.sender, link);
  }
  return previous;
}

void PeerLinks::handle_inbound_close(NodeId node) {
  Link& link = get_link(node);
  link.inbound = ConnectionId::None;
  link.is_heard_by_peer = false;
  link.has_confirmed_hearing = false;
  update_liveness(node, link);
}

void PeerLinks::note_contact(NodeId node) { get_link(node).contact_time = clock_.get_time(); }

// A full queue drops packets, and TCP takes several round trips through it to recover
// (journal/overload.md). Only the last round trip counts, so a pause leaves no extension behind.
void PeerLinks::measure_round_trip(Link& link, const Heartbeat& heartbeat) {
  const Duration now = clock_.get_time().time_since_epoch();
  link.clock_offset = Duration(heartbeat.send_time_us) - now;
  link.queueing_delay = {};
  if (heartbeat.hears_receiver && !IS_MUTATED("link_ignore_round_trip")) {
    const Duration round_trip = std::max(now - Duration(heartbeat.echo_time_us), Duration(0));
    link.min_round_trip = std::min(link.min_round_trip, round_trip);
    link.queueing_delay = round_trip - link.min_round_trip;
    if (!is_link_congested(link)) {
      link.uncongested_time = clock_.get_time();
    } else if (clock_.get_time() - link.uncongested_time > max_congestion_duration) {
      link.min_round_trip = round_trip;
    }
  }
  link.state.timeout_extension = std::clamp(12 * (link.queueing_delay - settings_.tick_interval),
                                            Duration(0), settings_.get_shard_timeout());
}

void PeerLinks::handle_heartbeat(NodeId node, const Heartbeat& heartbeat) {
  Link& link = get_link(node);
  measure_round_trip(link, heartbeat);
  link.is_heard_by_peer = heartbeat.hears_receiver;
  link.state.is_stopping = heartbeat.is_stopping;
  link.requested_time = heartbeat.needs_link ? clock_.get_time() : link.requested_time;
  announce_epoch(heartbeat.epoch);
  if (heartbeat.hears_receiver) {
    // The cached time precedes the echo if this node was paused within the iteration.
    const Instant echo_time{Duration(heartbeat.echo_time_us)};
    cluster_clock_.set_sample(
        node, {Duration(heartbeat.wall_time_us), Duration(heartbeat.steady_time_us), echo_time,
               std::max(echo_time, clock_.get_time())});
  }
  if (!link.has_confirmed_hearing || heartbeat.requests_reply) {
    send_heartbeat(link);
  }
  update_liveness(node, link);
}

void PeerLinks::spread_settings() {
  if (std::exchange(spread_settings_version_, map_.settings.version) == map_.settings.version) {
    return;
  }
  for (auto& [node, link] : links_) {
    transport_.send_message(link.state.connection, SettingsNotice{map_.settings});
    // Silence that the old timeouts allowed must not count against shorter ones.
    if (link.state.is_alive) {
      link.contact_time = link.needed_time = clock_.get_time();
      ++change_count_;
      handle_change_(node);
    }
  }
}

void PeerLinks::run_timers() {
  const Instant now = clock_.get_time();
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  if (is_heartbeat_due) {
    next_heartbeat_time_ = now + settings_.heartbeat_interval - settings_.tick_interval / 2;
  }
  std::size_t alive_count = 0;
  std::size_t congested_count = 0;
  for (auto& [node, link] : links_) {
    const bool is_needed = is_recent(link.needed_time) || is_recent(link.requested_time);
    // After a partition, a new connection recovers sooner than TCP's retransmission backoff.
    const bool is_stalled =
        !link.state.is_alive &&
        now - std::max(link.connect_time, link.state.change_time) > settings_.get_idle_interval();
    if (!is_needed || is_stalled) {
      close_outbound(link);
    }
    if (is_heartbeat_due && is_needed && link.state.connection == ConnectionId::None) {
      connect_link(node, link);
    } else if (is_heartbeat_due) {
      send_heartbeat(link);
    }
    update_liveness(node, link);
    if (link.state.is_alive) {
      ++alive_count;
      congested_count += is_link_congested(link) ? 1 : 0;
    }
  }
  is_congested_ = 2 * congested_count > alive_count;
}

void PeerLinks::report_error(ConnectionId connection, std::string_view message) {
  for (auto& [node, link] : links_) {
    if (link.state.connection == connection && link.last_error != message) {
      link.last_error = message;
      spdlog::error("node {} refuses the link from node {}: {}", node, node_id_,
                    absl::CHexEscape(std::string(message)));
    }
  }
}

void PeerLinks::handle_frame(ConnectionId connection, std::string_view payload) {
  Refusal refusal;
  // An empty node is about to join.
  if (get_frame_type<MessageType>(payload) == Refusal::type && decode_frame(payload, refusal) &&
      refusal.message != empty_node_message) {
    report_error(connection, refusal.message);
  }
}

void PeerLinks::handle_close(ConnectionId connection, const Status& reason) {
  if (reason.code == ErrorCode::Unauthorized) {
    report_error(connection, reason.message);
  }
  for (auto& [node, link] : links_) {
    if (link.state.connection == connection) {
      link.state.connection = ConnectionId::None;
      link.is_heard_by_peer = false;
      update_liveness(node, link);
    }
  }
}

}  // namespace tandemkv

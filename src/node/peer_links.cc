#include "node/peer_links.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tandemkv {
namespace {

// A delay that lasts this long although requests are refused is the latency of a new route.
constexpr Duration max_congestion_duration = std::chrono::seconds(30);

}  // namespace

PeerLinks::PeerLinks(ReplicaHost& host, const ClusterMap& map, std::uint64_t placement_hash,
                     std::function<void(NodeId)> handle_change)
    : host_(host),
      map_(map),
      placement_hash_(placement_hash),
      handle_change_(std::move(handle_change)),
      own_state_{.connection = GroupCommit::own_connection, .is_alive = true} {}

std::string PeerLinks::get_address(NodeId node) const {
  const auto address = addresses_.find(node);
  return address == addresses_.end() ? std::string() : address->second;
}

PeerLinks::Link& PeerLinks::get_link(NodeId node) {
  const auto [item, is_new] = links_.try_emplace(node);
  if (is_new) {
    item->second.state.change_time = host_.get_time();
    item->second.needed_time = host_.get_time();
    connect_link(node, item->second);
  }
  return item->second;
}

const PeerState& PeerLinks::get_peer(NodeId node) {
  if (node == host_.node_id) {
    own_state_.boot_id = host_.boot_id;
    return own_state_;
  }
  Link& link = get_link(node);
  link.needed_time = host_.get_time();
  return link.state;
}

bool PeerLinks::is_link_congested(const Link& link) const {
  return link.queueing_delay > host_.settings.failure_timeout / 3;
}

bool PeerLinks::is_heard(const Link& link) const {
  return link.inbound != ConnectionId::None &&
         host_.get_time() - link.contact_time <
             host_.settings.failure_timeout + link.state.timeout_extension;
}

bool PeerLinks::is_recent(Instant time) const {
  return host_.get_time() - time < 2 * host_.get_shard_timeout();
}

void PeerLinks::connect_link(NodeId node, Link& link) {
  const std::string address = get_address(node);
  if (address.empty()) {
    return;
  }
  link.connect_time = host_.get_time();
  link.state.connection = host_.transport.open_connection(address, *this);
  host_.transport.send_message(
      link.state.connection, Hello{wire_version, host_.config.name, host_.config.shard_count, node,
                                   map_.cluster_id, map_.is_legacy_node(node), host_.node_id,
                                   host_.boot_id, placement_hash_, get_address(host_.node_id)});
  send_heartbeat(link);
}

void PeerLinks::close_outbound(Link& link) {
  if (link.state.connection != ConnectionId::None) {
    host_.transport.close_connection(std::exchange(link.state.connection, ConnectionId::None));
  }
  link.is_heard_by_peer = false;
}

void PeerLinks::send_heartbeat(Link& link, bool requests_reply) {
  link.has_confirmed_hearing = is_heard(link);
  const Duration now = host_.get_time().time_since_epoch();
  host_.transport.send_message(
      link.state.connection,
      Heartbeat{link.has_confirmed_hearing, is_recent(link.needed_time), host_.is_stopping,
                requests_reply, host_.highest_epoch, now.count(),
                link.has_confirmed_hearing ? (now + link.clock_offset).count() : 0,
                host_.clock.get_wall_time().count(),
                host_.cluster_clock.get_steady_time().count()});
}

void PeerLinks::send_heartbeats() {
  for (auto& [node, link] : links_) {
    send_heartbeat(link);
  }
}

Instant PeerLinks::request_heartbeats() {
  if (host_.get_time() >= next_request_time_) {
    next_request_time_ = host_.get_time() + host_.settings.tick_interval / 8;
    for (auto& [node, link] : links_) {
      if (link.state.is_alive && !is_link_congested(link)) {
        send_heartbeat(link, true);
      }
    }
  }
  return next_request_time_;
}

void PeerLinks::update_liveness(NodeId node, Link& link) {
  const bool is_alive =
      link.state.connection != ConnectionId::None && link.is_heard_by_peer && is_heard(link);
  if (!is_alive) {
    host_.cluster_clock.erase_sample(node);
  }
  if (std::exchange(link.state.is_alive, is_alive) != is_alive) {
    spdlog::info("node {}: the link to node {} is {}", host_.node_id, node,
                 is_alive ? "up" : "down");
    link.state.change_time = host_.get_time();
    handle_change_(node);
  }
}

ConnectionId PeerLinks::accept_connection(ConnectionId connection, const Hello& hello) {
  addresses_.try_emplace(hello.sender, hello.sender_address);
  Link& link = get_link(hello.sender);
  const ConnectionId previous = link.inbound;
  handle_inbound_close(hello.sender);
  link.inbound = connection;
  link.min_round_trip = Duration::max();
  link.state.boot_id = hello.boot_id;
  link.requested_time = host_.get_time();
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

void PeerLinks::note_contact(NodeId node) { get_link(node).contact_time = host_.get_time(); }

// A full queue drops packets, and TCP takes several round trips through it to recover
// (journal/overload.md). Only the last round trip counts, so a pause leaves no extension behind.
void PeerLinks::measure_round_trip(Link& link, const Heartbeat& heartbeat) {
  const Duration now = host_.get_time().time_since_epoch();
  link.clock_offset = Duration(heartbeat.send_time_us) - now;
  link.queueing_delay = {};
  if (heartbeat.hears_receiver && !IS_MUTATED("link_ignore_round_trip")) {
    const Duration round_trip = std::max(now - Duration(heartbeat.echo_time_us), Duration(0));
    link.min_round_trip = std::min(link.min_round_trip, round_trip);
    link.queueing_delay = round_trip - link.min_round_trip;
    if (!is_link_congested(link)) {
      link.uncongested_time = host_.get_time();
    } else if (host_.get_time() - link.uncongested_time > max_congestion_duration) {
      link.min_round_trip = round_trip;
    }
  }
  link.state.timeout_extension =
      std::clamp(12 * (link.queueing_delay - host_.settings.tick_interval), Duration(0),
                 host_.get_shard_timeout());
}

void PeerLinks::handle_heartbeat(NodeId node, const Heartbeat& heartbeat) {
  Link& link = get_link(node);
  measure_round_trip(link, heartbeat);
  link.is_heard_by_peer = heartbeat.hears_receiver;
  link.state.is_stopping = heartbeat.is_stopping;
  link.requested_time = heartbeat.needs_link ? host_.get_time() : link.requested_time;
  host_.highest_epoch = std::max(host_.highest_epoch, heartbeat.epoch);
  if (heartbeat.hears_receiver) {
    // The cached time precedes the echo if this node was paused within the iteration.
    const Instant echo_time{Duration(heartbeat.echo_time_us)};
    host_.cluster_clock.set_sample(
        node, {Duration(heartbeat.wall_time_us), Duration(heartbeat.steady_time_us), echo_time,
               std::max(echo_time, host_.get_time())});
  }
  if (!link.has_confirmed_hearing || heartbeat.requests_reply) {
    send_heartbeat(link);
  }
  update_liveness(node, link);
}

void PeerLinks::run_timers() {
  const Instant now = host_.get_time();
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  if (is_heartbeat_due) {
    next_heartbeat_time_ =
        now + host_.settings.heartbeat_interval - host_.settings.tick_interval / 2;
  }
  std::size_t alive_count = 0;
  std::size_t congested_count = 0;
  for (auto& [node, link] : links_) {
    const bool is_needed = is_recent(link.needed_time) || is_recent(link.requested_time);
    // After a partition, a new connection recovers sooner than TCP's retransmission backoff.
    const bool is_stalled =
        !link.state.is_alive &&
        now - std::max(link.connect_time, link.state.change_time) > host_.get_idle_interval();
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
      spdlog::error("node {} refuses the link from node {}: {}", node, host_.node_id,
                    absl::CHexEscape(std::string(message)));
    }
  }
}

void PeerLinks::handle_frame(ConnectionId connection, std::string_view payload) {
  Refusal refusal;
  // Unavailable comes from an empty node, which is about to join.
  if (get_frame_type<MessageType>(payload) == Refusal::type && decode_frame(payload, refusal) &&
      refusal.code != ErrorCode::Unavailable) {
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

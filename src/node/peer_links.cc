#include "node/peer_links.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/cluster_creation.h"
#include "common/instrumentation.h"
#include "common/keys.h"
#include "node/node_identity.h"

namespace tandemkv {
namespace {

// A delay that lasts this long although the windows limit the links is the latency of a new route.
constexpr Duration max_congestion_duration = std::chrono::seconds(30);

using std::chrono::milliseconds;

std::uint32_t to_saturated_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::min<Duration::rep>(duration.count() / 1000, UINT32_MAX));
}

}  // namespace

PeerLinks::PeerLinks(NodeId node_id, const ClusterConfig& config, const ClusterMap& map,
                     const Clock& clock, Transport& transport, GroupCommit& group_commit,
                     AddressBook& addresses, ClusterClock& cluster_clock, std::uint64_t random_seed,
                     std::function<void(NodeId)> handle_change,
                     std::function<void(NodeId, ShardId)> resume_link)
    : PeerChannel(transport, group_commit),
      node_id_(node_id),
      config_(config),
      settings_(config.settings),
      clock_(clock),
      addresses_(addresses),
      cluster_clock_(cluster_clock),
      map_(map),
      placement_hash_(hash_placement(map.placement)),
      stream_bits_(hash_bytes(encode_to_string(random_seed))),
      handle_change_(std::move(handle_change)),
      resume_link_(std::move(resume_link)) {}

PeerLinks::Link& PeerLinks::get_link(NodeId node) {
  const auto [item, is_new] = links_.try_emplace(node, settings_, clock_, transport_, stream_bits_);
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
  return link.clock_offset && clock_.get_time() - link.contact_time <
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
  transport_.send_message(link.state.connection, SettingsNotice{map_.settings});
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
  const HealthReport health{
      own_state_.fitness, to_saturated_milliseconds(disk_delay_),
      to_saturated_milliseconds(loop_delay_),
      to_saturated_milliseconds(link.probation.get_remaining_time(clock_.get_time())),
      to_saturated_milliseconds(link.client_report_time
                                    ? clock_.get_time() - *link.client_report_time
                                    : Duration::max())};
  transport_.send_message(
      link.state.connection,
      Heartbeat{link.has_confirmed_hearing, is_recent(link.needed_time), own_state_.is_stopping,
                requests_reply, highest_epoch_, now.count(),
                link.has_confirmed_hearing ? (now + link.clock_offset.value()).count() : 0,
                clock_.get_wall_time().count(), cluster_clock_.get_steady_time().count(), health,
                own_state_.disk});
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
    // A link may fail once more while it comes up, since both sides replace their connections.
    const bool was_established =
        clock_.get_time() - std::exchange(link.state.change_time, clock_.get_time()) >=
            settings_.failure_timeout ||
        link.probation.get_remaining_time(clock_.get_time()) > Duration(0);
    if (is_alive && link.is_peer_at_fault) {
      COVER_BRANCH("H3_outage_recorded");
      link.probation.record_fault(clock_.get_time());
    }
    link.is_peer_at_fault =
        !is_alive && was_established && !link.state.is_stopping && is_recent(link.needed_time);
    link.stream.discard_replies();
    link.window.reset_connection(link.state.connection,
                                 std::min(link.min_round_trip, settings_.failure_timeout));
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
  link.state.feature_level = hello.feature_level;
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
  link.clock_offset.reset();  // The peer's next boot has another monotonic clock.
  link.assembler = {};
  update_liveness(node, link);
}

void PeerLinks::note_contact(NodeId node) { get_link(node).contact_time = clock_.get_time(); }

// A full queue drops packets, and TCP takes several round trips through it to recover
// (journal/overload.md). Only the last round trip counts, so a pause leaves no extension behind.
void PeerLinks::measure_round_trip(Link& link, const Heartbeat& heartbeat) {
  const Duration now = clock_.get_time().time_since_epoch();
  link.clock_offset = Duration(heartbeat.send_time_us) - now;
  link.queueing_delay = {};
  if (heartbeat.hears_receiver) {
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
  link.state.fitness = heartbeat.health.fitness;
  link.health = heartbeat.health;
  if (link.health.client_report_age_ms != UINT32_MAX) {
    client_report_time_ = std::max<std::optional<Instant>>(
        client_report_time_, clock_.get_time() - milliseconds(link.health.client_report_age_ms));
  }
  link.state.disk = heartbeat.disk;
  link.requested_time = heartbeat.needs_link ? clock_.get_time() : link.requested_time;
  announce_epoch(heartbeat.epoch);
  // The cached time precedes the echo if this node was paused within the iteration. An echo that is
  // far ahead is of this node's previous boot, whose connection the peer still has.
  if (const Instant echo_time{Duration(heartbeat.echo_time_us)};
      heartbeat.hears_receiver && echo_time <= clock_.get_time() + settings_.failure_timeout) {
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

void PeerLinks::announce_fitness(Fitness fitness, Duration disk_delay) {
  disk_delay_ = disk_delay;
  if (std::exchange(own_state_.fitness, fitness) != fitness) {
    send_heartbeats();
  }
}

PeerSummary PeerLinks::summarize_peers() const {
  absl::InlinedVector<Duration, 16> disk_delays;
  absl::InlinedVector<Duration, 16> probation_times;
  absl::InlinedVector<Duration, 16> extensions;
  for (const auto& [node, link] : links_) {
    if (link.state.is_alive) {
      disk_delays.push_back(milliseconds(link.health.disk_delay_ms));
      probation_times.push_back(milliseconds(link.health.probation_ms));
      extensions.push_back(link.state.timeout_extension);
    }
  }
  const std::size_t count = disk_delays.size();
  if (count == 0) {
    return {};
  }
  for (auto* values : {&disk_delays, &probation_times, &extensions}) {
    std::ranges::sort(*values);
  }
  const std::size_t median_index = (count - 1) / 2;
  return {disk_delays[median_index], disk_delays.back(), probation_times[median_index],
          extensions[median_index], client_report_time_};
}

void PeerLinks::handle_client_report(NodeId node) {
  if (const auto item = links_.find(node); item != links_.end()) {
    item->second.client_report_time = clock_.get_time();
  }
}

std::vector<NodeId> PeerLinks::list_unreachable_peers() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (link.state.is_alive && link.state.fitness == Fitness::Unreachable) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::size_t PeerLinks::count_limited_links() const {
  return std::ranges::count_if(links_, [](const auto& item) {
    return item.second.state.is_alive && item.second.window.is_limited();
  });
}

void PeerLinks::handle_window_probe(NodeId node, const WindowProbe& probe) {
  send_message(get_link(node).state, WindowReply{probe.position, probe.send_time_us});
}

void PeerLinks::handle_window_reply(NodeId node, const WindowReply& reply) {
  Link& link = get_link(node);
  link.window.handle_reply(reply);
  run_turns(node, link);
}

void PeerLinks::run_turns(NodeId node, Link& link) {
  link.window.run_turns([&](ShardId shard) { resume_link_(node, shard); });
}

void PeerLinks::run_window_timers() {
  const bool is_drain_due =
      clock_.get_time() >= next_drain_time_ && std::ranges::any_of(links_, [](const auto& item) {
        return item.second.window.has_lasting_delay();
      });
  if (is_drain_due) {
    next_drain_time_ = clock_.get_time() + settings_.get_idle_interval();
  }
  bool is_any_draining = false;
  for (auto& [node, link] : links_) {
    if (link.state.is_alive) {
      link.window.run_timers(
          loop_delay_ +
          std::min<Duration>(milliseconds(link.health.loop_delay_ms), settings_.failure_timeout));
      if (is_drain_due) {
        link.window.drain_if_queueing();
      }
      is_any_draining |= link.window.is_draining();
      run_turns(node, link);
    }
  }
  if (!is_any_draining) {
    for (auto& [node, link] : links_) {
      link.window.measure_latency();
    }
  }
}

void PeerLinks::run_timers(Duration lateness) {
  const Instant now = clock_.get_time();
  loop_delay_ = std::max(std::min(lateness, settings_.failure_timeout / 8), loop_delay_ * 15 / 16);
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  if (is_heartbeat_due) {
    next_heartbeat_time_ = now + settings_.heartbeat_interval - settings_.tick_interval / 2;
  }
  std::size_t alive_count = 0;
  std::size_t needed_count = 0;
  for (auto& [node, link] : links_) {
    // A large frame can take longer than failure_timeout if the link has just become slow.
    if (const std::size_t byte_count = transport_.get_partial_frame_bytes(link.inbound);
        std::exchange(link.partial_frame_bytes, byte_count) < byte_count) {
      link.contact_time = now;
    }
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
    alive_count += link.state.is_alive ? 1 : 0;
    needed_count += is_needed ? 1 : 0;
  }
  // H3: a node that has lost most of its links may be the one at fault.
  if (2 * alive_count < needed_count) {
    for (auto& [node, link] : links_) {
      link.is_peer_at_fault = false;
    }
  }
  run_window_timers();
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

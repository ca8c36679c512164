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

// A delay that is constant for this long is the latency of a new route. No congestion explains a
// longer silence.
constexpr Duration max_congestion_duration = std::chrono::seconds(30);
// Limits the share of the event loop that requested heartbeats take.
constexpr Duration request_interval_per_link = std::chrono::microseconds(50);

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
  link.shard_use_time = link.needed_time = clock_.get_time();
  return link.state;
}

bool PeerLinks::is_link_congested(const Link& link) const {
  return link.queueing_delay > settings_.failure_timeout / 3;
}

bool PeerLinks::has_recent_heartbeat(const Link& link) const {
  return link.clock_offset && clock_.get_time() - link.contact_time <
                                  settings_.failure_timeout + link.state.timeout_extension;
}

// Every frame must be of the boot that the link names. The outbound connection may lead to an
// earlier process, or to another machine with the same node id.
bool PeerLinks::is_outbound_input_current(const Link& link) {
  return link.inbound != ConnectionId::None && link.outbound_boot_id != BootId::None &&
         link.outbound_boot_id == link.state.boot_id;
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
  link.state.connection = link.outbound = transport_.open_connection(address, *this);
  nodes_by_outbound_[link.outbound] = node;
  transport_.send_message(
      link.state.connection,
      Hello{wire_version, config_.name, config_.shard_count, node, map_.cluster_id,
            map_.is_legacy_node(node), node_id_, own_state_.boot_id, placement_hash_,
            addresses_.get_address(node_id_)});
  transport_.send_message(link.state.connection,
                          SettingsNotice{map_.settings, map_.cluster_version});
  send_heartbeat(node, link);
}

void PeerLinks::close_outbound(Link& link) {
  if (link.outbound != ConnectionId::None) {
    transport_.close_connection(link.outbound);
  }
  forget_outbound(link);
}

void PeerLinks::forget_outbound(Link& link) {
  nodes_by_outbound_.erase(link.outbound);
  link.state.connection = link.outbound = ConnectionId::None;
  link.outbound_boot_id = BootId::None;
  // The connection may have delivered a fragment of a crashed process after the Hello of the next,
  // which has the same boot id and lower frame ids. That one sends none before a new connection.
  link.assembler = {};
  link.is_heard_by_peer = false;
}

bool PeerLinks::sends_on_inbound(NodeId sender, NodeId receiver) { return sender > receiver; }

// Frames may overtake those on the other connection, which the protocol tolerates, except that a
// vote must follow its sender's settings.
void PeerLinks::choose_connection(NodeId node, Link& link) {
  const bool uses_inbound = link.state.is_alive && sends_on_inbound(node_id_, node);
  const ConnectionId connection = uses_inbound ? link.inbound : link.outbound;
  if (std::exchange(link.state.connection, connection) == connection) {
    return;
  }
  if (uses_inbound) {
    send_heartbeat(node, link);  // Its boot_id admits the later frames.
  }
  transport_.send_message(connection, SettingsNotice{map_.settings, map_.cluster_version});
}

void PeerLinks::send_heartbeat(NodeId node, Link& link, bool requests_reply) {
  link.has_confirmed_hearing = has_recent_heartbeat(link);
  const Duration now = clock_.get_time().time_since_epoch();
  const HealthReport health{
      own_state_.fitness, to_saturated_milliseconds(disk_delay_),
      to_saturated_milliseconds(loop_delay_),
      to_saturated_milliseconds(leader_backoff_.get_remaining_time(node, clock_.get_time())),
      to_saturated_milliseconds(link.client_report_time
                                    ? clock_.get_time() - *link.client_report_time
                                    : Duration::max())};
  // Its round trip sets the link's batching, and bounds the clocks, so it waits for no batch.
  transport_.send_within(
      link.state.connection, Duration::zero(),
      Heartbeat{link.has_confirmed_hearing, is_recent(link.needed_time), own_state_.is_stopping,
                requests_reply, highest_epoch_, now.count(),
                link.has_confirmed_hearing ? (now + link.clock_offset.value()).count() : 0,
                clock_.get_wall_time().count(), cluster_clock_.get_steady_time().count(), health,
                own_state_.disk, own_state_.write_rate + 1, cluster_clock_.allocate_sequence(),
                link.heard_sample_sequence, own_state_.load, cluster_clock_.has_quorum(), wal_end_,
                link.state.connection != link.outbound ? own_state_.boot_id : BootId::None});
}

void PeerLinks::send_heartbeats() {
  for (auto& [node, link] : links_) {
    send_heartbeat(node, link);
  }
}

// X7. Under load, one round is in flight at a time, and confirms all requests that preceded it.
Instant PeerLinks::request_heartbeats() {
  const Duration max_interval = settings_.tick_interval / 8;
  const Duration min_interval =
      std::min<Duration>(max_interval, request_interval_per_link * std::ssize(links_));
  const bool is_round_needed = cluster_clock_.needs_next_round();
  const Instant due_time = request_time_ + (is_round_needed ? min_interval : max_interval);
  if (clock_.get_time() < due_time && clock_.get_time() >= request_time_) {
    return due_time;
  }
  request_time_ = clock_.get_time();
  const std::vector<NodeId> peers = cluster_clock_.begin_round();
  for (auto& [node, link] : links_) {
    if (link.state.is_alive && !is_link_congested(link) &&
        (peers.empty() || std::ranges::count(peers, node) > 0)) {
      send_heartbeat(node, link, true);
    }
  }
  return request_time_ + max_interval;
}

void PeerLinks::update_liveness(NodeId node, Link& link) {
  const bool is_alive =
      link.outbound != ConnectionId::None && link.is_heard_by_peer && has_recent_heartbeat(link);
  if (!is_alive) {
    cluster_clock_.erase_sample(node);
  }
  if (std::exchange(link.state.is_alive, is_alive) != is_alive) {
    spdlog::info("node {}: the link to node {} is {}", node_id_, node, is_alive ? "up" : "down");
    // A link may fail once more while it comes up, since both sides replace their connections.
    const bool was_established =
        clock_.get_time() - std::exchange(link.state.change_time, clock_.get_time()) >=
            settings_.failure_timeout ||
        leader_backoff_.get_remaining_time(node, clock_.get_time()) > Duration(0);
    if (is_alive && link.is_peer_at_fault) {
      COVER_BRANCH("H3_outage_recorded");
      leader_backoff_.record_fault(node, clock_.get_time());
    }
    link.is_peer_at_fault =
        !is_alive && was_established && !link.state.is_stopping && is_recent(link.needed_time);
    // If only the peer's output on the shared connection has stalled, its heartbeats on the other
    // one bring the link up after each timeout, so run_timers would never replace the connection.
    const bool has_timed_out = !is_alive && link.is_heard_by_peer;
    if (has_timed_out && sends_on_inbound(node, node_id_) &&
        !std::exchange(link.has_outbound_input, false)) {
      close_outbound(link);
    }
    choose_connection(node, link);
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
  // Also if it stays idle: with that timeout, one lost keepalive probe closes it.
  transport_.disable_send_timeout(connection);
  // A connection that opens during congestion must not take that for the link's latency.
  if (std::exchange(link.state.boot_id, hello.boot_id) != hello.boot_id) {
    link.min_round_trip = Duration::max();
  }
  link.requested_time = clock_.get_time();
  if (link.outbound == ConnectionId::None) {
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
// (journal/network/overload.md). A pause leaves no extension behind.
void PeerLinks::measure_round_trip(Link& link, const Heartbeat& heartbeat) {
  const Duration now = clock_.get_time().time_since_epoch();
  link.clock_offset = Duration(heartbeat.send_time_us) - now;
  link.heard_sample_sequence = heartbeat.sample_sequence;
  if (!heartbeat.hears_receiver) {
    return;
  }
  const Duration round_trip = std::max(now - Duration(heartbeat.echo_time_us), Duration(0));
  if (abs(round_trip - link.steady_round_trip) > settings_.failure_timeout / 3) {
    link.steady_round_trip = round_trip;
    link.steady_time = clock_.get_time();
  } else if (clock_.get_time() - link.steady_time > max_congestion_duration &&
             is_link_congested(link)) {
    link.min_round_trip = round_trip;
    link.congestion_start_time = link.relapse_end_time = clock_.get_time();
  }
  link.min_round_trip = std::min(link.min_round_trip, round_trip);
  if (!is_link_congested(link)) {
    link.congestion_start_time = clock_.get_time();
  }
  // Heartbeats arrive throughout a congestion, but not during a pause.
  const Duration silence = clock_.get_time() - std::exchange(link.sample_time, clock_.get_time());
  if (link.queueing_delay <= settings_.failure_timeout || silence > settings_.failure_timeout) {
    link.severe_congestion_start_time = clock_.get_time();
  }
  link.congestion_duration =
      std::min(link.congestion_duration + std::min(silence, settings_.failure_timeout),
               clock_.get_time() - link.congestion_start_time);
  link.round_trip.add_sample(round_trip);
  link.queueing_delay = round_trip - link.min_round_trip;
  // Heartbeats that have waited for the end of a pause arrive together, and show no lasting delay.
  const Duration max_extension =
      std::min(settings_.get_shard_timeout() + 4 * (clock_.get_time() - link.congestion_start_time),
               max_congestion_duration);
  link.state.timeout_extension =
      std::clamp(12 * (link.queueing_delay - settings_.tick_interval), Duration(0), max_extension);
  // After a lull in an overload, the clients' backlog fills the queue before a heartbeat shows it.
  if (is_link_congested(link) &&
      (link.congestion_duration > settings_.get_shard_timeout() ||
       clock_.get_time() - link.severe_congestion_start_time > settings_.failure_timeout)) {
    link.relapse_end_time = clock_.get_time() + max_congestion_duration / 2;
  }
  if (clock_.get_time() < link.relapse_end_time) {
    link.state.timeout_extension =
        std::max(link.state.timeout_extension, 2 * settings_.get_shard_timeout());
  }
}

void PeerLinks::handle_heartbeat(NodeId node, const Heartbeat& heartbeat) {
  clock_.refresh_time();  // The sender has read its clocks before this time.
  Link& link = get_link(node);
  measure_round_trip(link, heartbeat);
  link.is_heard_by_peer = heartbeat.hears_receiver;
  link.state.is_stopping = heartbeat.is_stopping;
  set_fitness(node, link.state, heartbeat.health.fitness);
  link.health = heartbeat.health;
  if (link.health.client_report_age_ms != UINT32_MAX && heartbeat.hears_receiver) {
    // H4. The report has also aged while this heartbeat queued.
    const Duration report_age =
        milliseconds(link.health.client_report_age_ms) + link.queueing_delay;
    client_report_time_ =
        std::max<std::optional<Instant>>(client_report_time_, clock_.get_time() - report_age);
  }
  link.state.disk = heartbeat.disk;
  if (heartbeat.wal_end.log_id != 0) {
    link.wal_end = heartbeat.wal_end;
  }
  link.state.write_rate = heartbeat.write_rate_plus_one - 1;
  has_write_rate_notice_ |= link.state.write_rate != unlimited_write_rate;
  link.state.load = heartbeat.load;
  link.has_clock_quorum = heartbeat.has_clock_quorum;
  link.requested_time = heartbeat.needs_link ? clock_.get_time() : link.requested_time;
  announce_epoch(heartbeat.epoch);
  // The echo is ahead if this node's clock is slow. One that is far ahead may be of this node's
  // previous boot, whose connection the peer still has.
  if (const Instant now = clock_.get_time(), echo_time{Duration(heartbeat.echo_time_us)};
      heartbeat.hears_receiver && echo_time <= now + settings_.failure_timeout) {
    const Instant min_read_time = std::min(echo_time, now);
    cluster_clock_.set_sample(
        node, {Duration(heartbeat.wall_time_us), Duration(heartbeat.steady_time_us), min_read_time,
               now, heartbeat.heard_sample_sequence});
  }
  if (!link.has_confirmed_hearing || heartbeat.requests_reply) {
    send_heartbeat(node, link);
  }
  update_liveness(node, link);
}

void PeerLinks::send_settings_notices() {
  for (const auto& [node, link] : links_) {
    transport_.send_message(link.state.connection,
                            SettingsNotice{map_.settings, map_.cluster_version});
  }
}

void PeerLinks::spread_settings() {
  if (std::exchange(spread_settings_version_, map_.settings.version) == map_.settings.version) {
    return;
  }
  // The old intervals may exceed the new timeouts.
  const Instant now = clock_.get_time();
  next_heartbeat_time_ = std::min(next_heartbeat_time_, now + settings_.heartbeat_interval);
  next_clock_heartbeat_time_ = std::min(next_clock_heartbeat_time_, next_heartbeat_time_);
  next_drain_time_ = std::min(next_drain_time_, now + settings_.get_idle_interval());
  send_settings_notices();
  for (auto& [node, link] : links_) {
    // Silence that the old timeouts allowed must not count against shorter ones.
    if (link.state.is_alive) {
      link.contact_time = link.needed_time = now;
      ++change_count_;
      handle_change_(node);
    }
  }
}

void PeerLinks::set_fitness(NodeId node, PeerState& state, Fitness fitness) {
  // This node's own leader backoff must exist before its fault ends, or it would briefly seem fit.
  if (is_faulty(std::exchange(state.fitness, fitness)) &&
      (node == node_id_ || !is_faulty(fitness))) {
    state.change_time = clock_.get_time();
    leader_backoff_.record_fault(node, clock_.get_time());
  }
}

void PeerLinks::announce_fitness(Fitness fitness, Duration disk_delay) {
  disk_delay_ = disk_delay;
  const bool has_changed = fitness != own_state_.fitness;
  set_fitness(node_id_, own_state_, fitness);
  if (has_changed) {
    send_heartbeats();
  }
}

PeerSummary PeerLinks::summarize_peers() const {
  const auto list_sorted = [&](auto get_value) {
    absl::InlinedVector<decltype(get_value(links_.begin()->second)), 16> values;
    for (const auto& [node, link] : links_) {
      if (link.state.is_alive) {
        values.push_back(get_value(link));
      }
    }
    std::ranges::sort(values);
    return values;
  };
  const auto disk_delays =
      list_sorted([](const Link& link) { return milliseconds(link.health.disk_delay_ms); });
  if (disk_delays.empty()) {
    return {};
  }
  const auto leader_backoff_times =
      list_sorted([](const Link& link) { return milliseconds(link.health.leader_backoff_ms); });
  const std::size_t median_index = (disk_delays.size() - 1) / 2;
  const auto get_upper_median = [&](auto member) {
    const auto values =
        list_sorted([&](const Link& link) { return std::invoke(member, link.state.load); });
    return values[values.size() / 2];
  };
  return {disk_delays.size(),
          disk_delays[median_index],
          disk_delays.back(),
          std::max<Duration>(leader_backoff_times[median_index],
                             leader_backoff_.get_remaining_time(node_id_, clock_.get_time())),
          list_sorted([](const Link& link) { return link.state.timeout_extension; })[median_index],
          client_report_time_,
          get_upper_median(&NodeLoad::busy_percent),
          get_upper_median(&NodeLoad::peak_cpu_wait_percent),
          get_upper_median(&NodeLoad::stolen_percent),
          get_upper_median(&NodeLoad::get_cpu_percent),
          get_upper_median(&NodeLoad::request_rate),
          list_sorted([](const Link& link) { return link.has_clock_quorum; }).back()};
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

std::vector<NodeId> PeerLinks::list_live_peers() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (link.state.is_alive) {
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
  const bool is_full = own_state_.write_rate == 0 ||
                       group_commit_.get_open_bytes() > settings_.max_pending_bytes / 8;
  send_message(get_link(node).state, WindowReply{probe.position, probe.send_time_us, is_full});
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

BatchTiming PeerLinks::make_batch_timing(Duration round_trip) const {
  return {round_trip, std::min(round_trip / 2, settings_.pacing_interval)};
}

void PeerLinks::update_batch_timing() {
  absl::InlinedVector<Duration, 32> round_trips{Duration::zero()};  // That to this node itself.
  for (const auto& [node, link] : links_) {
    if (link.state.is_alive) {
      round_trips.push_back(link.round_trip.get_median());
      transport_.set_batch_timing(link.state.connection, make_batch_timing(round_trips.back()));
    }
  }
  // A reply that does not answer the current input follows a sync or a commit. Those take the wait
  // for a WAL write, that write, and a round trip.
  std::ranges::sort(round_trips);
  transport_.set_batch_timing(ConnectionId::None,
                              make_batch_timing(round_trips[round_trips.size() / 2] +
                                                2 * group_commit_.get_median_write_duration()));
}

void PeerLinks::run_timers(Duration lateness) {
  const Instant now = clock_.get_time();
  loop_delay_ = std::max(std::min(lateness, settings_.failure_timeout / 8), loop_delay_ * 15 / 16);
  const bool is_heartbeat_due = now >= next_heartbeat_time_;
  if (is_heartbeat_due) {
    next_heartbeat_time_ = now + settings_.heartbeat_interval - settings_.tick_interval / 2;
    update_batch_timing();
  }
  // In a large cluster most links only compare clocks, and their heartbeats would be most of a
  // lightly loaded node's packets (journal/network/request-path.md).
  const bool is_clock_heartbeat_due = now >= next_clock_heartbeat_time_;
  if (is_clock_heartbeat_due) {
    next_clock_heartbeat_time_ =
        now + std::max(settings_.heartbeat_interval, get_idle_heartbeat_interval()) -
        settings_.tick_interval / 2;
  }
  std::size_t alive_count = 0;
  std::size_t needed_count = 0;
  for (auto& [node, link] : links_) {
    // A large frame can take longer than failure_timeout if the link has just become slow.
    if (const std::size_t byte_count =
            transport_.get_partial_frame_bytes(link.inbound) +
            (is_outbound_input_current(link) ? transport_.get_partial_frame_bytes(link.outbound)
                                             : 0);
        std::exchange(link.partial_frame_bytes, byte_count) < byte_count) {
      link.contact_time = now;
    }
    const bool is_needed = is_recent(link.needed_time) || is_recent(link.requested_time);
    // After a partition, a new connection recovers sooner than TCP's retransmission backoff.
    const bool is_stalled =
        !link.state.is_alive &&
        now - std::max(link.connect_time, link.state.change_time + link.state.timeout_extension) >
            settings_.get_idle_interval();
    if (!is_needed || is_stalled) {
      close_outbound(link);
    }
    const bool is_clock_link =
        link.state.is_alive && !(link.shard_use_time && is_recent(*link.shard_use_time));
    if (is_heartbeat_due && is_needed && link.outbound == ConnectionId::None) {
      connect_link(node, link);
    } else if (is_clock_link ? is_clock_heartbeat_due : is_heartbeat_due) {
      send_heartbeat(node, link);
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

void PeerLinks::report_error(NodeId node, Link& link, std::string_view message) {
  if (link.last_error != message) {
    link.last_error = message;
    spdlog::error("node {} refuses the link from node {}: {}", node, node_id_,
                  absl::CHexEscape(std::string(message)));
  }
}

void PeerLinks::preview_frames(std::string_view frames) { frame_handler_->preview_frames(frames); }

void PeerLinks::handle_frame(ConnectionId connection, std::string_view payload) {
  const NodeId node = nodes_by_outbound_.at(connection);
  Link& link = get_link(node);
  const auto type = get_frame_type<MessageType>(payload);
  if (type == Refusal::type) [[unlikely]] {
    // An empty node is about to join.
    if (Refusal refusal;
        decode_frame(payload, refusal) && !refusal.message.starts_with(empty_node_message)) {
      report_error(node, link, refusal.message);
    }
    return;
  }
  if (type == Heartbeat::type && !is_outbound_input_current(link)) [[unlikely]] {
    if (Heartbeat heartbeat;
        decode_frame(payload, heartbeat) && heartbeat.boot_id != BootId::None &&
        std::exchange(link.outbound_boot_id, heartbeat.boot_id) == BootId::None) {
      transport_.set_frame_limit(connection, max_node_frame_bytes);  // It is then read as a link.
    }
  }
  if (!is_outbound_input_current(link)) [[unlikely]] {
    return;
  }
  link.contact_time = clock_.get_time();
  link.has_outbound_input = true;
  if (!frame_handler_->handle_peer_frame(node, payload)) {
    close_outbound(link);
    update_liveness(node, link);
  }
}

void PeerLinks::handle_close(ConnectionId connection, const Status& reason) {
  const NodeId node = nodes_by_outbound_.at(connection);
  Link& link = get_link(node);
  if (reason.code == ErrorCode::Unauthorized) {
    report_error(node, link, reason.message);
  }
  forget_outbound(link);
  update_liveness(node, link);
}

}  // namespace tandemkv

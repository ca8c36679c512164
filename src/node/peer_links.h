#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cluster/address_book.h"
#include "cluster/cluster_map.h"
#include "node/heartbeat.h"
#include "node/leader_backoff.h"
#include "raft/peer_channel.h"
#include "shard/time/cluster_clock.h"

namespace tandemkv {

// What the heartbeats of a node's live peers say.
struct PeerSummary {
  std::size_t live_peer_count = 0;
  Duration median_disk_delay{};  // At least half of the peers have at most this.
  Duration max_disk_delay{};
  Duration leader_backoff_time{};  // This node itself, or more than half of the peers, impose it.
  Duration timeout_extension{};    // More than half of the links have at least this.
  std::optional<Instant> client_report_time;
  // At least half of the peers have at least these.
  std::uint32_t busy_percent = 0;
  std::uint32_t peak_cpu_wait_percent = 0;
  std::uint32_t stolen_percent = 0;
  std::uint32_t cpu_percent = 0;
  std::uint64_t request_rate = 0;
  bool has_clock_quorum = false;  // Any of them.
};

class PeerFrameHandler {
 public:
  virtual ~PeerFrameHandler() = default;
  // As that of TransportHandler.
  virtual void preview_frames(std::string_view frames) = 0;
  // Returns false if the frame is malformed.
  virtual bool handle_peer_frame(NodeId sender, std::string_view payload) = 0;
};

// The links to other nodes, and failure detection per pair of nodes. Each node opens a connection,
// and sends on it until the link is up. Then both send on that of the lower id, so that their data
// carries TCP's acknowledgements (journal/network/request-path.md). It handles the outbound
// connections.
class PeerLinks final : public PeerChannel, public TransportHandler {
 public:
  // handle_change runs when a link comes up or goes down, never inside get_peer.
  // resume_link runs at a shard's turn in the window of a link (B5).
  // map refers to the node's current cluster map, which is still the initial one.
  PeerLinks(NodeId node_id, const ClusterConfig& config, const ClusterMap& map, const Clock& clock,
            Transport& transport, GroupCommit& group_commit, AddressBook& addresses,
            ClusterClock& cluster_clock, std::uint64_t random_seed,
            std::function<void(NodeId)> handle_change,
            std::function<void(NodeId, ShardId)> resume_link);

  // Gets the frames that peers send on the outbound connections.
  void set_frame_handler(PeerFrameHandler& handler) { frame_handler_ = &handler; }

  // Keeps the link to node open for a while.
  const PeerState& get_peer(NodeId node) override;
  // Likewise, for a node that may share no shard with this one (X2).
  void keep_clock_link(NodeId node) { get_link(node).needed_time = clock_.get_time(); }
  // Between the heartbeats of an idle node, and between those of a link that no shard uses.
  [[nodiscard]] Duration get_idle_heartbeat_interval() const {
    return (settings_.failure_timeout - settings_.heartbeat_interval) / 4;
  }
  void announce_epoch(Epoch epoch) override { highest_epoch_ = std::max(highest_epoch_, epoch); }
  [[nodiscard]] Epoch get_highest_epoch() const override { return highest_epoch_; }
  // Counts the times that a link came up or went down.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  void announce_shutdown() {
    own_state_.is_stopping = true;
    send_heartbeats();
  }

  // V4: each node remembers the last end that a peer has announced.
  void announce_wal_end(const WalBoundary& end) { wal_end_ = end; }
  [[nodiscard]] WalBoundary find_wal_end(NodeId node) const {
    const auto link = links_.find(node);
    return link != links_.end() ? link->second.wal_end : WalBoundary();
  }

  void announce_fitness(Fitness fitness, Duration disk_delay);
  [[nodiscard]] PeerSummary summarize_peers() const;
  // H4: a client cannot reach node.
  void handle_client_report(NodeId node);
  // H4: the live peers that no client reaches.
  [[nodiscard]] std::vector<NodeId> list_unreachable_peers() const;
  [[nodiscard]] std::vector<NodeId> list_live_peers() const;
  // The live links whose windows limit replication.
  [[nodiscard]] std::size_t count_limited_links() const;

  // Returns the peer's previous inbound connection, which the caller closes, or None.
  ConnectionId accept_connection(ConnectionId connection, const Hello& hello);
  void handle_inbound_close(NodeId node);
  // Call for every frame from node.
  void note_contact(NodeId node);
  void handle_heartbeat(NodeId node, const Heartbeat& heartbeat);
  // Call in each iteration. Passes a change of the stored settings to the peers.
  void spread_settings();
  void send_settings_notices();
  void handle_window_probe(NodeId node, const WindowProbe& probe);
  void handle_window_reply(NodeId node, const WindowReply& reply);
  // Returns the payload that fragment completes.
  std::optional<std::string> handle_fragment(NodeId node, const FrameFragment& fragment) {
    return get_link(node).assembler.add_fragment(fragment);
  }
  // Call once per tick. lateness is the time since the tick was due.
  void run_timers(Duration lateness);
  void send_heartbeats();
  // Asks the live peers for heartbeats, at a limited rate. Returns when it can do so again.
  Instant request_heartbeats();

  // TCP's timeout also closes a connection that makes progress behind a full interface queue.
  void handle_open(ConnectionId connection) override {
    transport_.disable_send_timeout(connection);
  }
  void preview_frames(std::string_view frames) override;
  void handle_frame(ConnectionId connection, std::string_view payload) override;
  void handle_close(ConnectionId connection, const Status& reason) override;

 private:
  struct Link {
    Link(const Settings& settings, const Clock& clock, Transport& transport,
         std::uint64_t random_bits)
        : window(settings, clock, transport), stream(random_bits) {}
    Link(const Link&) = delete;
    Link& operator=(const Link&) = delete;

    PeerState state{.window = &window, .stream = &stream};
    ConnectionId outbound = ConnectionId::None;
    ConnectionId inbound = ConnectionId::None;
    BootId outbound_boot_id = BootId::None;  // Of the process that sends on outbound, if one does.
    bool has_outbound_input = false;         // Since the link last timed out.
    bool is_heard_by_peer = false;
    bool has_clock_quorum = false;
    bool has_confirmed_hearing = false;  // The last heartbeat said that this node hears the peer.
    // The send time minus the arrival time of the inbound connection's last heartbeat.
    std::optional<Duration> clock_offset;
    std::int64_t heard_sample_sequence = 0;     // Of that heartbeat.
    Duration min_round_trip = Duration::max();  // Since the peer's boot.
    Duration queueing_delay{};                  // The last round trip minus that.
    Duration steady_round_trip{};  // All round trips since steady_time were close to it.
    Instant steady_time;
    Instant congestion_start_time;
    Duration congestion_duration{};        // Since then, with at most failure_timeout per sample.
    Instant severe_congestion_start_time;  // Of a queueing_delay above failure_timeout.
    Instant sample_time;                   // Of queueing_delay.
    Instant relapse_end_time;              // Until then, a congestion that has lasted may return.
    RoundTripMedian round_trip;
    Instant contact_time;
    Instant connect_time;
    Instant needed_time;                    // By this node.
    Instant requested_time;                 // By the peer.
    std::optional<Instant> shard_use_time;  // Of the last get_peer.
    SendWindow window;
    AppendStream stream;
    FrameAssembler assembler;
    std::size_t partial_frame_bytes = 0;        // At the last tick.
    HealthReport health;                        // Of the last heartbeat.
    bool is_peer_at_fault = false;              // H3: the link is down, and most others are not.
    std::optional<Instant> client_report_time;  // About the peer.
    std::string last_error;
    WalBoundary wal_end;  // Of any boot of the peer.
  };

  Link& get_link(NodeId node);
  void connect_link(NodeId node, Link& link);
  void close_outbound(Link& link);
  void forget_outbound(Link& link);
  void choose_connection(NodeId node, Link& link);
  void send_heartbeat(NodeId node, Link& link, bool requests_reply = false);
  void measure_round_trip(Link& link, const Heartbeat& heartbeat);
  void set_fitness(NodeId node, PeerState& state, Fitness fitness);
  [[nodiscard]] BatchTiming make_batch_timing(Duration round_trip) const;
  void update_batch_timing();
  void update_liveness(NodeId node, Link& link);
  void run_window_timers();
  void run_turns(NodeId node, Link& link);
  void report_error(NodeId node, Link& link, std::string_view message);
  [[nodiscard]] bool is_link_congested(const Link& link) const;
  [[nodiscard]] bool has_recent_heartbeat(const Link& link) const;
  [[nodiscard]] static bool is_outbound_input_current(const Link& link);
  // While their link is up.
  [[nodiscard]] static bool sends_on_inbound(NodeId sender, NodeId receiver);
  [[nodiscard]] bool is_recent(Instant time) const;

  const NodeId node_id_;
  const ClusterConfig& config_;
  const Settings& settings_;
  const Clock& clock_;
  AddressBook& addresses_;
  ClusterClock& cluster_clock_;
  const ClusterMap& map_;
  const std::uint64_t placement_hash_;
  const std::uint64_t stream_bits_;
  const std::function<void(NodeId)> handle_change_;
  const std::function<void(NodeId, ShardId)> resume_link_;
  PeerFrameHandler* frame_handler_ = nullptr;
  std::map<NodeId, Link> links_;
  absl::flat_hash_map<ConnectionId, NodeId> nodes_by_outbound_;
  LeaderBackoff leader_backoff_{settings_};
  Duration disk_delay_{};
  Duration loop_delay_{};
  std::optional<Instant> client_report_time_;  // About this node.
  WalBoundary wal_end_;
  Epoch highest_epoch_ = Epoch::None;
  std::uint64_t change_count_ = 0;
  std::uint64_t spread_settings_version_ = 0;
  Instant next_heartbeat_time_;
  Instant next_clock_heartbeat_time_;  // On the links that no shard uses.
  Instant request_time_;               // Of the last round of request_heartbeats.
  Instant next_drain_time_;
};

}  // namespace tandemkv

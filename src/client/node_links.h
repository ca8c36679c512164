#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "client/client_context.h"
#include "client/input_queue_gauge.h"
#include "client/lateness_detector.h"
#include "net/datagram/retry_budget.h"
#include "net/transport.h"
#include "wire/messages.h"

namespace tandemkv {

// The client's connection to one node, and the history of its failures.
struct NodeLink {
  NodeId node = NodeId::None;
  std::string address;
  // Differs from address, and replaces it after a failure. The node may have moved, or the address
  // that the cluster reports may be unreachable from this client.
  std::string alternate_address;
  ConnectionId connection = ConnectionId::None;
  // The node has answered on this connection, so it runs and has accepted the Hello.
  bool is_ready = false;
  // The node is late in acknowledging a packet, and has sent no frame since.
  bool is_stalled = false;
  bool is_refused = false;          // last_error is about credentials or the configuration.
  bool is_foreign = false;          // last_error says that the node belongs to another cluster.
  std::uint32_t failure_count = 0;  // Connections that ended since the node last answered.
  Status last_error;
  Instant reconnect_time;
  Instant frame_time;  // Of the last frame from the node.
  Instant ping_time;   // Of its last Ping.
  // When the first message after the node's last frame was sent, or Instant::max().
  Instant unanswered_time = Instant::max();
  Instant lookup_time = Instant::max();  // Like unanswered_time, but only for lookups.
  // Like unanswered_time, but it lasts over failed connections that follow each other.
  Instant silence_time = Instant::max();
  Instant handshake_time;  // When a long handshake was last seen to run. That is no silence.
  Duration silence_timeout{};
  QueuedTimer silence_timer;
  ByteBuffer deferred_frames;  // They accompany the next request, or leave at deferral_timer.
  QueuedTimer deferral_timer;
  InputQueueGauge input_queue;
  RoundTripMedian round_trip;  // Of causal requests, with their wait for a batch.
  Instant round_trip_time;     // Of its last sample.
  // R7: the last ClientReply::client_expiry_seconds that was not 0, and when it arrived.
  Duration client_expiry{};
  Instant client_expiry_time;

  // True if recent attempts to reach the node have had no answer for longer than a delay explains.
  [[nodiscard]] bool is_silent(Instant now) const;
};

class LinkListener {
 public:
  virtual ~LinkListener() = default;
  // Returns false if payload is malformed, which closes the connection.
  virtual bool handle_message(NodeLink& link, std::string_view payload) = 0;
  // Follows handle_message for the first frame of a connection.
  virtual void handle_link_ready(NodeLink& link) = 0;
  virtual void handle_link_stall(NodeLink& link) = 0;
  virtual void handle_link_failure(NodeLink& link) = 0;
};

// Opens connections on demand, with backoff, and closes those that stay silent.
class NodeLinks final : private TransportHandler {
 public:
  NodeLinks(ClientContext& context, Transport& transport, LinkListener& listener)
      : context_(context), transport_(&transport), listener_(listener) {}
  ~NodeLinks() override;

  // The reference stays valid. address may be empty, and becomes the alternate if one is known.
  NodeLink& add_node(NodeId node, const std::string& address);
  // Closes all connections, and opens later ones on transport.
  void replace_transport(Transport& transport);
  // Precondition: a node was added.
  NodeLink& pick_random_link();
  [[nodiscard]] const std::vector<std::unique_ptr<NodeLink>>& get_links() const { return links_; }
  // Closes the connection of link, which counts as no failure of its node.
  void close_idle_link(NodeLink& link);

  // Returns whether link has a connection, after opening one unless its backoff forbids that.
  // A new connection begins with a ShardLookup for shard, whose answer makes it ready.
  bool connect_link(NodeLink& link, ShardId shard);
  // Like connect_link, but false while the node is not known to keep up with its input.
  bool connect_responsive_link(NodeLink& link, ShardId shard);
  // Returns false if the link has no connection and may not open one yet, or if M10 forbids it.
  bool send_lookup(NodeLink& link, ShardId shard);
  // Precondition: link has a connection.
  void send_request(NodeLink& link, const ClientRequest& request);
  // B2: the node has read the request with stamp.
  void record_reply(NodeLink& link, InputQueueGauge::Stamp stamp) {
    const Instant now = context_.get_time();
    const bool is_late = !link.input_queue.is_short_delay(now - stamp.time);
    lateness_.record_reply(link.node, is_late);
    if (is_late) {
      record_late_node(link);
    } else {
      retry_budget_.record_prompt_reply();
    }
    link.input_queue.record_reply(stamp, now, lateness_.is_client_late());
  }
  // M10: the node's answer is overdue.
  void record_late_node(const NodeLink& link);
  // M10: returns whether a message that only a delay or a failure has caused may be sent.
  bool admit_retry() { return retry_budget_.admit_retry(context_.get_time()); }
  // M10: false if the client's own path may explain the silence of link.
  [[nodiscard]] bool is_silence_remote(const NodeLink& link) const {
    return (link.silence_time == Instant::max() || frame_time_ > link.silence_time) &&
           !retry_budget_.was_recently_congested(context_.get_time());
  }
  // The node has answered a request of send_time, which waited for no sync or commit.
  void record_round_trip(NodeLink& link, Instant send_time);
  // On a very fast network, a share of the round trip collects few requests. Batches then take a
  // fixed short time, while any of the last submissions has tolerated that.
  void record_submission(bool tolerates_short_wait) {
    short_wait_credit_ = tolerates_short_wait ? 8 : std::max(short_wait_credit_ - 1, 0);
  }
  // Without them, requests wait for no batch.
  void set_concurrent_requests(bool has_any) { has_concurrent_requests_ = has_any; }
  void send_unanswered_message(const NodeLink& link, const auto& message) {
    transport_->send_message(link.connection, message);
  }

  // Sets the context's replacement_error if the refusals since start_time show it.
  void detect_replacement(Instant start_time);

 private:
  void handle_open(ConnectionId connection) override;
  void handle_frame(ConnectionId connection, std::string_view payload) override;
  void handle_stall(ConnectionId connection) override;
  void handle_close(ConnectionId connection, const Status& reason) override;

  void disconnect_link(NodeLink& link);
  void send_deferred_frames(NodeLink& link);
  void expect_answer(NodeLink& link);
  void check_silence(NodeLink& link);
  void close_link(NodeLink& link, const Status& reason, bool is_refused);
  void record_failure(NodeLink& link, const Status& reason, bool is_refused);

  ClientContext& context_;
  Transport* transport_;
  LinkListener& listener_;
  LatenessDetector lateness_;
  RetryBudget retry_budget_;
  Instant frame_time_;  // Of the last frame from any node.
  int short_wait_credit_ = 0;
  bool has_concurrent_requests_ = false;
  std::vector<std::unique_ptr<NodeLink>> links_;
  absl::flat_hash_map<NodeId, NodeLink*> links_by_node_;
  absl::flat_hash_map<ConnectionId, NodeLink*> links_by_connection_;
};

}  // namespace tandemkv

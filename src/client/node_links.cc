#include "client/node_links.h"

#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

using std::chrono::milliseconds;

constexpr Duration initial_reconnect_delay = milliseconds(10);
constexpr Duration max_reconnect_delay = milliseconds(500);
constexpr Duration initial_silence_timeout = milliseconds(2000);
// The timeout doubles whenever it closes a ready connection, since on a slow network one large
// frame can be the cause. It returns to the initial value after this long without a failure.
constexpr Duration max_silence_timeout = milliseconds(64000);
constexpr std::size_t max_responsive_queued_bytes = std::size_t{4} << 20;
// An eighth of the latency that the causal path allows (journal/measurement/other-targets.md).
constexpr Duration short_wait{125};
// T4: a tenth of the default age at which a leader asks the participants itself.
constexpr Duration max_discard_delay = milliseconds(200);
constexpr Duration min_silence = milliseconds(250);
// A failed connection says nothing about the node for longer than this.
constexpr Duration max_failure_age = UnreachableNode::repeat_interval + max_reconnect_delay;

// J2. A node before release 0.4.0 names no cluster version.
bool is_outdated_shard_info(std::string_view payload) {
  ShardInfo info{.cluster_version = 0};
  return get_frame_type<MessageType>(payload) == ShardInfo::type && decode_frame(payload, info) &&
         info.cluster_version < min_cluster_version;
}

}  // namespace

bool NodeLink::is_silent(Instant now) const {
  return silence_time <= now - min_silence &&
         (connection != ConnectionId::None || now < reconnect_time + max_failure_age);
}

NodeLinks::~NodeLinks() {
  for (const auto& link : links_) {
    if (link->connection != ConnectionId::None) {
      transport_->close_connection(link->connection);
    }
  }
}

NodeLink& NodeLinks::add_node(NodeId node, const std::string& address) {
  NodeLink*& link = links_by_node_[node];
  if (link == nullptr) {
    link = links_.emplace_back(std::make_unique<NodeLink>()).get();
    link->node = node;
    link->silence_timeout = initial_silence_timeout;
    link->silence_timer.callback = [this, added_link = link] { check_silence(*added_link); };
    link->deferral_timer.callback = [this, added_link = link] {
      send_deferred_frames(*added_link);
    };
  }
  if (!address.empty() && address != link->address) {
    (link->address.empty() ? link->address : link->alternate_address) = address;
  }
  return *link;
}

void NodeLinks::replace_transport(Transport& transport) {
  std::vector<NodeLink*> connected_links;
  for (const auto& link : links_) {
    if (link->connection != ConnectionId::None) {
      disconnect_link(*link);
      connected_links.push_back(link.get());
    }
  }
  transport_ = &transport;
  for (NodeLink* const link : connected_links) {
    listener_.handle_link_failure(*link);
  }
}

void NodeLinks::close_idle_link(NodeLink& link) {
  disconnect_link(link);
  listener_.handle_link_failure(link);
}

void NodeLinks::disconnect_link(NodeLink& link) {
  links_by_connection_.erase(link.connection);
  transport_->close_connection(std::exchange(link.connection, ConnectionId::None));
  link.is_ready = link.is_stalled = false;
  link.unanswered_time = link.lookup_time = Instant::max();
}

NodeLink& NodeLinks::pick_random_link() { return *links_[context_.random() % links_.size()]; }

bool NodeLinks::connect_link(NodeLink& link, ShardId shard) {
  return link.connection != ConnectionId::None || send_lookup(link, shard);
}

bool NodeLinks::connect_responsive_link(NodeLink& link, ShardId shard) {
  return connect_link(link, shard) && link.failure_count == 0 &&
         transport_->get_queued_bytes(link.connection) < max_responsive_queued_bytes;
}

bool NodeLinks::send_lookup(NodeLink& link, ShardId shard) {
  const bool needs_connection = link.connection == ConnectionId::None;
  if (needs_connection && (link.address.empty() || context_.get_time() < link.reconnect_time)) {
    return false;
  }
  if ((!needs_connection || link.failure_count > 0) && !admit_retry()) {
    COVER_BRANCH("M10_lookup_deferred");
    return false;
  }
  if (needs_connection) {
    if (context_.get_time() >= link.reconnect_time + max_failure_age) {
      link.silence_time = Instant::max();
    }
    link.connection = context_.options.uses_reserved_connections
                          ? transport_->open_connection(link.address, *this)
                          : transport_->open_client_connection(link.address, link.node, *this);
    links_by_connection_[link.connection] = &link;
    transport_->send_message(link.connection,
                             Hello{.cluster_name = context_.cluster_name,
                                   .shard_count = to_integer(context_.shards.get_metadata_shard()),
                                   .target = link.node,
                                   .cluster_id = context_.cluster_id,
                                   .uses_reserve = context_.options.uses_reserved_connections});
  }
  transport_->send_message(
      link.connection, ShardLookup{shard, context_.is_in_node,
                                   static_cast<std::uint32_t>(context_.shards.get_split_count())});
  link.lookup_time = std::min(link.lookup_time, context_.get_time());
  expect_answer(link);
  return true;
}

void NodeLinks::send_request(NodeLink& link, const ClientRequest& request) {
  // Nobody waits for it, and by itself it would take a packet and an acknowledgement.
  if (request.kind == RequestKind::DiscardResults) {
    append_frame(link.deferred_frames, request);
    if (!link.deferral_timer.is_linked()) {
      context_.timers.schedule_at(link.deferral_timer, context_.get_time() + max_discard_delay);
    }
    return;
  }
  if (link.deferral_timer.is_linked()) {
    send_deferred_frames(link);
  }
  // BatchTimer would take a decision and the caller's next request for concurrent requests.
  if (has_concurrent_requests_ || short_wait_credit_ > 0) {
    transport_->send_message(link.connection, request);
  } else {
    transport_->send_within(link.connection, Duration::zero(), request);
  }
  if (has_reply(request.kind)) {
    retry_budget_.record_request();
    expect_answer(link);
  }
}

// They may belong to an earlier connection, which is harmless, since a discard is idempotent.
void NodeLinks::send_deferred_frames(NodeLink& link) {
  link.deferral_timer.unlink();
  const ByteBuffer frames = std::exchange(link.deferred_frames, {});
  if (link.connection == ConnectionId::None) {
    return;
  }
  if (ByteBuffer* const output = transport_->get_output(link.connection)) {
    output->append_bytes(frames.get_view());
  }
}

void NodeLinks::record_round_trip(NodeLink& link, Instant send_time) {
  const Instant now = context_.get_time();
  // One sample per batch of replies, since a stall delays many at once.
  if (std::exchange(link.round_trip_time, now) == now) {
    return;
  }
  link.round_trip.add_sample(now - send_time);
  // The first request of a batch has waited for most of the interval, so a third of its round trip
  // is about half of the rest.
  const Duration round_trip = link.round_trip.get_median();
  BatchTiming timing{round_trip, round_trip / 3};
  if (short_wait_credit_ > 0) {
    timing = {std::max(round_trip, short_wait * 4 / 3), std::max(timing.interval, short_wait),
              short_wait};
  }
  timing.interval = std::min(timing.interval, context_.options.batch_interval);
  transport_->set_batch_timing(link.connection, timing);
}

// A handshake is slow for other reasons. A node's requests resolve other clients' transactions.
void NodeLinks::record_late_node(const NodeLink& link) {
  if (link.is_ready && !context_.is_in_node) {
    retry_budget_.record_late_node(to_integer(link.node), context_.get_time());
  }
}

void NodeLinks::expect_answer(NodeLink& link) {
  if (link.unanswered_time == Instant::max()) {
    link.unanswered_time = context_.get_time();
    link.silence_time = std::min(link.silence_time, link.unanswered_time);
  }
  if (!link.silence_timer.is_linked()) {
    context_.timers.schedule_at(link.silence_timer, link.unanswered_time + initial_silence_timeout);
  }
}

void NodeLinks::check_silence(NodeLink& link) {
  if (link.unanswered_time == Instant::max()) {
    return;
  }
  const Instant now = context_.get_time();
  if (now > link.reconnect_time + 2 * max_silence_timeout) {
    link.silence_timeout = initial_silence_timeout;
  }
  const Duration timeout = link.is_ready ? link.silence_timeout : initial_silence_timeout;
  // A node that has just returned may have thousands of handshakes to run. Starting this one again
  // would only add to them.
  if (link.failure_count > 0 && transport_->is_handshaking(link.connection)) {
    link.handshake_time = now;
  }
  if (const Instant deadline = std::max(link.unanswered_time, link.handshake_time) + timeout;
      now < deadline) {
    context_.timers.schedule_at(link.silence_timer, deadline);
    return;
  }
  // M10: congestion explains the silence. A client without any input replaces connections within
  // the budget, since TCP's backoff would outlast the return of its network.
  if (link.is_ready && retry_budget_.was_recently_congested(now) &&
      (now < frame_time_ + 2 * initial_silence_timeout || !admit_retry())) {
    COVER_BRANCH("M10_silent_connection_kept");
    context_.timers.schedule_at(link.silence_timer, now + max_reconnect_delay);
    return;
  }
  COVER_BRANCH("client_closes_silent_connection");
  link.is_foreign = false;
  if (link.is_ready) {
    link.silence_timeout = std::min(2 * timeout, max_silence_timeout);
  }
  close_link(link,
             make_error(ErrorCode::Unavailable, "no answer for {} ms", timeout.count() / 1000),
             false);
}

void NodeLinks::handle_open(ConnectionId connection) {
  // The node's answer follows a handshake that check_silence has waited for.
  if (NodeLink& link = *links_by_connection_.at(connection);
      link.handshake_time > link.unanswered_time) {
    link.handshake_time = context_.get_time();
  }
}

void NodeLinks::handle_frame(ConnectionId connection, std::string_view payload) {
  NodeLink& link = *links_by_connection_.at(connection);
  link.frame_time = frame_time_ = context_.get_time();
  if (link.lookup_time != Instant::max() && link.lookup_time == link.unanswered_time &&
      link.input_queue.is_short_delay(link.frame_time - link.lookup_time) &&
      get_frame_type<MessageType>(payload) == ShardInfo::type) {
    retry_budget_.record_prompt_reply();
  }
  link.is_stalled = false;
  link.unanswered_time = link.lookup_time = Instant::max();
  const Instant silence_time = std::exchange(link.silence_time, Instant::max());
  if (Refusal refusal; get_frame_type<MessageType>(payload) == MessageType::Refusal &&
                       decode_frame(payload, refusal)) {
    link.silence_time = silence_time;
    link.is_foreign = refusal.is_other_cluster;
    const bool is_unauthorized = refusal.code == ErrorCode::Unauthorized;
    close_link(link,
               {is_unauthorized ? ErrorCode::Unauthorized : ErrorCode::InvalidArgument,
                std::string(refusal.message)},
               refusal.code != ErrorCode::Unavailable && !refusal.is_other_cluster);
  } else if (get_frame_type<MessageType>(payload) == Ping::type) {
    link.ping_time = context_.get_time();
    transport_->send_message(connection, PingReply{});
  } else if (!link.is_ready && is_outdated_shard_info(payload)) {
    close_link(link, {ErrorCode::InvalidArgument, fmt::format("it {}", outdated_cluster_message)},
               true);
  } else if (!listener_.handle_message(link, payload)) {
    close_link(link, {ErrorCode::Unavailable, "received a malformed frame"}, false);
  } else if (!link.is_ready) {
    link.is_ready = true;
    link.is_refused = link.is_foreign = false;
    link.failure_count = 0;
    context_.replacement_error = {};
    link.last_error = {};
    listener_.handle_link_ready(link);
  }
}

// A minority of foreign nodes is no verdict: the others may only be restarting.
void NodeLinks::detect_replacement(Instant start_time) {
  std::vector<const NodeLink*> foreign_links;
  for (const auto& link : links_) {
    if (link->is_ready) {
      return;
    }
    if (link->is_foreign && link->frame_time >= start_time) {
      foreign_links.push_back(link.get());
    }
  }
  if (foreign_links.size() > context_.replica_count / 2) {
    context_.replacement_error =
        make_error(ErrorCode::InvalidArgument,
                   "the cluster was replaced by another, which may lack any earlier write; open a "
                   "new client, or restart the gateway ({})",
                   foreign_links.front()->last_error.message);
  }
}

void NodeLinks::handle_stall(ConnectionId connection) {
  // Without an awaited answer, no frame might clear the flag.
  if (NodeLink& link = *links_by_connection_.at(connection);
      link.unanswered_time != Instant::max()) {
    link.is_stalled = true;
    record_late_node(link);
    listener_.handle_link_stall(link);
  }
}

void NodeLinks::handle_close(ConnectionId connection, const Status& reason) {
  NodeLink& link = *links_by_connection_.at(connection);
  link.is_foreign = false;
  record_failure(link, reason, reason.code == ErrorCode::Unauthorized);
}

void NodeLinks::close_link(NodeLink& link, const Status& reason, bool is_refused) {
  transport_->close_connection(link.connection);
  record_failure(link, reason, is_refused);
}

void NodeLinks::record_failure(NodeLink& link, const Status& reason, bool is_refused) {
  ++context_.metrics.connection_failure_count;
  links_by_connection_.erase(link.connection);
  link.connection = ConnectionId::None;
  link.is_ready = link.is_stalled = false;
  link.is_refused = is_refused;
  link.last_error =
      make_error(reason.code, "node {} at {}: {}", link.node, link.address, reason.message);
  if (!link.alternate_address.empty()) {
    link.address.swap(link.alternate_address);
  }
  link.unanswered_time = link.lookup_time = Instant::max();
  link.silence_timer.unlink();
  link.reconnect_time =
      context_.get_time() +
      context_.draw_backoff(initial_reconnect_delay, link.failure_count++, max_reconnect_delay);
  listener_.handle_link_failure(link);
}

}  // namespace tandemkv

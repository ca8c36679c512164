#include "client/client_core.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "client/session_scheduler.h"
#include "client/shard_fence.h"
#include "client/subscription_table.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/instrumentation.h"

namespace tandemkv {

// Owns the parts of the client, and passes events from each layer to the one above it.
class ClientCore::Implementation final : private LinkListener, private RouteListener {
 public:
  Implementation(const ClusterConfig& config, const std::vector<std::vector<NodeId>>& placement,
                 ClientOptions options, const Clock& clock, Transport& transport,
                 std::uint64_t random_seed)
      : context{config.name,
                ShardTable(config.shard_count),
                config.replica_count,
                config.settings.get_min_client_retention(),
                std::move(options),
                clock,
                std::mt19937_64(random_seed)},
        links(context, transport, *this),
        router(context, links, *this, placement),
        ids(context, router,
            [this](ShardId shard, const ClientId& client) {
              caller.start_call({.kind = RequestKind::CloseClient, .shard = shard, .id = {client}},
                                Instant::max(), nullptr);
            }),
        caller(context, links, router, ids),
        scheduler(context, router, caller, ids) {
    context.cluster_id = parse_cluster_id(config.cluster_id).value_or(ClusterId::None);
    context.strong_only_fields.patterns = config.strong_only_fields;
    context.metrics.slow_requests = SlowRequestLog(context.options.slow_request_threshold,
                                                   get_warning_handler(context.options));
    for (const NodeConfig& node : config.nodes) {
      links.add_node(node.id, node.address);
    }
    unrouted_timer.callback = [this] {
      for (const auto& callback : std::exchange(unrouted_callbacks, {})) {
        callback({.kind = ReplyKind::TimedOut});
      }
    };
  }

  // Returns false if split_hashes contradict the table.
  bool add_splits(const std::vector<KeyHash>& split_hashes,
                  const std::vector<std::vector<NodeId>>& placement = {}) {
    if (split_hashes.size() <= context.shards.get_split_count()) {
      return true;
    }
    std::unique_lock lock(table_mutex);
    const bool is_consistent = context.shards.add_splits(split_hashes);
    lock.unlock();
    router.add_routes(placement);
    ids.follow_splits();
    scheduler.get_write_tracker().follow_splits();
    caller.follow_splits();
    return is_consistent;
  }

  ClientContext context;
  NodeLinks links;
  ShardRouter router;
  RequestIds ids;
  ShardCaller caller;
  SessionScheduler scheduler;
  std::unique_ptr<SubscriptionTable> subscriptions;  // Null before the first one.
  std::mutex table_mutex;  // Held to change context.shards, and by other threads to read it.
  // Of control requests for a shard that the table lacks.
  std::vector<std::function<void(const ClientReply&)>> unrouted_callbacks;
  QueuedTimer unrouted_timer;

 private:
  // N6: the splits of a cluster only differ from this client's on an earlier copy of it.
  void add_reported_splits(const std::vector<KeyHash>& split_hashes) {
    if (!add_splits(split_hashes) && !context.is_in_node) {
      context.rollback_error = make_rollback_error("it lacks a split that this client has seen");
    }
  }

  bool decode_message(std::string_view payload, auto& message) const {
    return get_frame_type<MessageType>(payload) == message.type && decode_frame(payload, message) &&
           context.shards.has_shard(message.shard);
  }

  bool handle_message(NodeLink& link, std::string_view payload) override {
    if (ClientReply reply; decode_message(payload, reply)) {
      context.epoch = std::max(context.epoch, reply.epoch);
      if (StrongOnlyFields fields;
          reply.kind == ReplyKind::OutdatedSettings && decode_fields(reply.result, fields) &&
          fields.settings_version > context.strong_only_fields.settings_version) [[unlikely]] {
        context.strong_only_fields = std::move(fields);
      }
      if (std::vector<KeyHash> hashes;
          reply.kind == ReplyKind::Moved && decode_fields(reply.result, hashes)) [[unlikely]] {
        add_reported_splits(hashes);
      }
      caller.handle_reply(link, reply);
      scheduler.get_write_tracker().confirm_writes(reply.shard, {reply.term, reply.commit_index});
      router.observe_reply(link, reply);
    } else if (CommitNotice notice; decode_message(payload, notice)) {
      scheduler.get_write_tracker().confirm_writes(notice.shard, notice.commit);
    } else if (ShardInfo info; get_frame_type<MessageType>(payload) == ShardInfo::type &&
                               decode_frame(payload, info)) {
      context.client_expiry = Duration(info.client_expiry_us);
      context.cluster_version = std::max(context.cluster_version, info.cluster_version);
      add_reported_splits(info.split_hashes);
      if (!context.shards.has_shard(info.shard)) {
        return false;
      }
      router.handle_shard_info(link, info);
    } else if (subscriptions && decode_message(payload, change_notice_)) {
      subscriptions->handle_notice(change_notice_);
    } else {
      return false;
    }
    return true;
  }

  void handle_link_ready(NodeLink& link) override { router.handle_link_ready(link); }
  void handle_link_stall(NodeLink& link) override { router.handle_link_stall(link); }
  void handle_link_failure(NodeLink& link) override { router.handle_link_failure(link); }

  void handle_leader_loss(ShardId shard) override {
    caller.hold_sent_calls(shard);
    scheduler.get_write_tracker().handle_leader_loss(shard);
    if (subscriptions) {
      subscriptions->break_stream(shard);
    }
  }
  void handle_leader_ready(ShardId shard) override { caller.send_held_calls(shard); }
  void handle_shard_outage(ShardId shard, Duration outage, const Status& reason) override {
    caller.fail_held_calls(shard, outage, reason);
  }

  ChangeNotice change_notice_;  // Keeps its memory between messages.
};

ClientCore::ClientCore(const ClusterConfig& config,
                       const std::vector<std::vector<NodeId>>& placement, ClientOptions options,
                       const Clock& clock, Transport& transport, std::uint64_t random_seed)
    : implementation_(std::make_unique<Implementation>(config, placement, std::move(options), clock,
                                                       transport, random_seed)) {}

ClientCore::~ClientCore() = default;

void ClientCore::close_session(SessionId session) {
  implementation_->scheduler.close_session(session);
}

bool ClientCore::has_cluster_version(ClusterVersion version) const {
  return implementation_->context.has_cluster_version(version);
}

bool ClientCore::has_ready_leader(ShardId shard) const {
  return implementation_->router.get_route(shard).has_ready_leader();
}

bool ClientCore::has_unresolved_write(SessionId session) const {
  return implementation_->scheduler.has_unresolved_write(session);
}

void ClientCore::submit_request(SessionId session, RequestNumber number, Request request,
                                ReplyCallback callback, Delivery delivery) {
  implementation_->scheduler.submit_request(session, number, std::move(request), std::nullopt,
                                            std::move(callback), delivery);
}

void ClientCore::submit_bounded_request(SessionId session, RequestNumber number, Request request,
                                        std::uint64_t settings_version_bound,
                                        ReplyCallback callback, bool is_from_reader,
                                        bool is_unlocked_read) {
  implementation_->scheduler.submit_request(
      session, number, std::move(request), std::nullopt, std::move(callback), Delivery::AtCallback,
      {settings_version_bound, is_from_reader, is_unlocked_read});
}

void ClientCore::record_submission(bool is_independent) {
  implementation_->links.record_submission(is_independent &&
                                           implementation_->scheduler.get_running_count() > 1);
}

void ClientCore::submit_metadata_request(SessionId session, RequestNumber number, Request request,
                                         ReplyCallback callback) {
  implementation_->scheduler.submit_request(session, number, std::move(request),
                                            get_shard_table().get_metadata_shard(),
                                            std::move(callback), Delivery::AtCallback);
}

void ClientCore::submit_flush(SessionId session, RequestNumber number, ReplyCallback callback,
                              Delivery delivery) {
  implementation_->scheduler.submit_flush(session, number, std::move(callback), delivery);
}

void ClientCore::refuse_request(SessionId session, RequestNumber number, Status error,
                                ReplyCallback callback, Delivery delivery) {
  implementation_->scheduler.refuse_request(session, number, std::move(error), std::move(callback),
                                            delivery);
}

void ClientCore::acknowledge_reply(SessionId session, RequestNumber number) {
  implementation_->scheduler.acknowledge_reply(session, number);
}

void ClientCore::set_interruption_handler(InterruptionHandler handler) {
  implementation_->context.interruption_handler = std::move(handler);
}

SessionToken ClientCore::make_token() const {
  const ClientContext& context = implementation_->context;
  return {context.cluster_id, context.epoch,
          context.has_cluster_version(5) ? context.served_term : ServedTerm()};
}

Status ClientCore::check_token(const SessionToken& token) const {
  return check_token_cluster(token.cluster_id, implementation_->context.cluster_id);
}

void ClientCore::import_token(SessionId session, const SessionToken& token) {
  raise_epoch(token.epoch);
  implementation_->scheduler.require_term(session, token.served_term);
}

void ClientCore::subscribe_key(SubscriptionId id, std::string key, NotificationCallback callback) {
  std::unique_ptr<SubscriptionTable>& subscriptions = implementation_->subscriptions;
  if (!subscriptions) {
    subscriptions = std::make_unique<SubscriptionTable>(
        implementation_->context, implementation_->caller,
        [this](const std::vector<KeyHash>& hashes) { add_splits(hashes); });
  }
  subscriptions->subscribe_key(id, std::move(key), std::move(callback));
}

void ClientCore::cancel_subscription(SubscriptionId id) {
  if (implementation_->subscriptions) {
    implementation_->subscriptions->cancel_subscription(id);
  }
}

const ShardTable& ClientCore::get_shard_table() const { return implementation_->context.shards; }

void ClientCore::read_shard_table(const std::function<void(const ShardTable&)>& read) const {
  const std::scoped_lock lock(implementation_->table_mutex);
  read(implementation_->context.shards);
}

void ClientCore::add_splits(const std::vector<KeyHash>& split_hashes,
                            const std::vector<std::vector<NodeId>>& placement) {
  implementation_->add_splits(split_hashes, placement);
}

void ClientCore::raise_epoch(Epoch epoch) {
  implementation_->context.epoch = std::max(implementation_->context.epoch, epoch);
}

void ClientCore::fence_shards(const std::vector<ShardId>& shards, Duration timeout,
                              FenceCallback callback) {
  const ClientContext& context = implementation_->context;
  send_fences(
      implementation_->caller, context.shards,
      [this](const std::vector<KeyHash>& hashes) { add_splits(hashes); }, shards,
      context.get_time() + timeout, std::move(callback));
}

void ClientCore::send_control_request(ClientRequest request, Duration timeout,
                                      std::function<void(const ClientReply&)> callback) {
  ClientContext& context = implementation_->context;
  // A lock can name a child before this node's map has it. T4 repeats the request.
  if (!context.shards.has_shard(request.shard)) {
    COVER_BRANCH("SP8_control_request_unrouted");
    if (callback) {
      implementation_->unrouted_callbacks.push_back(std::move(callback));
    }
    if (!implementation_->unrouted_timer.is_linked()) {
      context.timers.schedule_at(implementation_->unrouted_timer,
                                 context.get_time() + std::chrono::milliseconds(20));
    }
    return;
  }
  implementation_->caller.start_call(std::move(request), context.get_time() + timeout,
                                     [callback = std::move(callback)](const CallResult& result) {
                                       if (callback) {
                                         callback(result.reply);
                                       }
                                     });
}

void ClientCore::set_cluster_id(ClusterId cluster_id) {
  implementation_->context.cluster_id = cluster_id;
  implementation_->context.is_in_node = true;
}

const StrongOnlyFields& ClientCore::get_strong_only_fields() const {
  return implementation_->context.strong_only_fields;
}

void ClientCore::set_result_budget(MemoryBudget& budget) {
  implementation_->context.result_budget = &budget;
}

Status ClientCore::get_cluster_status() const {
  const ClientContext& context = implementation_->context;
  return context.rollback_error.is_ok() ? context.replacement_error : context.rollback_error;
}

void ClientCore::set_node_address(NodeId node, const std::string& address) {
  implementation_->links.add_node(node, address);
}

void ClientCore::replace_transport(Transport& transport) {
  implementation_->links.replace_transport(transport);
}

void ClientCore::add_metrics(MetricList& list) const {
  implementation_->context.metrics.add_metrics(list);
  list.add_gauge("client_pending_requests", "Submitted and not answered",
                 implementation_->scheduler.get_unanswered_count());
  const SubscriptionTable* const subscriptions = implementation_->subscriptions.get();
  list.add_gauge("client_subscriptions", "Subscriptions that have not ended",
                 subscriptions != nullptr ? subscriptions->get_subscription_count() : 0);
}

bool ClientCore::has_queued_request() const {
  return implementation_->scheduler.has_queued_request();
}

Instant ClientCore::run_pending_work() {
  implementation_->links.set_concurrent_requests(implementation_->scheduler.get_running_count() >
                                                 1);
  return implementation_->context.timers.run_due_timers(implementation_->context.get_time());
}

void ClientCore::set_wake_handler(std::function<void(Instant)> handler) {
  implementation_->context.timers.set_wake_handler(std::move(handler));
}

void ClientCore::fail_unanswered_requests() {
  implementation_->context.is_closed = true;
  implementation_->scheduler.wake_waiting_tasks();
  implementation_->caller.expire_calls();
  if (implementation_->subscriptions) {
    implementation_->subscriptions->close_subscriptions();
  }
  while (implementation_->scheduler.has_unanswered_request()) {
    run_pending_work();
  }
}

void ClientCore::close_client_ids() { implementation_->caller.close_client_ids(); }

void ClientCore::resolve_causal_writes(const std::function<bool()>& wait_for_events) {
  WriteTracker& tracker = implementation_->scheduler.get_write_tracker();
  tracker.flush_all_shards();
  while (const std::size_t count = tracker.count_causal_writes()) {
    if (!wait_for_events()) {
      get_warning_handler(implementation_->context.options)(fmt::format(
          "the client was closed with {} causal writes that may not be committed", count));
      return;
    }
  }
}

}  // namespace tandemkv

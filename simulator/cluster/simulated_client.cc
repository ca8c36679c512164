#include "simulator/cluster/simulated_client.h"

#include <utility>

#include "cluster/cluster_map.h"
#include "cluster/initial_map.h"
#include "simulator/environment/frame_description.h"
#include "wire/operations.h"

namespace tandemkv::simulator {
namespace {

constexpr Duration max_frame_duration = std::chrono::milliseconds(50);

}  // namespace

SimulatedClient::SimulatedClient(Scheduler& scheduler, Network& network,
                                 checker::HistoryRecorder& recorder, const ClusterConfig& config,
                                 std::uint64_t number, ClientOptions options)
    : scheduler_(scheduler),
      recorder_(recorder),
      number_(number),
      delivery_(options.defers_delivery ? Delivery::Deferred : Delivery::AtCallback),
      is_fenceable_(options.is_fenceable),
      process_(scheduler, fmt::format("client{}", number)),
      host_(network.add_host(process_)) {
  options.on_lost_writes = [this](SessionId session, const std::vector<RequestNumber>& numbers) {
    scheduler_.write_trace("{} session {} lost {}", process_.get_name(), session,
                           fmt::join(numbers, ","));
    get_recorder(session).record_lost_writes(scheduler_.take_timestamp(), {number_, session},
                                             numbers);
    std::vector<RequestNumber>& lost_writes = sessions_.at(session).reports.lost_writes;
    lost_writes.insert(lost_writes.end(), numbers.begin(), numbers.end());
  };
  options.on_resolved = [this](SessionId session, const Reply& reply) {
    deliver_event([this, session, reply] {
      scheduler_.write_trace("{} session {} resolves {}", process_.get_name(), session,
                             describe_reply(reply));
      get_recorder(session).record_resolution(scheduler_.take_timestamp(), {number_, session},
                                              reply);
      sessions_.at(session).reports.resolutions.push_back(reply);
      --unresolved_count_;
    });
  };
  core_ =
      std::make_unique<ClientCore>(config, make_initial_map(config).placement, std::move(options),
                                   process_, host_, scheduler.get_random().draw_bits());
  process_.start_loop([this] {
    const Instant deadline = core_->run_pending_work();
    host_.flush_output();
    return deadline;
  });
}

SessionId SimulatedClient::open_session() {
  const SessionId session = sessions_.size() + 1;
  sessions_[session] = {};
  return session;
}

SessionId SimulatedClient::open_unrecorded_session() {
  const SessionId session = open_session();
  sessions_[session].is_recorded = false;
  return session;
}

checker::HistoryRecorder& SimulatedClient::get_recorder(SessionId session) {
  return sessions_.at(session).is_recorded ? recorder_ : unchecked_recorder_;
}

SessionId SimulatedClient::import_session(const SessionToken& token) {
  const SessionId session = open_session();
  process_.post_event([this, session, token] {
    core_->import_token(session, token.contents);
    get_recorder(session).record_import(scheduler_.take_timestamp(), {number_, session},
                                        token.handoff_id);
  });
  return session;
}

void SimulatedClient::submit_request(SessionId session, Request request, ReplyCallback callback) {
  process_.post_event([this, session, request = std::move(request),
                       callback = std::move(callback)]() mutable {
    const RequestNumber number = ++sessions_.at(session).last_request_number;
    if (scheduler_.is_tracing()) {
      scheduler_.write_trace("{} session {} submits #{} {} {}", process_.get_name(), session,
                             number,
                             request.get_consistency() == Consistency::Strong ? "strong" : "causal",
                             describe_operations(request.get_encoded_operations()));
    }
    get_recorder(session).record_invocation(scheduler_.take_timestamp(), {number_, session}, number,
                                            request);
    const bool is_write =
        has_mutation(request.get_operations()) || !request.get_idempotency_keys().empty();
    core_->submit_request(session, number, std::move(request),
                          record_reply(session, is_write, std::move(callback)), delivery_);
  });
}

void SimulatedClient::submit_flush(SessionId session, ReplyCallback callback) {
  process_.post_event([this, session, callback = std::move(callback)]() mutable {
    const RequestNumber number = ++sessions_.at(session).last_request_number;
    scheduler_.write_trace("{} session {} submits #{} flush", process_.get_name(), session, number);
    get_recorder(session).record_flush(scheduler_.take_timestamp(), {number_, session}, number);
    core_->submit_flush(session, number, record_reply(session, false, std::move(callback)),
                        delivery_);
  });
}

void SimulatedClient::submit_export(SessionId session,
                                    std::function<void(std::optional<SessionToken>)> callback) {
  submit_flush(session, [this, session, callback = std::move(callback)](const Reply& reply) {
    if (!reply.is_ok()) {
      callback(std::nullopt);
      return;
    }
    const SessionToken token{core_->make_token(), scheduler_.get_random().draw_bits()};
    get_recorder(session).record_export(scheduler_.take_timestamp(), {number_, session},
                                        reply.request_number, ErrorCode::Ok, token.handoff_id);
    sessions_.at(session).is_exported = true;
    callback(token);
  });
}

SubscriptionId SimulatedClient::subscribe_key(std::string key, NotificationCallback callback,
                                              bool is_recorded) {
  const SubscriptionId id = ++last_subscription_id_;
  const auto handle_notification =
      [this, id, is_recorded, callback = std::move(callback)](const Notification& notification) {
        scheduler_.write_trace("{} subscription {} gets {} {} index={}", process_.get_name(), id,
                               get_notification_name(notification.kind), notification.key,
                               notification.index);
        if (is_recorded) {
          recorder_.record_notification(scheduler_.take_timestamp(), {number_, id}, notification);
        }
        callback(notification);
      };
  process_.post_event([this, id, key = std::move(key), handle_notification] {
    core_->subscribe_key(id, key, handle_notification);
  });
  return id;
}

void SimulatedClient::cancel_subscription(SubscriptionId id) {
  process_.post_event([this, id] { core_->cancel_subscription(id); });
}

void SimulatedClient::fence_shards(std::vector<ShardId> shards, Duration timeout,
                                   FenceCallback callback) {
  process_.post_event([this, shards = std::move(shards), timeout, callback = std::move(callback)] {
    core_->fence_shards(shards, timeout, callback);
  });
}

void SimulatedClient::flush_sessions() {
  for (const auto& [session, state] : sessions_) {
    if (!state.is_exported && state.is_recorded) {
      submit_flush(session, [](const Reply& /*reply*/) {});
    }
  }
}

void SimulatedClient::close_client_ids() {
  process_.post_event([this] { core_->close_client_ids(); });
}

void SimulatedClient::crash_process(Failure failure) {
  scheduler_.write_trace("{} crashes", process_.get_name());
  recorder_.record_client_crash(scheduler_.take_timestamp(), number_);
  host_.drop_connections(failure);
  core_.reset();
  process_.stop_loop();
  unresolved_count_ = 0;
}

ReplyCallback SimulatedClient::record_reply(SessionId session, bool is_write,
                                            ReplyCallback callback) {
  ++unresolved_count_;
  return [this, session, is_write, callback = std::move(callback)](Reply reply) {
    deliver_event([this, session, is_write, callback, reply = std::move(reply)] {
      if (scheduler_.is_tracing()) {
        scheduler_.write_trace("{} session {} completes {}", process_.get_name(), session,
                               describe_reply(reply));
      }
      get_recorder(session).record_completion(scheduler_.take_timestamp(), {number_, session},
                                              reply);
      if (!is_write || reply.status.code != ErrorCode::Indeterminate) {
        --unresolved_count_;
      }
      core_->acknowledge_reply(session, reply.request_number);
      callback(reply);
    });
  };
}

void SimulatedClient::deliver_event(Action event) {
  if (delivery_ == Delivery::AtCallback) {
    event();
    return;
  }
  undelivered_events_.push_back(std::move(event));
  if (undelivered_events_.size() == 1) {
    const Duration delay = scheduler_.get_random().draw_duration(Duration(10), max_frame_duration);
    process_.schedule_event(delay, [this] {
      for (const Action& undelivered_event : std::exchange(undelivered_events_, {})) {
        undelivered_event();
      }
    });
  }
}

}  // namespace tandemkv::simulator

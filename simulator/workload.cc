#include "simulator/workload.h"

#include <algorithm>
#include <chrono>
#include <optional>

#include "simulator/environment/frame_description.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t background_requests_per_period = 200;
constexpr std::int64_t burst_request_count = 40;
constexpr std::size_t max_open_loop_request_count = 6;

}  // namespace

Workload::Workload(SimulatedCluster& cluster, Duration period)
    : cluster_(cluster),
      random_(cluster.get_random()),
      generator_(random_, cluster.get_config().shard_count),
      players_(random_.draw_item({2, 4, 8, 16})),
      max_background_interval_(2 * period * std::ssize(players_) / background_requests_per_period),
      max_burst_interval_(random_.draw_item<Duration>({100us, 1ms, 5ms})),
      request_timeout_(random_.draw_item<Duration>({20ms, 200ms, 2s})),
      flush_probability_(random_.draw_item({0.0, 0.03})),
      move_probability_(random_.draw_item({0.0, 0.0, 0.05})),
      abandon_probability_(random_.draw_item({0.0, 0.5, 1.0})),
      open_loop_probability_(random_.draw_item({0.0, 0.3, 1.0})) {
  if (random_.draw_boolean(0.25)) {
    fences_.emplace(cluster, clients_, period / 30);
  }
  for (auto count = random_.draw_integer(1, 5); count > 0; --count) {
    clients_.push_back(create_client());
  }
  for (Player& player : players_) {
    player.client = random_.draw_item(clients_);
    player.max_outstanding_count =
        random_.draw_boolean(open_loop_probability_) ? max_open_loop_request_count : 1;
    open_session(player);
    schedule_background_request(player);
  }
  if (random_.draw_boolean(0.25)) {
    orders_.emplace(cluster, clients_, period / 8, request_timeout_);
  }
  if (random_.draw_boolean(0.25)) {
    collections_.emplace(cluster, clients_, period / 50, request_timeout_);
  }
  if (random_.draw_boolean(0.2)) {
    scans_.emplace(cluster, clients_, period / 20);
    rollbacks_.emplace(cluster, clients_, period / 20);
  }
  if (random_.draw_boolean(0.3)) {
    subscriptions_.emplace(cluster, clients_, generator_.list_keys(), period / 4);
  }
  if (random_.draw_boolean(0.25)) {
    additions_.emplace(cluster, clients_, period / 15, request_timeout_);
  }
  if (random_.draw_boolean(0.25)) {
    payments_.emplace(cluster, clients_, period / 20);
  }
  if (cluster.get_config().settings.cut_interval > Duration::zero()) {
    cuts_.emplace(cluster, clients_, period / 30);
  }
  if (random_.draw_boolean(0.25)) {
    replays_.emplace(cluster, clients_, period / 15);
  }
}

void Workload::start_burst() {
  if (random_.draw_boolean(0.2)) {
    random_.draw_item(clients_)->close_client_ids();
  }
  if (orders_) {
    orders_->start_order();
  }
  if (payments_) {
    payments_->start_attempt();
  }
  if (scans_) {
    scans_->start_step();
    rollbacks_->start_step();
  }
  if (fences_) {
    fences_->start_write();
  }
  if (additions_) {
    additions_->start_step();
  }
  if (cuts_) {
    cuts_->start_chain();
  }
  if (replays_ && is_active_) {
    replays_->start_round();
  }
  for (Player& player : players_) {
    player.burst_request_count =
        random_.draw_integer(0, 2 * burst_request_count / std::ssize(players_));
    if (player.can_submit()) {
      finish_step(player);
    }
  }
}

void Workload::restart_traffic() {
  is_active_ = true;
  start_burst();
}

void Workload::crash_client() {
  SimulatedClient*& client = clients_[random_.draw_index(clients_.size())];
  client->crash_process(random_.draw_item({Failure::ProcessCrash, Failure::PowerLoss}));
  SimulatedClient* const crashed_client = std::exchange(client, create_client());
  for (Player& player : players_) {
    if (player.client == crashed_client) {
      player.client = client;
      open_session(player);
    }
  }
}

void Workload::check_liveness(Duration timeout) {
  is_active_ = false;
  if (scans_) {
    scans_->stop_traffic();
    rollbacks_->stop_traffic();
  }
  if (fences_) {
    fences_->stop_traffic();
  }
  if (additions_) {
    additions_->stop_traffic();
  }
  if (cuts_) {
    cuts_->stop_traffic();
  }
  if (replays_) {
    replays_->stop_traffic();
  }
  if (subscriptions_) {
    subscriptions_->stop_traffic();
  }
  // These two continue during the checks before their own. They can overload a tiny cluster, which
  // then refuses new clients for as long as that lasts.
  cluster_.get_scheduler().schedule_action(timeout / 2, [this] {
    if (orders_) {
      orders_->stop_traffic();
    }
    if (collections_) {
      collections_->stop_traffic();
    }
  });
  if (payments_) {
    payments_->check_payments(timeout);
  }
  if (orders_) {
    orders_->check_orders(timeout);
  }
  if (collections_) {
    collections_->check_results(timeout);
  }
  for (const SimulatedClient* client : clients_) {
    const auto is_resolved = [&] { return client->get_unresolved_count() == 0; };
    cluster_.run_for(1ms);
    if (!cluster_.wait_until(is_resolved, timeout)) {
      cluster_.report_violation(fmt::format("liveness: {} has {} unresolved requests",
                                            client->get_host().get_name(),
                                            client->get_unresolved_count()));
    }
  }
  if (fences_) {
    fences_->check_records(timeout);
  }
  if (additions_) {
    additions_->check_records(timeout);
  }
  // The checker can judge a session's causal writes only after a flush.
  for (SimulatedClient* client : clients_) {
    client->flush_sessions();
  }
  const auto run_request = [&](const Request& request) {
    require_success(players_[random_.draw_index(players_.size())], request, timeout);
  };
  if (subscriptions_) {
    subscriptions_->check_liveness(run_request, timeout);
  }
  std::ranges::for_each(generator_.generate_liveness_requests(), run_request);
}

SimulatedClient* Workload::create_client() {
  return &cluster_.create_client(
      {.max_pending_request_count = random_.draw_boolean(0.05) ? 4U : 1000U,
       .use_witnesses = random_.draw_boolean(0.9),
       .defers_delivery = random_.draw_boolean(0.3),
       .is_fenceable = fences_ && random_.draw_boolean(0.8)});
}

void Workload::open_session(Player& player) {
  player.session = player.client->open_session();
  player.home_shard = static_cast<ShardId>(random_.draw_index(cluster_.get_config().shard_count));
  player.outstanding_count = 0;
}

void Workload::schedule_background_request(Player& player) {
  const Duration delay(random_.draw_integer(1, max_background_interval_.count()));
  cluster_.get_scheduler().schedule_action(delay, [this, &player] {
    if (!is_active_) {
      return;
    }
    if (player.can_submit()) {
      player.burst_request_count += random_.draw_item({0, 0, 1, 3});
      run_step(player);
    }
    schedule_background_request(player);
  });
}

void Workload::run_step(Player& player) {
  if (!is_active_) {
    return;
  }
  if (player.outstanding_count == 0 && random_.draw_boolean(move_probability_)) {
    move_session(player);
    return;
  }
  ++player.outstanding_count;
  if (random_.draw_boolean(flush_probability_)) {
    player.client->submit_flush(player.session, [this, &player](const Reply& /*reply*/) {
      --player.outstanding_count;
      finish_step(player);
    });
    return;
  }
  Request request = generator_.generate_request(player.home_shard);
  const Duration timeout = random_.draw_duration(request_timeout_ / 10, request_timeout_);
  request.set_timeout(std::chrono::ceil<std::chrono::milliseconds>(timeout));
  submit_request(player, std::move(request), [this, &player](const Reply& reply) {
    if (--player.outstanding_count > 0) {
      return;
    }
    if (reply.status.code == ErrorCode::Indeterminate &&
        random_.draw_boolean(abandon_probability_)) {
      open_session(player);
    }
    finish_step(player);
  });
  // The client queues a second request of the session behind the first.
  if (random_.draw_boolean(0.05)) {
    run_step(player);
  } else if (player.can_submit()) {
    finish_step(player);
  }
}

void Workload::submit_request(Player& player, Request request, ReplyCallback callback) {
  player.client->submit_request(
      player.session, request, [this, request, callback = std::move(callback)](Reply reply) {
        if (const std::optional<std::string> violation = generator_.process_reply(request, reply)) {
          cluster_.report_violation("audit: " + *violation);
        }
        callback(std::move(reply));
      });
}

void Workload::finish_step(Player& player) {
  if (player.burst_request_count == 0) {
    return;
  }
  --player.burst_request_count;
  const Duration delay = random_.draw_duration(10us, max_burst_interval_);
  cluster_.get_scheduler().schedule_action(delay, [this, &player] {
    if (player.can_submit()) {
      run_step(player);
    }
  });
}

void Workload::move_session(Player& player) {
  ++player.outstanding_count;
  player.is_exporting = true;
  player.client->submit_export(player.session, [this, &player](std::optional<SessionToken> token) {
    --player.outstanding_count;
    player.is_exporting = false;
    if (token) {
      player.client = random_.draw_item(clients_);
      player.session = player.client->import_session(*token);
    }
    finish_step(player);
  });
}

// A refusal is retried, since a client may learn only from it that its routes are out of date.
void Workload::require_success(Player& player, const Request& request, Duration timeout) {
  const Instant deadline = cluster_.get_scheduler().get_time() + timeout;
  while (!cluster_.has_violation()) {
    auto reply = std::make_shared<std::optional<Reply>>();
    submit_request(player, request, [reply](Reply result) { *reply = std::move(result); });
    const bool has_reply = cluster_.wait_until([&] { return reply->has_value(); }, timeout);
    if (has_reply && (*reply)->is_ok()) {
      return;
    }
    if (cluster_.get_scheduler().get_time() >= deadline) {
      cluster_.report_violation(fmt::format("liveness: {} session {} got {} for{}",
                                            player.client->get_host().get_name(), player.session,
                                            has_reply ? describe_reply(**reply) : "no reply",
                                            describe_operations(request.get_encoded_operations())));
    }
    cluster_.run_for(20ms);
  }
}

}  // namespace tandemkv::simulator

#include "simulator/idempotency_workload.h"

#include <chrono>
#include <memory>
#include <utility>

#include "simulator/environment/frame_description.h"
#include "simulator/request_generator.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t usual_amount = 1;
constexpr std::int64_t other_amount = 1000;
// Beyond every clock jump, so that no key expires.
constexpr auto key_time_to_live = std::chrono::years(1000);

bool is_outcome(ErrorCode code) {
  return code == ErrorCode::Ok || code == ErrorCode::ConditionFailed ||
         code == ErrorCode::Duplicate || code == ErrorCode::InvalidArgument;
}

}  // namespace

IdempotencyWorkload::IdempotencyWorkload(SimulatedCluster& cluster,
                                         const std::vector<SimulatedClient*>& clients,
                                         Duration max_interval, Duration request_timeout)
    : cluster_(cluster),
      random_(cluster.get_random()),
      clients_(clients),
      max_interval_(max_interval),
      request_timeout_(request_timeout) {
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_order(); });
}

void IdempotencyWorkload::start_order() {
  const std::uint32_t shard_count = cluster_.get_config().shard_count;
  Order& order = orders_.emplace_back(Order{fmt::format("order:{}", orders_.size())});
  draw_keys(order);
  order.uses_additions = random_.draw_boolean(0.3);
  const std::size_t first_shard = random_.draw_index(shard_count);
  for (auto count = random_.draw_integer(1, shard_count); count > 0; --count) {
    const auto shard = static_cast<ShardId>((first_shard + count) % shard_count);
    const std::string& wallet =
        order.wallets.emplace_back(make_shard_key("order-wallet", shard, shard_count));
    // The order itself makes the first condition false, and other orders make the second true.
    if (random_.draw_boolean(0.4)) {
      order.conditions.require_absent(wallet, order.key);
    }
    if (random_.draw_boolean(0.2)) {
      order.conditions.require_at_least(wallet, "count",
                                        random_.draw_integer(0, std::ssize(orders_)));
    }
  }
  for (auto count = random_.draw_integer(1, 4); count > 0; --count) {
    const Duration delay = random_.draw_duration(1us, 10 * max_interval_);
    cluster_.get_scheduler().schedule_action(delay, [this, &order] {
      if (is_active_) {
        const std::int64_t amount = random_.draw_boolean(order.usual_keys.size() > 1 ? 0.3 : 0.1)
                                        ? other_amount
                                        : usual_amount;
        submit_attempt(order, amount,
                       random_.draw_duration(request_timeout_ / 10, request_timeout_),
                       [](bool /*has_outcome*/) {});
      }
    });
  }
}

void IdempotencyWorkload::draw_keys(Order& order) {
  const auto make_key = [&](std::int64_t number) {
    return IdempotencyKey{fmt::format("{}:{}", order.key, number),
                          key_time_to_live + random_.draw_integer(0, 1) * 1h};
  };
  for (auto count = random_.draw_boolean(0.5) ? 1 : random_.draw_integer(2, 4); count > 0;
       --count) {
    order.usual_keys.push_back(make_key(count));
  }
  if (random_.draw_boolean(0.3)) {
    order.other_keys.push_back(make_key(0));
  }
  order.other_keys.push_back(random_.draw_item(order.usual_keys));
}

void IdempotencyWorkload::submit_attempt(Order& order, std::int64_t amount, Duration timeout,
                                         StepCallback callback) {
  Request request = order.conditions;
  for (const std::string& wallet : order.wallets) {
    const OperationKind kind =
        order.uses_additions ? OperationKind::AddToField : OperationKind::Increment;
    request.add_operation({kind, wallet, order.key, {}, amount})
        .add_operation({kind, wallet, "count", {}, 1});
  }
  for (const IdempotencyKey& key : amount == usual_amount ? order.usual_keys : order.other_keys) {
    request.add_idempotency_key(key);
  }
  request.set_timeout(std::chrono::ceil<std::chrono::milliseconds>(timeout));
  if (random_.draw_boolean(0.3)) {
    request.set_decider(random_.draw_item(order.wallets));
  }
  // Without retries, the key's shard is the decider (I2).
  request.set_conflict_retry(random_.draw_boolean(0.8));
  SimulatedClient* const client = random_.draw_item(clients_);
  const SessionId session = client->open_unrecorded_session();
  client->submit_request(
      session, std::move(request),
      [this, &order, amount, client, session, callback = std::move(callback)](const Reply& reply) {
        if (!is_outcome(reply.status.code)) {
          callback(false);
          return;
        }
        if (const std::string_view violation = record_outcome(order, amount, reply);
            !violation.empty()) {
          cluster_.report_violation(fmt::format("idempotency: {} got {}, but {}", order.key,
                                                describe_reply(reply), violation));
        }
        // P2: the session of a repeat also sees the effects.
        check_wallets(order, *client, session, Consistency::Causal, [](bool /*is_ok*/) {});
        callback(true);
      });
}

std::string_view IdempotencyWorkload::record_outcome(Order& order, std::int64_t amount,
                                                     const Reply& reply) {
  const ErrorCode code = reply.status.code;
  const bool is_owner = code == ErrorCode::Ok || code == ErrorCode::ConditionFailed;
  const std::int64_t owner_amount = is_owner ? amount : usual_amount + other_amount - amount;
  const bool is_applied = code == ErrorCode::Ok || code == ErrorCode::Duplicate;
  if (order.amount && (order.amount != owner_amount || order.is_applied != is_applied)) {
    return "an earlier reply had another status";
  }
  order.amount = owner_amount;
  order.is_applied = is_applied;
  if (!is_owner) {
    return {};
  }
  if (!reply.is_repeat && std::exchange(order.has_original_reply, true)) {
    return "an earlier reply also lacked is_repeat";
  }
  if (order.outcome && (order.outcome->results != reply.results ||
                        order.outcome->failed_operation_index != reply.failed_operation_index)) {
    return "an earlier reply had other results";
  }
  order.outcome = reply;
  return {};
}

void IdempotencyWorkload::check_wallets(const Order& order, SimulatedClient& client,
                                        SessionId session, Consistency consistency,
                                        StepCallback callback) {
  Request request(consistency);
  for (const std::string& wallet : order.wallets) {
    request.get_field(wallet, order.key);
  }
  client.submit_request(
      session, std::move(request),
      [this, &order, callback = std::move(callback)](const Reply& reply) {
        const std::int64_t expected_sum = order.is_applied ? order.amount.value_or(0) : 0;
        for (const OperationResult& result : reply.results) {
          if (const std::int64_t sum = result.get_integer().value_or(0); sum != expected_sum) {
            cluster_.report_violation(fmt::format(
                "idempotency: {} added {} to a wallet; expected {}", order.key, sum, expected_sum));
          }
        }
        callback(reply.is_ok());
      });
}

void IdempotencyWorkload::check_orders(Duration timeout) {
  is_active_ = false;
  for (Order& order : orders_) {
    require_success(order, timeout, [&](StepCallback callback) {
      submit_attempt(order, usual_amount, 2s, std::move(callback));
    });
    require_success(order, timeout, [&](StepCallback callback) {
      SimulatedClient& client = *random_.draw_item(clients_);
      check_wallets(order, client, client.open_unrecorded_session(), Consistency::Strong,
                    std::move(callback));
    });
  }
}

void IdempotencyWorkload::require_success(const Order& order, Duration timeout,
                                          const std::function<void(StepCallback)>& start_step) {
  const Instant deadline = cluster_.get_scheduler().get_time() + timeout;
  while (!cluster_.has_violation()) {
    const auto result = std::make_shared<std::optional<bool>>();
    start_step([result](bool is_success) { *result = is_success; });
    cluster_.wait_until([&] { return result->has_value(); }, timeout);
    if (result->value_or(false)) {
      return;
    }
    if (cluster_.get_scheduler().get_time() >= deadline) {
      cluster_.report_violation(fmt::format("liveness: {} could not be checked", order.key));
    }
    cluster_.run_for(20ms);
  }
}

}  // namespace tandemkv::simulator

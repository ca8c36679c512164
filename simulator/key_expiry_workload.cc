#include "simulator/key_expiry_workload.h"

#include <utility>

#include "simulator/request_generator.h"

namespace tandemkv::simulator {

KeyExpiryWorkload::KeyExpiryWorkload(SimulatedCluster& cluster,
                                     const std::vector<SimulatedClient*>& clients,
                                     Duration max_interval)
    : cluster_(cluster), random_(cluster.get_random()), clients_(clients) {
  for (const int time_to_live_ms : {30, 150, 600}) {
    payments_.push_back({.key = fmt::format("payment:{}", random_.draw_bits()),
                         .wallet = fmt::format("payer:{}", random_.draw_bits()),
                         .time_to_live = std::chrono::milliseconds(time_to_live_ms),
                         .applications = {}});
  }
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_attempt(); });
}

void KeyExpiryWorkload::submit_payment(Payment& payment) {
  Request request;
  request.increment_field(payment.wallet, "count", 1)
      .set_idempotency_key(payment.key, payment.time_to_live);
  SimulatedClient* const client = random_.draw_item(clients_);
  const Instant submission_time = cluster_.get_scheduler().get_time();
  client->submit_request(
      client->open_unrecorded_session(), std::move(request),
      [this, &payment, submission_time](const Reply& reply) {
        if (!reply.is_ok()) {
          return;
        }
        const std::int64_t count = reply.results.at(0).get_integer().value_or(0);
        Application& application =
            payment.applications
                .try_emplace(count, Application{{}, cluster_.get_scheduler().get_time()})
                .first->second;
        if (!reply.is_repeat && std::exchange(application.submission_time, submission_time)) {
          cluster_.report_violation(fmt::format(
              "key expiry: two replies for {} had count={} without is_repeat", payment.key, count));
        }
      });
}

void KeyExpiryWorkload::check_payments(Duration timeout) {
  is_active_ = false;
  if (const std::optional<checker::Timestamp> error = cluster_.get_max_expiry_error()) {
    const auto max_error = std::chrono::ceil<Duration>(*error);
    for (Payment& payment : payments_) {
      require_expiry(payment, timeout + max_error);
      check_lifetimes(payment, max_error);
    }
  }
}

// Only a clock that was ahead causes an error beyond X7's tolerance, and that lengthens a key.
void KeyExpiryWorkload::check_lifetimes(const Payment& payment, Duration max_error) {
  const Duration min_lifetime =
      payment.time_to_live - std::min<Duration>(max_error, std::chrono::milliseconds(3));
  for (const auto& [count, application] : payment.applications) {
    const auto next = payment.applications.upper_bound(count);
    if (!application.submission_time || next == payment.applications.end()) {
      continue;
    }
    if (const Duration lifetime = next->second.first_reply_time - *application.submission_time;
        lifetime < min_lifetime) {
      cluster_.report_violation(fmt::format(
          "key expiry: {} returned count={} only {} us after count={} was submitted with "
          "time_to_live_ms={}",
          payment.key, next->first, lifetime.count(), count, payment.time_to_live.count()));
    }
  }
}

void KeyExpiryWorkload::require_expiry(Payment& payment, Duration timeout) {
  const Instant start_time = cluster_.get_scheduler().get_time();
  while (!cluster_.has_violation() &&
         (payment.applications.empty() ||
          payment.applications.rbegin()->second.submission_time < start_time)) {
    if (cluster_.get_scheduler().get_time() >= start_time + timeout) {
      cluster_.report_violation(fmt::format("liveness: key {} did not expire", payment.key));
    }
    submit_payment(payment);
    cluster_.run_for(std::chrono::milliseconds(100));
  }
}

}  // namespace tandemkv::simulator

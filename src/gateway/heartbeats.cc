#include "gateway/heartbeats.h"

#include <utility>

#include "common/check.h"
#include "common/keys.h"
#include "gateway/write_history.h"

namespace tandemkv::gateway {
namespace {

constexpr Duration heartbeat_interval = std::chrono::milliseconds(200);
constexpr std::chrono::milliseconds heartbeat_time_to_live = std::chrono::minutes(1);
constexpr std::string_view counter_field = "counter";

std::string make_heartbeat_key(std::string_view gateway_id) {
  return fmt::format("{}process:{}", gateway_record_prefix, gateway_id);
}

}  // namespace

Heartbeats::Heartbeats(std::string_view gateway_id, SessionId first_session, ClientCore& client,
                       const Clock& clock)
    : own_key_(make_heartbeat_key(gateway_id)),
      first_session_(first_session),
      client_(client),
      clock_(clock) {}

void Heartbeats::run_maintenance(bool is_needed) {
  const Instant time = clock_.get_time();
  absl::erase_if(observations_, [&](const auto& entry) {
    return !entry.second.has_request && entry.second.read_time < time - short_history_lifetime;
  });
  if (!is_needed || time < send_time_) {
    return;
  }
  send_time_ = Instant::max();
  const RequestNumber number = ++last_request_number_;
  Request request(Consistency::Strong);
  request.set_field(own_key_, counter_field, std::to_string(number))
      .set_expiry(own_key_, heartbeat_time_to_live);
  client_.submit_request(
      first_session_, number, std::move(request),
      [this](const Reply& /*reply*/) { send_time_ = clock_.get_time() + heartbeat_interval; });
}

Heartbeats::Liveness Heartbeats::poll_liveness(const std::string& gateway_id, Instant start_time) {
  Observation& observation = observations_[gateway_id];
  if (observation.running_time >= start_time) {
    return Liveness::Running;
  }
  if (observation.read_time >= std::max(start_time, observation.change_time + inactivity_timeout)) {
    return Liveness::Stopped;
  }
  if (!std::exchange(observation.has_request, true)) {
    Request request(Consistency::Strong);
    request.get_field(make_heartbeat_key(gateway_id), counter_field);
    client_.submit_request(
        first_session_ + 1, ++last_request_number_, std::move(request),
        [&observation, time = clock_.get_time()](const Reply& reply) {
          const std::optional<std::string> counter =
              reply.is_ok() ? reply.results[0].value : observation.counter;
          // The expiry of the counter is no heartbeat.
          if (!observation.read_time || (counter && counter != observation.counter)) {
            observation.running_time = observation.read_time.value_or(Instant());
            observation.change_time = time;
            observation.counter = counter;
          }
          observation.read_time = time;
          observation.has_request = false;
        });
  }
  return Liveness::Unknown;
}

}  // namespace tandemkv::gateway

#include "simulator/addition_workload.h"

#include <absl/numeric/int128.h>

#include <chrono>
#include <memory>
#include <optional>

#include "simulator/request_generator.h"

namespace tandemkv::simulator {

AdditionWorkload::AdditionWorkload(SimulatedCluster& cluster,
                                   const std::vector<SimulatedClient*>& clients,
                                   Duration max_interval, Duration request_timeout)
    : cluster_(cluster),
      random_(cluster.get_random()),
      clients_(clients),
      request_timeout_(request_timeout) {
  cluster.get_scheduler().repeat_action(max_interval, is_active_, [this] { start_step(); });
}

void AdditionWorkload::start_step() {
  constexpr std::size_t max_payment_count = 56;
  if (rounds_.empty() || rounds_.back().amounts.size() >= max_payment_count) {
    const std::uint32_t shard_count = cluster_.get_config().shard_count;
    Round& round = rounds_.emplace_back();
    for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
      round.keys.push_back(
          make_shard_key(fmt::format("bank{}", rounds_.size()), ShardId{shard}, shard_count));
    }
  }
  for (auto count = random_.draw_integer(1, 6); count > 0; --count) {
    if (random_.draw_boolean(0.25)) {
      submit_read(rounds_.back(), [](const Reply& /*reply*/) {});
    } else {
      submit_payment(rounds_.back());
    }
  }
}

void AdditionWorkload::submit_payment(Round& round) {
  const std::int64_t bit = std::int64_t{1} << round.amounts.size();
  const std::int64_t amount =
      round.amounts.emplace_back(random_.draw_integer(-3, 4) * (INT64_MAX / 12));
  Request request;
  for (const std::string& key : round.keys) {
    request.add_to_field(key, "bits", bit).add_to_field(key, "sum", amount);
  }
  if (random_.draw_boolean(0.3)) {
    request.set_decider(random_.draw_item(round.keys));
  }
  if (random_.draw_boolean(0.1)) {
    request.require_exists(random_.draw_item(round.keys), "absent");
  }
  request.set_timeout(std::chrono::ceil<std::chrono::milliseconds>(request_timeout_));
  SimulatedClient* const client = random_.draw_item(clients_);
  client->submit_request(client->open_unrecorded_session(), std::move(request),
                         [&round, bit](const Reply& reply) {
                           if (reply.status.code != ErrorCode::Indeterminate) {
                             (reply.is_ok() ? round.applied_mask : round.refused_mask) |= bit;
                           }
                         });
}

void AdditionWorkload::submit_read(Round& round, ReplyCallback callback) {
  Request request;
  const bool reads_all = !is_active_ || random_.draw_boolean(0.5);
  for (const std::string& key :
       reads_all ? round.keys : std::vector{random_.draw_item(round.keys)}) {
    request.get_field(key, "bits").get_field(key, "sum");
  }
  SimulatedClient* const client = random_.draw_item(clients_);
  client->submit_request(client->open_unrecorded_session(), std::move(request),
                         [this, &round, required_mask = round.applied_mask,
                          callback = std::move(callback)](const Reply& reply) {
                           if (const std::string violation =
                                   reply.is_ok() ? check_read(round, required_mask, reply) : "";
                               !violation.empty()) {
                             cluster_.report_violation(fmt::format("additions: a read of {} {}",
                                                                   round.keys.front(), violation));
                           }
                           callback(reply);
                         });
}

std::string AdditionWorkload::check_read(Round& round, std::uint64_t required_mask,
                                         const Reply& reply) {
  const auto get_integer = [&](std::size_t index) {
    return reply.results[index].get_integer().value_or(0);
  };
  const auto mask = static_cast<std::uint64_t>(get_integer(0));
  round.applied_mask |= mask;
  absl::int128 expected_sum = 0;
  for (std::size_t bit = 0; bit < round.amounts.size(); ++bit) {
    expected_sum += (mask >> bit & 1) != 0 ? round.amounts[bit] : 0;
  }
  for (std::size_t index = 0; index < reply.results.size(); index += 2) {
    if (get_integer(index) != get_integer(0) || get_integer(index + 1) != expected_sum) {
      return fmt::format("has mask={:x}, but another mask or sum in record {}", mask, index / 2);
    }
  }
  if ((required_mask & ~mask) != 0 || (round.applied_mask & round.refused_mask) != 0) {
    return fmt::format("has mask={:x}, with required_mask={:x} and refused_mask={:x}", mask,
                       required_mask, round.refused_mask);
  }
  return {};
}

void AdditionWorkload::check_records(Duration timeout) {
  const Instant deadline = cluster_.get_scheduler().get_time() + timeout;
  for (Round& round : rounds_) {
    for (bool is_read = false; !is_read && !cluster_.has_violation();) {
      const auto is_ok = std::make_shared<std::optional<bool>>();
      submit_read(round, [is_ok](const Reply& reply) { *is_ok = reply.is_ok(); });
      is_read = cluster_.wait_until([&] { return is_ok->has_value(); }, timeout) && **is_ok;
      if (!is_read && cluster_.get_scheduler().get_time() >= deadline) {
        cluster_.report_violation("liveness: no read succeeds for " + round.keys.front());
      }
      cluster_.run_for(std::chrono::milliseconds(is_read ? 0 : 20));
    }
  }
}

}  // namespace tandemkv::simulator

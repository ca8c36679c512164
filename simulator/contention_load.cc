#include "simulator/contention_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "simulator/request_generator.h"

namespace tandemkv::simulator {

Duration ContentionReport::get_latency(ErrorCode code, double quantile) const {
  const std::vector<Duration>& values = latencies.at(code);
  return values.at(static_cast<std::size_t>(quantile * static_cast<double>(values.size() - 1)));
}

std::vector<std::string> ContentionLoad::list_workloads() {
  return {"pay_one", "pay_two", "add_two", "pay_guilds", "drop", "auction", "trade", "subset"};
}

ContentionLoad::ContentionLoad(SimulatedCluster& cluster, ContentionOptions options)
    : cluster_(cluster), options_(std::move(options)), random_(options_.player_count) {
  const Duration latency(options_.round_trip_us / 2);
  cluster.get_network().set_conditions({.min_latency = latency, .max_latency = latency});
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_storage().set_latency(Duration(options_.sync_us), Duration(options_.sync_us));
  }
  for (std::uint32_t index = 0; index < options_.player_count; ++index) {
    SimulatedClient* const client = index < options_.client_count
                                        ? &cluster.create_client({})
                                        : players_[index % options_.client_count].client;
    players_.push_back(
        {client, client->open_unrecorded_session(), fmt::format("player:{}", index)});
  }
}

ContentionReport ContentionLoad::measure_workload() {
  const std::chrono::milliseconds duration(options_.duration_ms);
  start_time_ =
      cluster_.get_scheduler().get_time() + std::chrono::milliseconds(options_.warm_up_ms);
  end_time_ = start_time_ + duration;
  active_player_count_ = players_.size();
  for (const Player& player : players_) {
    schedule_request(player);
  }
  if (!cluster_.wait_until([&] { return active_player_count_ == 0; }, std::chrono::hours(1))) {
    cluster_.report_violation(fmt::format("{} players have no reply", active_player_count_));
  }
  for (auto& [code, values] : report_.latencies) {
    std::ranges::sort(values);
    if (code == ErrorCode::Ok || code == ErrorCode::ConditionFailed) {
      report_.rate += static_cast<double>(values.size()) * 1000 / options_.duration_ms;
    }
  }
  return report_;
}

Request ContentionLoad::make_request(const Player& player) {
  const std::string& workload = options_.workload;
  const std::uint32_t shard_count = cluster_.get_config().shard_count;
  const std::string bank = make_shard_key("bank", ShardId{1}, shard_count);
  const std::string treasury = make_shard_key("treasury", ShardId{2}, shard_count);
  const std::uint64_t number = request_count_++;
  // The density of the rank is inversely proportional to it, as in a Zipf distribution.
  const auto draw_rank = [&](double count) {
    return static_cast<int>(std::pow(count, std::uniform_real_distribution<double>()(random_)));
  };
  Request request;
  if (workload == "drop") {
    constexpr std::uint64_t contender_count = 4;
    const std::string drop = fmt::format("drop:{}", number / contender_count);
    request.require_absent(drop, "owner").set_field(drop, "owner", player.key);
  } else if (workload == "auction") {
    const auto bid = static_cast<std::int64_t>(number + random_() % 100);
    request.require_at_most(bank, "price", bid - 1).set_integer(bank, "price", bid);
    request.set_decider(bank);
  } else if (workload == "trade") {
    request.increment_field(fmt::format("player:{}", draw_rank(options_.player_count)), "coins", 1);
  } else if (workload == "subset") {
    std::set<std::uint64_t> indexes;
    while (indexes.size() < std::min(options_.subset_size, options_.record_count)) {
      indexes.insert(random_() % options_.record_count);
    }
    for (const std::uint64_t index : indexes) {
      request.increment_field(fmt::format("shared:{}", index), "coins", 1);
    }
  } else if (workload == "add_two") {
    request.add_to_field(bank, "coins", 1).add_to_field(treasury, "coins", 1);
  } else if (workload == "pay_guilds") {
    request.increment_field(fmt::format("guild:{}", draw_rank(20)), "coins", 1);
    request.increment_field(treasury, "coins", 1);
  } else {
    request.increment_field(bank, "coins", 1);
    if (workload == "pay_two") {
      request.increment_field(treasury, "coins", 1);
    }
  }
  if (workload != "subset") {
    request.increment_field(player.key, "coins", -1);
  }
  return options_.uses_keys ? request.set_idempotency_key(fmt::format("{}:{}", workload, number))
                            : request;
}

void ContentionLoad::schedule_request(const Player& player) {
  const double delay_us = options_.think_time_us * std::exponential_distribution<double>()(random_);
  cluster_.get_scheduler().schedule_action(Duration(std::llround(delay_us)),
                                           [this, &player] { submit_request(player); });
}

void ContentionLoad::submit_request(const Player& player) {
  const Instant submission_time = cluster_.get_scheduler().get_time();
  if (submission_time >= end_time_) {
    --active_player_count_;
    return;
  }
  player.client->submit_request(
      player.session, make_request(player), [this, &player, submission_time](const Reply& reply) {
        const Instant now = cluster_.get_scheduler().get_time();
        if (now < start_time_) {
          report_.warm_up_error_count +=
              reply.is_ok() || reply.status.code == ErrorCode::ConditionFailed ? 0 : 1;
        } else if (now < end_time_) {
          report_.latencies[reply.status.code].push_back(now - submission_time);
        }
        schedule_request(player);
      });
}

}  // namespace tandemkv::simulator

// Measures latencies and counts frames and WAL syncs in simulated time, with a fixed round trip and
// a fixed sync time. Processing takes no time, apart from a wake-up delay of up to 60 us.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "common/keys.h"
#include "simulator/cluster/simulated_cluster.h"
#include "simulator/environment/instrumentation_registry.h"

namespace tandemkv::simulator {
namespace {

using namespace std::chrono_literals;
using enum Consistency;

constexpr std::uint32_t client_count = 8;
constexpr std::uint64_t record_count = 1'000'000;
constexpr double game_session_rate = 0.45;  // Actions per second, as in the benchmark's main mix.

struct Arguments {
  ClusterOptions cluster{.shard_count = 16};
  std::string workload = "game";
  std::string mutation;
  std::uint32_t round_trip_us = 2000;
  std::uint32_t sync_us = 200;
  std::uint32_t rate = 2000;
  std::uint32_t duration_ms = 2000;
  bool is_crashing_node = false;
};

struct Action {
  std::string name;
  std::vector<Request> steps;
};

using Totals = std::map<std::string, std::uint64_t>;

class LatencyModel {
 public:
  explicit LatencyModel(const Arguments& arguments)
      : arguments_(arguments), cluster_(arguments.cluster), random_(arguments.cluster.seed) {
    const Duration latency(arguments.round_trip_us / 2);
    cluster_.get_network().set_conditions({.min_latency = latency, .max_latency = latency});
    cluster_.check_convergence(20s);
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.get_storage().set_latency(Duration(arguments.sync_us), Duration(arguments.sync_us));
    }
    cluster_.run_for(15s);  // Until every shard has its preferred leader.
    for (std::uint32_t index = 0; index < client_count; ++index) {
      clients_.push_back(&cluster_.create_client({}));
    }
    cluster_.get_network().add_filter([this](const Envelope& envelope) {
      ++(envelope.get_type() < MessageType::Heartbeat ? client_frame_count_ : peer_frame_count_);
      return FilterAction::Deliver;
    });
  }

  // Returns false if a request or a check failed.
  bool measure_workload() {
    run_load(500ms);
    const Totals start_totals = get_totals();
    is_measuring_ = true;
    if (arguments_.is_crashing_node) {
      crash_node(cluster_.get_nodes().front());
    }
    const std::uint64_t action_count = run_load(std::chrono::milliseconds(arguments_.duration_ms));
    const Totals totals = get_totals();
    cluster_.run_for(1s);
    cluster_.check_history();
    print_latencies();
    fmt::print("per action:");
    for (const auto& [name, total] : totals) {
      const auto count = static_cast<double>(total - start_totals.at(name));
      fmt::print(" {}={:.4f}", name, count / static_cast<double>(action_count));
    }
    fmt::print("\nfailure_count={} {}\n", failure_count_, cluster_.get_violation());
    return failure_count_ == 0 && !cluster_.has_violation();
  }

 private:
  struct Session {
    SimulatedClient* client = nullptr;
    SessionId id = 0;
  };

  std::string draw_key() { return fmt::format("record:{}", random_() % record_count); }
  [[nodiscard]] ShardId get_shard(const std::string& key) const {
    return get_key_shard(key, arguments_.cluster.shard_count);
  }

  Request make_write(Consistency consistency, const std::string& key) {
    return Request(consistency).set_field(key, "state", std::to_string(++value_count_));
  }

  Action make_action(std::string name, const std::string& own_key) {
    if (name == "game") {
      constexpr std::array names = {"write", "write_other", "read", "strong", "trade"};
      name = names.at(std::discrete_distribution<std::size_t>{47, 9, 40, 3, 1}(random_));
    }
    std::vector<Request> steps;
    if (name == "read") {
      steps = {Request(Causal).get_field(draw_key(), "state")};
    } else if (name == "hop") {
      std::generate_n(std::back_inserter(steps), 4, [&] { return make_write(Causal, draw_key()); });
    } else if (name == "keyed" || name == "keyed_with_tag") {
      const std::string prefix = name == "keyed" ? own_key : '{' + own_key + '}';
      steps = {make_write(Strong, own_key).set_idempotency_key(prefix + ":order")};
    } else if (name.find("trade") != std::string::npos) {
      const std::string other_key = draw_key();
      steps = {make_write(Strong, own_key).set_field(other_key, "state", own_key)};
      if (name == "trade_and_read") {
        steps.push_back(Request(Causal).get_field(own_key, "state").get_field(other_key, "state"));
      } else if (name == "keyed_trade") {
        steps.front().set_idempotency_key(own_key + ":order");
      } else if (name == "write_and_trade") {
        steps.insert(steps.begin(), Request(Causal).set_field(own_key, "position", other_key));
      }
    } else {
      steps = {make_write(name == "strong" ? Strong : Causal,
                          name == "write_other" ? draw_key() : own_key)};
    }
    if (name == "write" && orphaned_shards_.contains(get_shard(own_key))) {
      name = "write_to_crashed_leader";
    }
    return {std::move(name), std::move(steps)};
  }

  // Starts actions at Poisson arrivals, and returns their number. Only "game" reuses sessions.
  std::uint64_t run_load(Duration duration) {
    const Instant end_time = cluster_.get_scheduler().get_time() + duration;
    const auto session_count = static_cast<std::uint64_t>(arguments_.rate / game_session_rate);
    std::exponential_distribution<double> draw_gap_us(arguments_.rate / 1e6);
    std::uint64_t action_count = 0;
    for (; cluster_.get_scheduler().get_time() < end_time && !cluster_.has_violation();
         ++action_count) {
      cluster_.run_for(Duration(std::llround(draw_gap_us(random_))));
      const std::uint64_t number =
          arguments_.workload == "game" ? random_() % session_count : sessions_.size();
      Session& session = sessions_[number];
      if (session.client == nullptr) {
        session.client = clients_[number % client_count];
        session.id = session.client->open_session();
      }
      const Action action = make_action(arguments_.workload, fmt::format("player:{}", number));
      submit_step(session, std::make_shared<Action>(action), 0, cluster_.get_scheduler().get_time(),
                  is_measuring_);
    }
    return action_count;
  }

  void submit_step(const Session& session, const std::shared_ptr<Action>& action, std::size_t index,
                   Instant start_time, bool is_measured) {
    session.client->submit_request(session.id, action->steps[index], [=, this](const Reply& reply) {
      failure_count_ += reply.is_ok() ? 0 : 1;
      if (index + 1 < action->steps.size()) {
        submit_step(session, action, index + 1, start_time, is_measured);
      } else if (is_measured) {
        latencies_[action->name].push_back(
            (cluster_.get_scheduler().get_time() - start_time).count());
      }
    });
  }

  void crash_node(SimulatedNode& node) {
    for (ShardId shard{}; shard < cluster_.get_config().get_metadata_shard();
         shard = get_successor(shard)) {
      if (node.is_leader(shard)) {
        orphaned_shards_.insert(shard);
      }
    }
    node.stop_process(Failure::ProcessCrash);
  }

  // Leaves out the node that will crash.
  Totals get_totals() {
    Totals totals{{"client_frames", client_frame_count_}, {"peer_frames", peer_frame_count_}};
    for (const SimulatedNode& node : cluster_.get_nodes()) {
      if (!arguments_.is_crashing_node || &node != &cluster_.get_nodes().front()) {
        totals["syncs"] += node.get_sync_count();
        totals["barriers"] += node.get_counters().flushes;
      }
    }
    return totals;
  }

  // An action counts as delayed if it takes 150 us more than the median.
  void print_latencies() {
    for (auto& [name, values] : latencies_) {
      std::sort(values.begin(), values.end());
      const std::int64_t count = std::ssize(values);
      const std::int64_t median = values[values.size() / 2];
      fmt::print("{}: count={} delayed={} mean={} p50={} p99={} max={} us\n", name, count,
                 values.end() - std::upper_bound(values.begin(), values.end(), median + 150),
                 std::reduce(values.begin(), values.end()) / count, median,
                 values[values.size() * 99 / 100], values.back());
    }
  }

  const Arguments& arguments_;
  SimulatedCluster cluster_;
  std::mt19937_64 random_;  // Separate from the cluster's, so every design gets the same load.
  std::vector<SimulatedClient*> clients_;
  std::map<std::uint64_t, Session> sessions_;
  std::set<ShardId> orphaned_shards_;
  std::map<std::string, std::vector<std::int64_t>> latencies_;
  std::uint64_t client_frame_count_ = 0;
  std::uint64_t peer_frame_count_ = 0;
  std::uint64_t value_count_ = 0;
  std::uint64_t failure_count_ = 0;
  bool is_measuring_ = false;
};

}  // namespace
}  // namespace tandemkv::simulator

int main(int argument_count, char** argument_values) try {
  using namespace tandemkv::simulator;
  Arguments arguments;
  CLI::App app("Measures a workload on 5 replicas in simulated time. Exits 1 on a failure.");
  app.option_defaults()->always_capture_default();
  app.add_option("--workload", arguments.workload, "The action that each arrival starts")
      ->check(CLI::IsMember({"game", "write", "read", "strong", "hop", "trade", "trade_and_read",
                             "write_and_trade", "keyed", "keyed_with_tag", "keyed_trade"}));
  app.add_option("--rate", arguments.rate, "Actions per second")->check(CLI::Range(1, 500'000));
  app.add_option("--duration-ms", arguments.duration_ms)->check(CLI::Range(1, 600'000));
  app.add_option("--round-trip-us", arguments.round_trip_us)->check(CLI::Range(2, 100'000));
  app.add_option("--sync-us", arguments.sync_us)->check(CLI::Range(1, 100'000));
  app.add_option("--shard-count", arguments.cluster.shard_count)->check(CLI::Range(1, 1024));
  app.add_option("--extra-node-count", arguments.cluster.extra_founder_count, "Nodes beyond 5")
      ->check(CLI::Range(0, 200));
  app.add_option("--seed", arguments.cluster.seed);
  app.add_option("--confirm-epochs-ahead", arguments.cluster.settings.confirm_epochs_ahead);
  app.add_option("--mutation", arguments.mutation, "Break this protocol rule on purpose");
  app.add_flag("--crash-node", arguments.is_crashing_node, "Crash a node after the warm-up");
  CLI11_PARSE(app, argument_count, argument_values);
  if (!arguments.mutation.empty()) {
    if (const tandemkv::Status status = enable_mutation(arguments.mutation); !status.is_ok()) {
      fmt::print(stderr, "{}\n", status.message);
      return 2;
    }
  }
  return LatencyModel(arguments).measure_workload() ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

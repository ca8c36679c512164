// Prints the rate and the latencies of a ContentionLoad, in simulated time.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "simulator/contention_load.h"
#include "simulator/environment/instrumentation_registry.h"

int main(int argument_count, char** argument_values) try {
  using namespace tandemkv::simulator;
  using namespace std::chrono_literals;
  ClusterOptions cluster_options{.shard_count = 16};
  ContentionOptions options;
  std::vector<std::string> mutations;
  CLI::App app("Measures transactions on shared records, on 5 replicas in simulated time.");
  app.option_defaults()->always_capture_default();
  app.add_option("--workload", options.workload)
      ->check(CLI::IsMember(ContentionLoad::list_workloads()));
  app.add_option("--player-count", options.player_count)->check(CLI::Range(2, 100'000));
  app.add_option("--client-count", options.client_count)->check(CLI::Range(1, 2000));
  app.add_option("--round-trip-us", options.round_trip_us)->check(CLI::Range(2, 100'000));
  app.add_option("--sync-us", options.sync_us)->check(CLI::Range(1, 100'000));
  app.add_option("--think-time-us", options.think_time_us, "The mean pause after a reply");
  app.add_option("--warm-up-ms", options.warm_up_ms)->check(CLI::Range(0, 600'000));
  app.add_option("--duration-ms", options.duration_ms)->check(CLI::Range(1, 600'000));
  app.add_option("--keys", options.uses_keys, "Whether requests have idempotency keys");
  app.add_option("--record-count", options.record_count)->check(CLI::Range(1, 1000));
  app.add_option("--subset-size", options.subset_size)->check(CLI::Range(1, 1000));
  app.add_option("--seed", cluster_options.seed);
  app.add_option("--mutation", mutations, "Break these protocol rules on purpose");
  CLI11_PARSE(app, argument_count, argument_values);
  for (const std::string& mutation : mutations) {
    if (const tandemkv::Status status = enable_mutation(mutation); !status.is_ok()) {
      fmt::print(stderr, "{}\n", status.message);
      return 2;
    }
  }
  SimulatedCluster cluster(cluster_options);
  cluster.check_convergence(20s);
  cluster.run_for(15s);  // Until every shard has its preferred leader.
  const ContentionReport report = ContentionLoad(cluster, options).measure_workload();
  fmt::print("rate={:.0f}/s warm_up_errors={}", report.rate, report.warm_up_error_count);
  for (const auto& [code, values] : report.latencies) {
    fmt::print("; {}: count={} p50={} p99={} max={} us", tandemkv::get_error_name(code),
               values.size(), report.get_latency(code, 0.5).count(),
               report.get_latency(code, 0.99).count(), values.back().count());
  }
  fmt::print(" {}\n", cluster.get_violation());
  return cluster.has_violation() ? 1 : 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

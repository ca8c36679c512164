#include "bench/command_line.h"

#include <fmt/format.h>

#include "bench/benchmark.h"
#include "bench/report.h"
#include "common/files.h"
#include "net/socket.h"

namespace tandemkv::bench {
namespace {

constexpr std::size_t max_result_file_bytes = std::size_t{1} << 30;

void add_load_options(CLI::App& app, BenchmarkOptions& options) {
  app.add_option("--workload", options.workload_path, "Workload file");
  app.add_option("--rate", options.overrides.rate,
                 "Operations per second, over all workers. Scales each group in proportion")
      ->check(CLI::Range(0.0, 1e9));
  app.add_option("--rate-factor", options.overrides.rate_factor, "Multiplies the rate")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--sessions", options.overrides.session_count, "Sessions, over all workers")
      ->check(CLI::Range(2, 2'000'000'000))
      ->take_last();
  app.add_option("--set", options.overrides.assignments,
                 "Overrides a workload key: KEY=TOML_VALUE");
  app.add_option_function<double>(
      "--duration",
      [&](double seconds) {
        options.overrides.assignments.push_back(fmt::format("duration_seconds={}", seconds));
      },
      "Seconds of the measured window. Scales the phases in proportion");
  app.add_option("--seed", options.seed, "Seeds the arrivals, keys and sizes")
      ->capture_default_str();
  app.add_option("--threads", options.thread_count,
                 "Default: one per 100,000 actions/s, or per 25,000 with 100 or more clients; "
                 "three times as many with --history; up to half the cores")
      ->check(CLI::Range(1, 1024))
      ->take_last();
  app.add_option("--first-core", options.first_core,
                 "Pins the generator threads to consecutive cores from this one");
  app.add_option("--spin-us", options.spin_us, "Polls without sleeping this long before an arrival")
      ->check(CLI::Range(0, 1'000'000'000))
      ->capture_default_str();
  app.add_option("--batch-interval-us", options.batch_interval_us,
                 "Longest wait of a request for its batch")
      ->check(CLI::Range(0, 10000))
      ->capture_default_str();
  app.add_flag("--no-witnesses", options.skips_witnesses, "Strong writes wait for their commit");
  app.add_flag("--no-admin", options.skips_admin_commands,
               "Neither samples nor throttles the nodes, which takes a connection to each");
  app.add_flag("--idle-round-trip", options.measures_idle_round_trip,
               "Measures the round trip of a causal read before the run");
  app.add_option("--recovery-timeout", options.recovery_timeout_seconds,
                 "Seconds that the load and the audit wait for an unavailable shard")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  app.add_option("--failure-log", options.failure_log_path,
                 "Writes a JSON line for each failed operation, with its times, shard and error");
}

void add_worker_options(CLI::App& app, BenchmarkOptions& options) {
  CLI::App& group = *app.add_option_group("Several workers or stages");
  group
      .add_option("--stages", options.stages,
                  "Default: load,run,audit,report. clean deletes the run's records")
      ->delimiter(',')
      ->check(CLI::IsMember({"load", "run", "audit", "report", "clean"}));
  group.add_option("--run-id", options.run_id, "Prefix of all keys. Default: random");
  group.add_option("--worker-index", options.worker_index, "From 0. Worker 0 reports for all");
  group.add_option("--worker-count", options.worker_count)->check(CLI::Range(1, 100'000));
  group
      .add_option("--start-time", options.start_unix_seconds,
                  "Unix time of the warm-up's start. Default: when every worker is ready")
      ->check(CLI::Range(0.0, 5e9));
  group
      .add_option("--barrier-timeout", options.barrier_timeout_seconds,
                  "Seconds to wait for other workers")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  group.add_flag("--invariants-only", options.checks_invariants_only,
                 "Audits coins and items without the sessions' results, as for a restored backup");
  group.add_option("--result", options.result_path, "Writes this worker's result, for merge");
}

void add_history_options(CLI::App& app, BenchmarkOptions& options) {
  CLI::Option* history =
      app.add_option("--history", options.history_path, "Writes a history for tandemkv-check");
  app.add_option("--history-shards", options.history_shards,
                 "Records only requests to these shards")
      ->delimiter(',')
      ->needs(history);
  app.add_option("--history-clock-error-ms", options.history_clock_error_ms,
                 "Bound on the wall clock's error, for histories from several machines")
      ->check(CLI::Range(1, 60'000))
      ->needs(history);
}

RunResult merge_result_files(const std::vector<std::string>& paths) {
  std::optional<RunResult> total;
  for (const std::string& path : paths) {
    RunResult result = decode_result(get_or_throw(read_file(path, max_result_file_bytes)), path);
    if (total) {
      total->merge_from(result);
    } else {
      total = std::move(result);
    }
  }
  return total.value();
}

}  // namespace

int run_command_line(CLI::App& app, int argument_count, char** arguments,
                     const std::function<std::unique_ptr<Target>()>& open_target) {
  BenchmarkOptions options;
  bool prints_json = false;
  std::vector<std::string> result_paths;
  add_load_options(app, options);
  add_history_options(app, options);
  add_worker_options(app, options);
  app.add_flag("--json", prints_json, "Prints the report as one JSON object");
  CLI::App* merge = app.add_subcommand("merge", "Prints the report of several --result files");
  merge->fallthrough()->add_option("FILE", result_paths)->required();
  try {
    app.parse(argument_count, arguments);
    if (!merge->parsed() && options.workload_path.empty()) {
      throw CLI::RequiredError("--workload");
    }
    raise_descriptor_limit();
    const nlohmann::ordered_json report =
        make_report(merge->parsed() ? merge_result_files(result_paths)
                                    : run_benchmark(options, *open_target()));
    fmt::print("{}",
               prints_json
                   ? report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
                   : format_report(report));
    return report["violation_count"] == 0 ? 0 : 1;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 2;
  }
}

}  // namespace tandemkv::bench

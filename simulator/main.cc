#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <string>

#include "simulator/environment/instrumentation_registry.h"
#include "simulator/seed_runner.h"
#include "simulator/simulation.h"

namespace tandemkv::simulator {
namespace {

struct Arguments {
  SeedRange range;
  std::string mutation;
  bool is_tracing = false;
  bool is_printing_coverage = false;
  bool is_listing_mutations = false;
};

void print_coverage(const SeedSummary& summary, bool is_printing_all) {
  std::vector<std::string_view> missed_names;
  auto seed_count = summary.branch_seed_counts.begin();
  for (const char* const name : get_branch_names()) {
    if (is_printing_all) {
      fmt::print("{:>10} seeds ran {}\n", *seed_count, name);
    }
    if (*seed_count++ == 0) {
      missed_names.emplace_back(name);
    }
  }
  const std::size_t branch_count = get_branch_names().size();
  fmt::print("{} of {} rare branches ran\n", branch_count - missed_names.size(), branch_count);
  if (!missed_names.empty()) {
    fmt::print("never ran: {}\n", fmt::join(missed_names, " "));
  }
}

int run_command(const Arguments& arguments) {
  if (!arguments.mutation.empty()) {
    if (const Status status = enable_mutation(arguments.mutation); !status.is_ok()) {
      fmt::print(stderr, "{}\n", status.message);
      return 2;
    }
  }
  if (arguments.is_listing_mutations) {
    fmt::print("{}\n", fmt::join(get_mutation_names(), "\n"));
    return 0;
  }
  const auto start_time = std::chrono::steady_clock::now();
  const SeedSummary summary = run_seeds(arguments.range, [&](std::uint64_t seed) {
    const SimulationResult result = run_simulation(seed, arguments.is_tracing);
    if (!result.violation.empty()) {
      fmt::print("seed {} FAILED: {}\n", seed, result.violation);
    } else if (arguments.range.seed_count == 1) {
      fmt::print("seed {}: {} requests, fingerprint {:016x}\n", seed, result.request_count,
                 result.fingerprint);
    }
    return result.violation.empty();
  });
  const std::chrono::duration<double> elapsed_time = std::chrono::steady_clock::now() - start_time;
  if (arguments.range.seed_count > 1 || arguments.is_printing_coverage) {
    print_coverage(summary, arguments.is_printing_coverage);
  }
  fmt::print("{} seeds passed and {} failed in {:.1f} s\n", summary.passed_count,
             summary.failure_count, elapsed_time.count());
  return summary.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tandemkv::simulator

int main(int argument_count, char** argument_values) try {
  tandemkv::simulator::Arguments arguments;
  tandemkv::simulator::SeedRange& range = arguments.range;
  CLI::App app("Runs TandemKV's nodes and clients under seeded faults. Exits 1 on a violation.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", range.first_seed, "First seed")->check(CLI::NonNegativeNumber);
  app.add_option("--seed-count", range.seed_count, "Number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", range.job_count, "Parallel processes")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", range.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_flag("--trace", arguments.is_tracing, "Print every fault, frame, request and reply");
  app.add_flag("--coverage", arguments.is_printing_coverage,
               "Print in how many seeds each rare branch ran");
  app.add_option("--mutation", arguments.mutation, "Break this protocol rule on purpose");
  app.add_flag("--list-mutations", arguments.is_listing_mutations, "Print the mutations and exit");
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  return tandemkv::simulator::run_command(arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <random>

#include "bench/extreme/extreme_cases.h"

namespace tandemkv::bench {
namespace {

using Seconds = std::chrono::duration<double>;

void run_case(Client& client, const ExtremeCase& extreme_case, std::chrono::milliseconds pause) {
  CaseRunner runner(client, pause);
  fmt::print("{:<20}", extreme_case.name);
  std::fflush(stdout);
  const auto start_time = std::chrono::steady_clock::now();
  extreme_case.run_case(runner,
                        fmt::format("{{{}:{:08x}}}", extreme_case.name, std::random_device()()));
  fmt::print("{:7.2f} s {:6} succeeded {:6} refused\n",
             Seconds(std::chrono::steady_clock::now() - start_time).count(),
             runner.get_success_count(), runner.get_refusal_count());
  std::fflush(stdout);
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Sends extreme but valid requests to a cluster, and checks the answers.");
  std::vector<std::string> names;
  for (const ExtremeCase& extreme_case : get_extreme_cases()) {
    names.emplace_back(extreme_case.name);
  }
  std::string config_path;
  double duration_seconds = 0;
  unsigned pause_ms = 0;
  app.add_option("--config", config_path, "The cluster's configuration file")->required();
  app.add_option("--case", names, "Default: all")->check(CLI::IsMember(names));
  app.add_option("--seconds", duration_seconds,
                 "Starts cases in turn for this long. Default: runs each once")
      ->check(CLI::PositiveNumber);
  app.add_option("--pause-ms", pause_ms, "Before each request or burst. Default: 0");
  app.add_flag_callback(
      "--list-cases",
      [&] {
        for (const std::string& name : names) {
          fmt::print("{}\n", name);
        }
        throw CLI::Success();
      },
      "Prints the names of the cases");
  CLI11_PARSE(app, argument_count, arguments);

  Result<Client> client = Client::open_cluster(
      config_path, {.use_io_thread = false, .default_timeout = std::chrono::seconds(30)});
  if (!client.is_ok()) {
    throw std::runtime_error(client.get_status().message);
  }
  const auto end_time = std::chrono::steady_clock::now() + Seconds(duration_seconds);
  for (std::size_t index = 0;
       duration_seconds > 0 ? std::chrono::steady_clock::now() < end_time : index < names.size();
       ++index) {
    run_case(
        *client,
        *std::ranges::find(get_extreme_cases(), names[index % names.size()], &ExtremeCase::name),
        std::chrono::milliseconds(pause_ms));
  }
  return 0;
}

}  // namespace
}  // namespace tandemkv::bench

int main(int argument_count, char** arguments) {
  try {
    return tandemkv::bench::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
  }
}

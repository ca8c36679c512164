#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "checker/checker.h"
#include "checker/file/history_reader.h"

namespace {

constexpr int violation_exit_code = 1;
constexpr int input_error_exit_code = 2;

int run_program(int argc, char** argv) {
  CLI::App app(
      "Checks recorded histories against the promises of TandemKV. Exits with 1 for a violation, "
      "and with 2 for bad input.",
      "tandemkv-check");
  std::vector<std::string> paths;
  app.add_option("HISTORY", paths, "Files that together form one history")
      ->required()
      ->check(CLI::ExistingFile);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : input_error_exit_code;
  }
  const auto history = tandemkv::checker::read_history_files({paths.begin(), paths.end()});
  if (!history.is_ok()) {
    fmt::print(stderr, "{}\n", history.get_status().message);
    return input_error_exit_code;
  }
  const tandemkv::checker::CheckReport report = tandemkv::checker::check_history(*history);
  fmt::print("{}", format_report(report));
  return report.violations.empty() ? EXIT_SUCCESS : violation_exit_code;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run_program(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return input_error_exit_code;
  }
}

#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>

#include "bench/backend.h"

namespace tandemkv::bench {

// Adds the benchmark's options to app, parses the arguments, runs and prints the report.
// Returns the exit status: 0, 1 after a violation, or 2 after an error.
int run_command_line(CLI::App& app, int argument_count, char** arguments,
                     const std::function<std::unique_ptr<Target>()>& open_target);

}  // namespace tandemkv::bench

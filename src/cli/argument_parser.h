#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace tandemkv {

// As CLI::App::parse, but takes each argument literally: CLI11 gives `--name=` the next argument
// for its value, and splits an item `[a,b]` of a positional list. arguments lacks the program name.
void parse_arguments(CLI::App& program, std::span<char* const> arguments);

}  // namespace tandemkv

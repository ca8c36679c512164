#pragma once

#include <span>
#include <string>
#include <string_view>

#include "bench/extreme/case_runner.h"

namespace tandemkv::bench {

// Valid requests at a documented limit, or far beyond the usual sizes.
struct ExtremeCase {
  std::string_view name;
  // Creates its data in unused records whose keys start with key, checks it and deletes it. key has
  // a hash tag.
  void (*run_case)(CaseRunner& runner, const std::string& key);
};

std::span<const ExtremeCase> get_extreme_cases();

}  // namespace tandemkv::bench

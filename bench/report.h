#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/run_result.h"

namespace tandemkv::bench {

// Derives rates and percentiles, and balances the ledger if result includes every worker.
// docs/benchmark.md lists the members.
nlohmann::ordered_json make_report(const RunResult& result);
std::string format_report(const nlohmann::ordered_json& report);

}  // namespace tandemkv::bench

#pragma once

#include <chrono>

#include "bench/backend.h"
#include "bench/run_result.h"
#include "bench/workload.h"

namespace tandemkv::bench {

// Returns 0 if the process does not exist.
std::uint64_t read_resident_bytes(int process_id);

// Blocks until the end of the measured window, and returns this process's CPU time in the window.
// With controls_servers, it also samples the servers and applies each phase's throttle.
RunResult monitor_run(const Workload& workload, Target& target, bool controls_servers,
                      std::chrono::steady_clock::time_point window_start);

}  // namespace tandemkv::bench

#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

#include "common/latency_histogram.h"

namespace tandemkv {

// The reply to the admin command "process". Totals count from the start of the process.
struct ProcessUsage {
  std::int64_t process_id = 0;  // Changes when the node restarts.
  double cpu_seconds = 0;       // User and system time of all threads.
  std::uint64_t resident_bytes = 0;
  LatencyHistogram wal_sync_latency;      // From the start of a group commit until it is durable.
  std::uint64_t pending_entry_count = 0;  // Over the shards that the node leads.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, counts, total_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessUsage, process_id, cpu_seconds, resident_bytes,
                                   wal_sync_latency, pending_entry_count)

}  // namespace tandemkv

#pragma once

#include <cstdint>

#include "common/metric_list.h"
#include "net/credentials.h"

namespace tandemkv {

// User and system time of all threads.
double read_cpu_seconds();
std::uint64_t read_resident_bytes();

// What nodes and gateways have in common: the version, CPU time, memory and certificate.
void add_process_metrics(MetricList& list, const Security& security);

}  // namespace tandemkv

#include "server/process_metrics.h"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "server/version.h"
#include "wire/messages.h"

namespace tandemkv {

double read_cpu_seconds() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const auto get_seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  return get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime);
}

std::uint64_t read_resident_bytes() {
  std::uint64_t virtual_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * ::getpagesize();
}

void add_process_metrics(MetricList& list, const Security& security) {
  list.add_gauge("build_info", "Always 1; the labels describe the running program", 1,
                 {{"version", get_version()}, {"wire_version", std::to_string(wire_version)}});
  list.add_counter("cpu_seconds_total", "CPU time of the process", read_cpu_seconds());
  list.add_gauge("resident_bytes", "Resident memory of the process", read_resident_bytes());
  if (security.credentials) {
    security.credentials->add_metrics(list);
  }
}

}  // namespace tandemkv

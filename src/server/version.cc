#include "server/version.h"

#include "wire/messages.h"

namespace tandemkv {

const char* get_version() { return TANDEMKV_VERSION; }

void add_version_metric(MetricList& list) {
  list.add_gauge("build_info", "Always 1; the labels describe the running program", 1,
                 {{"version", get_version()}, {"wire_version", std::to_string(wire_version)}});
}

}  // namespace tandemkv

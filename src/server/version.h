#pragma once

#include "common/metric_list.h"

namespace tandemkv {

// The release of this build, such as "0.2.0".
const char* get_version();
void add_version_metric(MetricList& list);

}  // namespace tandemkv

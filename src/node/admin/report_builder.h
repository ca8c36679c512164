#pragma once

#include "cluster/admin/node_report.h"
#include "node/node.h"

namespace tandemkv {

NodeReport build_node_report(const Node& node, bool is_summary);

}  // namespace tandemkv

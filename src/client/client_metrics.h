#pragma once

#include <cstdint>
#include <map>

#include "common/metric_list.h"
#include "tandemkv/reply.h"
#include "wire/slow_request_log.h"

namespace tandemkv {

// Totals of one client since it was opened. docs/monitoring.md lists the metrics.
class ClientMetrics {
 public:
  // duration is from the submission to the reply.
  void record_reply(RequestKind kind, const Reply& reply, Duration duration);
  void add_metrics(MetricList& list) const;

  std::uint64_t lost_write_count = 0;
  std::uint64_t connection_failure_count = 0;
  SlowRequestLog slow_requests;

 private:
  LatencyHistogram causal_latency_;
  LatencyHistogram strong_latency_;
  std::uint64_t fast_path_count_ = 0;
  std::map<ErrorCode, std::uint64_t> error_counts_;
};

}  // namespace tandemkv

#include "client/client_metrics.h"

namespace tandemkv {

void ClientMetrics::record_reply(RequestKind kind, const Reply& reply, Duration duration) {
  const bool is_causal = kind == RequestKind::CausalRead || kind == RequestKind::CausalWrite;
  (is_causal ? causal_latency_ : strong_latency_).record_duration(duration);
  fast_path_count_ += reply.used_fast_path ? 1 : 0;
  if (!reply.is_ok()) {
    ++error_counts_[reply.status.code];
  }
}

void ClientMetrics::add_metrics(MetricList& list) const {
  for (const auto& [name, latency] :
       {std::pair("causal", &causal_latency_), {"strong", &strong_latency_}}) {
    list.add_histogram("client_request_seconds", "Time from the submission to the reply", *latency,
                       {{"consistency", name}});
  }
  // Prometheus misses the first increase of a series that does not exist at 0.
  std::map<ErrorCode, std::uint64_t> error_counts = error_counts_;
  for (const ErrorCode code :
       {ErrorCode::Unavailable, ErrorCode::Indeterminate, ErrorCode::Overloaded,
        ErrorCode::RolledBack, ErrorCode::Unauthorized}) {
    error_counts.try_emplace(code);
  }
  for (const auto& [code, count] : error_counts) {
    list.add_counter("client_errors_total", "Replies with an error", count,
                     {{"code", std::string(get_error_name(code))}});
  }
  list.add_counter("client_fast_path_writes_total", "Strong writes that took one round trip",
                   fast_path_count_);
  list.add_counter("client_lost_writes_total", "Acknowledged causal writes that a failover lost",
                   lost_write_count);
  list.add_counter("client_connection_failures_total", "Connections to nodes that failed or ended",
                   connection_failure_count);
  list.add_counter("client_slow_requests_total", "Requests that took slow_request_threshold",
                   slow_requests.get_slow_count());
}

}  // namespace tandemkv

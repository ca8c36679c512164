#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "common/rate_limited_log.h"
#include "wire/messages.h"

namespace tandemkv {

// The name of kind in logs and metrics.
std::string_view get_request_kind_name(RequestKind kind);

// Counts the requests that took at least a threshold, and logs their keys, but no field or value.
class SlowRequestLog {
 public:
  SlowRequestLog() = default;
  // With a threshold of 0, no request is slow.
  SlowRequestLog(Duration threshold, WarningHandler handler)
      : threshold_(threshold > Duration::zero() ? threshold : Duration::max()),
        log_(handler),
        stall_log_(std::move(handler)) {}

  [[nodiscard]] bool is_slow(Duration duration) const { return duration >= threshold_; }
  // activity is what the request did for duration, such as "waited".
  // Only the kind, shard and operations of request are read. Precondition: is_slow(duration).
  void record_request(Instant now, const ClientRequest& request, std::string_view activity,
                      Duration duration);
  // For a request that occupied the event loop for duration. These lines have a rate limit of their
  // own, so that the waits which they cause do not displace them.
  void record_stall(Instant now, const ClientRequest& request, Duration duration);
  [[nodiscard]] std::uint64_t get_slow_count() const { return slow_count_; }

 private:
  Duration threshold_ = Duration::max();
  std::uint64_t slow_count_ = 0;
  RateLimitedLog log_;
  RateLimitedLog stall_log_;
};

}  // namespace tandemkv

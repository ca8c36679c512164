#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/config.h"
#include "common/types.h"

namespace tandemkv {

// R7: a node's promise to keep idle clients for the whole client_expiry, which lets them keep their
// ids. Each replaced id takes a slot in every replica (journal/protocol/idle-client-ids.md).
class ClientRetention {
 public:
  ClientRetention(const Settings& settings, const Clock& clock)
      : settings_(settings), clock_(clock) {}

  // For ClientReply::client_expiry_seconds.
  [[nodiscard]] std::uint32_t get_expiry_seconds() const {
    const auto expiry = std::chrono::floor<std::chrono::seconds>(settings_.client_expiry);
    return is_promised() ? static_cast<std::uint32_t>(
                               std::min<std::chrono::seconds::rep>(expiry.count(), UINT32_MAX))
                         : 0;
  }
  // Call at each tick while idle clients expire early, or soon may.
  void suspend_promise() {
    if (is_promised()) {
      suspension_time_ = clock_.get_time();
    }
    // By then, a client replaces every id that may have expired until now.
    resumption_time_ = clock_.get_time() + settings_.client_expiry / 4;
  }
  [[nodiscard]] bool may_expire_early() const {
    return !is_promised() &&
           clock_.get_time() - suspension_time_ >= settings_.get_min_client_retention();
  }

 private:
  [[nodiscard]] bool is_promised() const { return clock_.get_time() >= resumption_time_; }

  const Settings& settings_;
  const Clock& clock_;
  Instant suspension_time_;
  Instant resumption_time_ = Instant::min();
};

}  // namespace tandemkv
